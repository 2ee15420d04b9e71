# The control weighs the causes by their likelihoods

**The problem.** [The control](controls.md) tells a relay's fault from a provider's. It had grown, case by case, into some 30 conditions in three layers, of which each corrected the last ([echo](echo.md), [stagger](bugs/provider-staggered.md)).
None knew how many rooms it had seen. Two hosts' uplinks were "45% of the other relays' people", and put a relay that had failed all ten of its rooms in doubt. Fourteen relays of three rooms each were proof that a provider had nobody there.
Each new draw of fleets had a few in which a healthy relay was convicted, and each patch for one cost another.

I first put the true cause in place of the control, to see what it could gain at most. Without tags, right verdicts on the cohorts' kinds went from 95.89% to 97.69%, and wrong ones from 58 to 26. So over half of the misses were not the control's, and the last section is about those.

## Options

| option | why not, or why |
| --- | --- |
| Convict no relay that spared a fifth of its people | A relay that fails some of its clients is about a tenth of the simulator's tickets, and all would be `inconclusive`. Rejected on paper |
| Leave out of the control every room that has somebody on the accused relay | What spills over would vanish from it, which is the cleanest test. But a host who takes in nothing has no vote, so the totals cannot know that of a room. It needs a new count in every shard and export. Not built, and the best next step |
| A classifier fitted to the simulator | It would know nothing of 300 relays or of 2. Not built |
| **The likelihood of the totals under each cause** | It needs no new data, few rooms weigh little by themselves, and each number is the chance of something that can be named |

## How it works

`relayvote/echo.go` finds the edges of the accused relay's trouble, and measures on each other relay how much stepped at both: within a second, within a stagger of 3 s more, or at any time.
`likelihood.go` takes such a toll for two binomial draws, of whole rooms and of people who were singled out in the rest. `causes.go` sums over the forms of a relay's fault and of a provider's.
A relay is convicted from a chance of 90%, and acquitted from 92%.

The chances alone were not enough, and `control.go` has guards for where the result would rest on them and not on the reports. These are the main three.

- A relay that spared nobody is doubted only if a provider has 60%. Without that, fleets in which only relays fail went from 98.28% right to 97.45%.
- A doubt needs a trace of a provider: somebody singled out, or more rooms hit than can spill over. Without that, 6 of the 80 tickets on real browsers were `inconclusive`, as their few rooms had different faults at one time.
- A relay that singled people out is not convicted beside under ten other rooms. That cost 41 of 44,500 right convictions, and ended 12 wrong ones.

## Method

I saved the totals behind the questions of some 2,200 fleets, all from seeds under 600,000, so that a change could be tried in two seconds. The simulator got the group `shared-providers` for this, with 2 to 14 relays.
A second model, a throwaway of 40 lines, gave fleets of up to 30 relays and 200 rooms on each, with chronic private trouble and uneven routes. The chances were fitted to both, one at a time, with a wrong answer costing 6 to 14 doubts, and then rounded.
The scenes of `TestControls` and seven recorded fleets were constraints.

Each row takes one part out. The cells count tickets, by the control that their relay got.

