# Wrong blame when reports lack `relay`, `packets`, `responses` or time exchanges

[Premises](../premises.md) now cover several of these cases.

**How it showed.** A review took each of these fields out of the recorded rooms, and found a wrong culprit for each. Taken out of 4,942 simulated tickets, they gave:

| absent | wrong before | cause | fix |
| --- | --- | --- | --- |
| `relay` | 137 | All sessions were taken to be on one relay. So viewers of a healthy one cleared the failed one, and a queue was always a person's own | No link is blamed if others were hit together, lost another sender, or waited too. Viewers who lost no more than the sender do not clear an unnamed relay |
| `packets`, received | 31 | Without it no report has "nothing in it", so a relay's answers in an outage went unseen, and held packets looked like lost ones | Speech that is all invented counts as nothing. A stream that stops beside one that flows, or shows no loss, blames nobody |
| `packets`, sent | 42 | A pause in speech passed for a loss as soon as a few stray packets were lost | The loss must be a third of the missing speech |
| `responses` | 3 | A round trip that changed in an outage was believed only of a viewer with no peers | It is always believed, and so is `unheard_ms` |
| time exchanges | 16 | Three viewers' separate outages, or a relay's blip, were dated by clocks up to 3 s off | Nobody is blamed on up to three for less than twice that |

The same runs showed that a report with no speech packet made an outage of any heavy loss, whenever the loss took the few packets of a pause.
A relay that was heard through that "outage" counted as working, and its sender was blamed. Partial loss is now no outage for that purpose.

**Tests.** `TestRoomsWhoseReportsLackAField`, and `TestAbsentFieldsLeaveAVerdictRightOrInconclusive`, which now takes these five out too.

**Tried.** Doubting every relay whose only sender counts no packets, in case the sender hides its loss. That takes the answer from the basic scene of a relay's loss.

**Left.** The [twins](../twin-worlds.md).

**Cost.** With no `relay`, an uplink that only loses packets is `uplink-or-relay` unless other senders came through. A cap keeps its answer.
