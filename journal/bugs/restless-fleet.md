# A relay was doubted for the trouble that a restless fleet always has

**Found by** the fault harness's `other-rooms` check, in two runs. A relay failed all ten of its rooms, and the verdict was `other-relays-too`. Release 4.0.0 blames the relay in both.

**Cause.** [The control](../weighing-causes.md) takes what is usual from each relay's own calmer seconds. A relay with one room is calm in most seconds, so all its trouble counted as an echo. A brief fault's stagger of 3 s each way lets nearly any bout seem to keep step.
The 45 and 60 other relays thus showed an echo of 12 and 18%, and a provider had chances of 62 and 76%. Yet taken together they had 10 and 13% of their people in trouble during the fault, and 18% before it.
This was no rare draw. Of 24 fleets in those two runs, eight had a control in which a provider had over 60%, and four had one that ended in doubt.

**Fix.** `relayvote/unrest.go` compares the other relays as a whole with themselves, in the earlier seconds in which the accused one was calm. A relay that spared nobody is convicted if their trouble less than doubled, and rose by less than twice what it falls by anyway.
That takes ten other relays and eleven calm seconds. Each relay weighs the same. Trouble that stands, an earlier outage and a provider that began sooner elsewhere do not pass for unrest.

| option | why not, or why |
| --- | --- |
| another threshold for the chance, or a wider `onlyOwnFaultsEchoed` | The echo itself is mismeasured, so any threshold also convicts in calm fleets. Not built |
| take the rates of private trouble from the fleet | It is the fuller remedy, and also helps relays that spare some. It would move the chances that were fitted. Not built |
| a rise of once or 1.5 times the fall | They left 9 and 4 of 800 drawn relays in doubt, and twice left 1 |
| **compare the others with their own past** | Chosen. All four doubts of the two runs became convictions |

**Figures.** I replayed the 136,803 controls of 14 untagged seeds from 13,800,000, in `shared`, `shared-masked`, `shared-pairs`, `shared-cohorts`, `shared-providers` and `shared-few-controls`. None changed, nor did any count of the wide mix on two seeds. Those fleets have few relays, so that says little of the cost.
I therefore drew totals, 2,000 for each cell, after the limits were chosen. One relay loses all ten rooms, beside 25 or 55 lone rooms and three relays of ten. The cells are the share convicted, before and after.

| cause | 3% of the lone rooms are in trouble anyway | 22% are |
| --- | --- | --- |
| the relay | 100, 100% | 89.5, 99.6% |
| a provider that also takes a tenth of the hosts elsewhere, in step | 87, 87% | 86, 95% |
| the same, staggered | 73, 74% | 88, 98% |
| a fifth, in step | 52, 52% | 86, 89% |
| a fifth, staggered | 55, 55% | 89, 96% |
| 35%, staggered | 58, 58% | 94, 95% |

So in a restless fleet the fix does convict more relays for such a provider. The old doubt fell on the relay's own fault about as often as on the provider's, and so told nothing.

**Tests.** `TestARelayIsBlamedInARestlessFleet` has both exports, and fails without the fix. `TestOnlyTroubleThatSwingsAnywayIsTakenForUnrest` has the limits.

**What is left.** The table shows an older weakness: beside lone rooms, a provider that takes every host on one relay mostly gets it blamed, even in a calm fleet. I suspect `onlyOwnFaultsEchoed`, as any lone room that is hit has the marks of a fault of its own.
A relay that spared some gets no help from the unrest. About 4 drawn relays in 1,000 stay in doubt, so the harness can still meet one.
