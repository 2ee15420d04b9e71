# Two causes with the same reports got one's culprit

A relay that loses its only sender's packets gives the same bytes as that sender's uplink. So does an overloaded relay with one viewer, and that viewer's downlink. The likelier was blamed.

**Fix.** Both are `inconclusive`, with the likelier suspect first and the cleared side in `ruled_out`. The uplink is still blamed if its reports show a cap, or if anything shows that the relay worked:
other senders, spared viewers, round trips, checks, or half of its other rooms. The simulator's truth now calls an uplink's loss or brief outage undecidable where it has such a twin, as it did the relay's.

**Failed try.** Clearing the relay whenever the viewers on it lost no more than the sender. In `sim-twin-uplink-or-relay` they do, and the relay was at fault.
That evidence is used only where the room has one relay, and [the rules' limits](../../docs/rules.md#limits) list what it can miss.

**Twins that keep an answer.** One viewer's loss, a relay's loss and a sender's cap are the faults that the service exists to name. Each has a rare twin, listed with those limits.
A verdict is a function of the reports, so the twin cannot get `inconclusive` unless the common fault does too.

**Tests.** The cases `sim-twin-*` in `TestRecordedCases`.

**Cost.** Such a fault is listed among the room's episodes with no culprit, and is no incident.

These are final verdicts on the same rooms, from seed 9,800,000, before and after all the changes of `rules_version` 3. Wrong culprits include those on undecidable tickets.

| rooms | tickets | wrong culprit | `inconclusive` |
| --- | --- | --- | --- |
| the 57 kinds | 16,433 | 30, then 11 | 69, then 273 |
| the SFU and the lookalikes | 4,640 | 21, then 1 | 152, then 219 |
| the fleets | 17,227 | 59, then 39 | 41, then 110 |

So about five right answers were given up for each wrong one that went. The targets for wrong blame are still missed in fleets, in masked faults and in provisional verdicts: see [accuracy](../../docs/accuracy.md).
