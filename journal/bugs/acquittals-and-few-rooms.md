# False incidents in a provider's fault, and a relay beside few rooms

[Rules 7](../rules-7.md) had two regressions against 4.0.0, and their cohorts had not been graded against that release since the last fixes.
To compare like with like, the rules of 4.0.0 were built with today's simulator. The grader is the same in both.

## False incidents

I expected a provider's members to be blamed for their uplinks because their downlinks had failed. That was 2 of the 19 false incidents on senders that I traced.
Most of the others had one cause: a relay that had failed too was acquitted, and the loss that it booked to its senders convicted them. An acquittal shows that a provider failed, and not that the relay worked.

| change | gain | cost |
| --- | --- | --- |
| A sender whose acquitted relay spared nobody for a second, or whom somebody got whole, gets no incident | 9 false incidents in three fleets | Some true ones, about 5 of 33 in the worst of those fleets. No verdict changes |
| It takes 95% to acquit a relay that stands out from the rest with one other | 5 in three fleets | 50 of some 200,000 saved controls on providers |
| The same for a relay that spared nobody | 4 wrong verdicts in one fleet | None on the kinds in which no relay fails |
| A queue or a stall accuses no sender whose few viewers' own lines failed too | 2 | 1 right verdict of 5,613 |
| Nor does a stall, while the viewers' relay has failed | 1 | None in that fleet |

Asking 95% of every relay that lost twice the others' share cost some 900 controls, mostly of providers that fill a relay, so it was dropped.
So was opening no sender's incident on any acquittal: without tags, those are all that tells of a provider that fails both ways.

## A relay beside few rooms

The new group `shared-few-controls` has such a relay and its mirror image. One thing set them apart: somebody elsewhere was singled out in step in about nine providers' fleets of ten, and in about one relay's of six.
The [chances](../weighing-causes.md) miss that, as they weigh a room as two witnesses, and one person of sixteen as an eighth of one. Moving their threshold had therefore traded right verdicts for wrong ones.

So beside four to nine rooms, one such person leaves the relay in doubt and without an incident. If there is nobody, a relay that lost over 70% is convicted.
Convicting from half failed `TestAProviderWithNobodyOnTheOtherRelaysIsNotTakenForTheirRelay`, whose rooms are calls, and 70% gives up an eighth of the gain.
Beside many rooms, a relay that lost most people is convicted if those rooms were hit as a whole or hardly at all.

These are 40 untagged fleets of each kind from seed 13,290,000, drawn after the last change.

| | 4.0.0 | before | now |
| --- | --- | --- | --- |
| right, of 2,183 on the relay | 2,099 | 1,336 | 1,771 |
| wrong, of 3,129 on the provider | 797 | 29 | 0 |
| false incidents | 14 | 14 | 1 |
| missed incidents | 24 | 19 | 20 |

That draw is a lucky one. From 13,270,000, before the limit of 70%, the provider's wrong verdicts were 689, 183 and 115, and missed incidents 19, 20 and 25.
Grading the group took 52 s of CPU before and 51 s after.

## Other groups

Before and after, the fleets' 5,063 tickets from 13,280,000 had the same counts. `shared-providers` lost 12 right verdicts of 5,956, all in one fleet, and had 3 wrong ones where 4.0.0 has 53.
[The manual](../../docs/accuracy.md#against-release-400) has the cohorts. Before these changes, on 25 seeds from 13,200,000, they had 28 wrong verdicts of 32,364 where 4.0.0 had 21.

## Meetings, and members beside a filled relay

I saved the totals behind the controls of some 2,500 fleets, and tried each rule on those. On 300 seeds of `shared-few-controls`, the control convicted the relay for about one ticket in twelve on the provider, far more than the draws above show.
In most of those fleets the provider failed both ways, so that nearly every room on the relay was hit as a whole.

| option | on the saved totals | chosen |
| --- | --- | --- |
| Convict from 60% if nobody elsewhere was hit | 736 more right, and 126 tickets on providers exposed | no |
| Convict from half if under a sixth of the trouble is in whole rooms | 772 and 26 | yes. That shows the rooms to be meetings, with no count of people in the totals |
| Doubt a fault of over 8 s if over half a room's worth was singled out in step, in under 15 other rooms | 364 wrong verdicts fewer, and 135 right ones | yes |
| The same from a quarter of a room | 867 and 745 | no. The simulator has as many such providers as relays, and real fleets have far fewer |
| The same at any length, or beside up to 30 rooms | 420 and 226, or 528 and 973 | no |

These are 120 untagged fleets of each kind from seed 14,100,000, drawn afterwards.

| | before | after |
| --- | --- | --- |
| right, of 6,532 on the relay | 5,545 | 5,616 |
| wrong, of the same | 4 | 4 |
| right, of 9,737 on the provider | 3,890 | 3,889 |
| wrong, of the same | 387 | 273 |
| false incidents | 16 | 15 |

No ticket's control changed on 14 such seeds of `shared-cohorts` and `shared-providers`, and no count of the wide mix on one.

Two relays that fail some people in the same seconds were acquitted in none of 140 further fleets. In the one known fleet, two more relays had people singled out in step.
`TestRelaysThatFailSomePeopleHaveTheReportsOfAProvider` shows that such relays leave the very reports of a provider, so a count of people could not have helped.

## What is left

- The totals do not say which rooms have somebody on the accused relay. What spills over into those cannot be told from a provider's few members, and that causes most of the wrong verdicts that remain, and many of the doubts. It needs a new format of the totals.
- So a provider that fails both ways, and takes a sender of every room on a relay, can still get that relay blamed. So can one that has only a person or two in ten or more other rooms.