| | providers' 57,700: convicted, in doubt | relays' 44,500: in doubt, acquitted |
| --- | --- | --- |
| the old control | 1,485 and 5,302 | 2,953 and 11 |
| **the new one**, before the fixes that [new seeds](#on-new-seeds) led to | 804 and 3,783 | 1,726 and 20 |
| no provider fills a relay | 1,833 and 4,043 | 813 and 9 |
| one that fills it and takes its senders has its full chance | 652 and 3,633 | 2,513 and 21 |
| no stagger | 963 and 4,325 | 1,110 and 18 |
| no provider's trouble is further apart than that | 1,401 and 4,747 | 1,550 and 19 |
| no relay fails during a provider's fault | 693 and 3,639 | 1,692 and 196 |
| no sites | 783 and 3,786 | 2,090 and 20 |
| no pairs of relays | 786 and 3,432 | 2,029 and 26 |
| no links | 803 and 3,520 | 1,855 and 20 |
| brief faults are like any other | 721 and 3,682 | 2,276 and 20 |
| a step must be all of the rise | 1,313 and 4,726 | 1,264 and 15 |

With those fixes, the cells are 699 and 4,012, and 1,821 and 39.
The worst kind is the second model's provider that fills a relay and has 4 to 20% of the others. On fleets that it was not fitted to, the control convicted the relay in 740 of 5,000 tickets, and the old one in 1,300.
Pairs and links trade about evenly. They stay since a pair was otherwise acquitted in `TestFaultsThatMeetInAFleetBlameNobodyElse`, and links are most of one kind.

## What failed

- **Fitting to the simulator alone.** It makes two relays fail together as often as a provider fills one. The fit learned that, and convicted relays in seven scenes of `TestControls`.
- **Fitting to every recorded fleet.** Those lie on both sides of a true ambiguity, and the old patches had learned them by heart. Forcing them all narrowed what may spill over until a relay that failed 29 rooms of 29 was in doubt.
- **Counting every heavily hit relay as a source of spill.** A provider that takes hosts then passed for several relays. Only the worst one counts, and at the price of a second fault.
- **A cause in which the accused only had another relay's spill.** It changed 21 tickets of 79,000.
- **Looking for an edge anywhere.** Rooms that close at the end of a recording passed for the end of a fault.
- **Acquitting during gathering only by a provider with even shares.** The form that fills a relay overlaps that one, so a broken release was never acquitted until it ended.

## The rules around it

| change | gain, of 48,196 untagged tickets |
| --- | --- |
| The control is read whenever a tenth of the relay's rooms are in step, even if that is one | some 75 |
| It is read for a relay that is suspected only because a few of its senders were lost | some 145, and a keynote that loses two senders to a provider no longer convicts their relay |
| A room in which people were singled out on three relays is its own control (`roomAcquits`) | 38 of the 231 on a provider in one room |
| While many lines fail, an end whose own fault is proven is named (`amongManyLines`) | some 130, and 2 wrong |
| A viewer's line is blamed beside the sender's only if it lost more packets, and the sender had no cap | 26 wrong ones fewer where only uploads fail |
| [An office that is most of a room](bugs/office-is-most-of-a-room.md) | 28 wrong ones fewer |

Naming every sender who lost heavily while many lines failed made 48 right verdicts wrong: in a call it outranked the asker's own fault. Clearing a sender's line because it kept its bitrate made 4 wrong, as a jammed TCP connection keeps it too.

## On new seeds

These compare release 4.0.0 with the rules as they stood after this work, so they include the other changes of that time. All are final verdicts on `shared-cohorts` and `cohorts`, but for the last row.

| seeds from | rooms | tickets | right before | after | wrong before | after | false incidents |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9,600,000 | without tags | 40,412 | 96.35% | 97.14% | 43 | **75** | 16 and 18 |
| 9,600,000 | with tags | 40,412 | 97.37% | 98.04% | 31 | **61** | 14 and 15 |
| 9,700,000 | without tags | 33,245 | 95.40% | 96.93% | 55 | 33 | 10 and 5 |
| 9,700,000 | with tags | 33,245 | 97.10% | 98.20% | 55 | 28 | 5 and 4 |
| 9,900,000 | old clients, no tags | 10,787 | 96.91% | 98.07% | 2 | **12** | not counted |
| 9,600,000 | fleets in which relays fail | 17,346 | 98.38% | 98.45% | 7 | 7 | none |

The first draw came before four fixes, and the second after them. One fleet had 48 of its wrong verdicts: two relays of three failed most of their people together, and were acquitted. `mayBeAPair` now keeps such relays in doubt.
A later failure of another relay hid the end of a provider's fault, and a TURN server's recurring stalls passed for background.
Ten of the old clients' twelve were one relay of three rooms, all hit, so a relay now counts as having spared nobody only from six rooms on. An independent test then showed a relay acquitted by a provider's fault that began 7 s later, so some of the trouble elsewhere must keep step. No new draw followed those two.

The targets of 99.5% and 0.05% are missed. `relay-hits-some` is no better than before, and on some draws 2 to 6 points worse, as more of its fleets are in doubt.
In that independent test, relays that failed four fifths of 8 to 16 rooms went from 79 right verdicts of 95 to 61, and the rest are `no-control`. [That stays](#two-more-guards).

A control takes about 0.2 ms for 5 relays and 5 ms for 300 that all have trouble. The old one took 0.03 and 2.3 ms.

## Two more guards

A later draw, of 40 seeds from 11,400,000 without tags, had 31 wrong verdicts of 5,320 in `provider-and-relay`, where release 4.0.0 had 9. One fleet had 30 of them.
A third relay had failed outright during the provider's fault. That hid the provider's victims on it, and those on the remaining relay passed for its spill, so a healthy relay was convicted.

| guard | gain |
| --- | --- |
| `othersFaredAlike`: a relay that spared some is in doubt if another failed outright and the rest lost over a third of its share | 31 wrong verdicts became 1, and 13 false incidents 11. Two fleets from 11,500,000 lost all their 34 wrong ones |
| `fewRoomsBesideAProvider`: so is one that lost all of under ten rooms, while several others lost a quarter of their people in step, a third of them singled out | `provider-has-small-rooms` is `inconclusive` again, though its suspects leave the viewer's line out |

On 40 new seeds from 11,600,000, the two changed no count of the cohorts' 52,882 tickets, with tags or without. So that draw shows that they are cheap, and not that they help.
They cost 6 right verdicts of 19,350 in six other kinds without tags, all in one fleet of `shared-mixed`. Only the fleets in which a guard changed a control were graded twice.

These were tried and dropped.

- **Asking that the rest kept step and singled people out.** It mended the first fleet, and neither of the next two. Beside an outage the edges are blurred.
- **Acquitting no relay that lost everybody.** It ended 7 false incidents on senders' uplinks, and cost 244 right verdicts. Doing so only if the others lost under half ended 2, and cost 40. Those incidents remain.
- **The second guard without the quarter, or with one other relay.** It cost 26 and 14 right verdicts, and gave a false incident.
- **Convicting a relay that lost three quarters, beside a few calm rooms.** Of the 18 verdicts that the independent test lost, the guard for under ten rooms has 6. The others have 4 rooms to compare with, and a provider's chance is 14 to 15%.
  The table has new draws of that test, and of its mirror image: a provider with 80% of a relay and 5 to 20% of 4 or 8 other rooms. Each way back brings wrong blame with it.

| | right, of 282 on such relays | wrong, of 384 on such providers |
| --- | --- | --- |
| release 4.0.0 | 223 | 141 |
| as it is | 179 | 6 |
| without that guard there | 195 | 12 |
| and convicting from 80% | 201 | 30 |

## Other relays that have faults of their own

The fault harness found a relay that failed all ten of its rooms and was left in doubt, because rooms with a relay to themselves had faults of their own at about that time. A first guard discounted such lone rooms.
It then found three relays that failed outright, seconds apart, which 4.0.0 had blamed. `onlyOwnFaultsEchoed` now covers both: most other relays are calm, the rest lost whole rooms, and little of that kept step.

Neither guard decides any control in the simulator's fleets from seed 12,500,000, which have no lone rooms to speak of. So I drew totals for them: a relay that lost all its rooms, two others of ten rooms, and up to 60 lone rooms.

| relays convicted, of 500 | the first guard | now |
| --- | --- | --- |
| the three relays fail seconds apart, and so do some lone rooms | 469 | 500 |
| a provider takes all the hosts on one, and a quarter or more elsewhere | 403 | 326 |

The first guard convicted too often, as it did not ask whether any relay was calm. Most of what remains is the [twin](twin-worlds.md) of a failed site.

## A relay's outage among many failed lines

An acquittal wiped out all that a relay's other rooms showed, also the seconds in which it spared nobody. The loss that it booked to its senders then convicted their uplinks, and gave them incidents.
Those seconds are now kept, and a count that they explain accuses nobody. Nor does a count of nearly everything, if a third of the witnesses got the stream whole.
With [the other fixes of that time](rules-7.md#later-fixes), false incidents went from 7 to 6 in the fleets that showed it, and wrong verdicts from 20 to 16.

## What is left

- A provider that has most of one relay and a few percent of the others, and fails both ways, is hidden in what spills over. It leaves nearly the totals of a relay that fails some of its clients, so one of the two is in doubt or wrong. Tags tell them apart.
- With tags, a relay's victims who are on many networks could convict it whatever the totals say. An export carries nothing of that for other rooms. The ticket's own sample of victims is too little: trying it convicted a relay in `TestAProviderThatSinglesPeopleOutOnOneRelayIsNotTakenForIt`.
- A provider that has the only sender of every room leaves the reports of relays that all lose what comes in. The votes do not say which way a fault went, and an outage of a whole site must keep its incident, so those relays are still blamed.
- Over a third of what remains undecided is a relay that fails some of its clients, or a TURN server that stalls both ends.
