# A viewer or a relay was blamed for want of another suspect

**Cause.** Each table ended in a row that convicts whatever is left, and several rows took one sign for proof.

| was blamed | on | now takes |
| --- | --- | --- |
| the viewer's device | a freeze with all packets there | frames that came and were not shown, on more than one stream or device |
| the viewer's downlink | the relay serving others | no answers to their checks in an outage, a sender who is cleared, and no sign of a failed link between relays |
| a relay | one person coming back through another, two who share a line, or a sender who counts no loss | other rooms that are not fine, or more who moved or waited |
| a relay | its viewers freezing on a second sender, whose camera had only come back on | witnesses who missed packets |
| the sender's uplink | 5% of stray loss beside a viewer's 35%, or loss that a relay's blip accounts for | loss of the right size, at the right time |

**Fix.** The table `twins` in `rules/challenges.go` takes such a blame back, and names both suspects. One sentence had also given another relay's count, a call of two said "2 senders",
a host who never connected was told "downlink", and that verdict marked no witness.

**Tests.** The other `model-*` and `sim-*` cases in `TestRecordedCases`, and `TestVerdictsHaveTheirProperties`.

**Cost.** See [twins](twins.md). More tickets read other rooms, and so wait for a relay's watermark.
