# Faults on the way into a relay, and in background tabs

**Problem.** Independent tests found wrong blames and false all-clears in scenes that the simulator lacked. Earlier fixes had each held for one recording.
So the scenes came first, as the groups `shared-way-in` and `background`, with their sizes, shares, lengths and other rooms drawn by the seed. Each fault of a relay has one of people's own lines beside it.
The notes on bugs have the fixes: [long reports](bugs/long-report-invents-a-shared-fault.md), [silence](bugs/silence-called-no-episode.md), [newcomers](bugs/newcomers-and-firewalls.md) and [senders](bugs/relay-taken-for-its-senders.md).

## A survey of the way in

A relay that loses its senders' packets in turn leaves whole rooms without their sender. So each room counts as one person, and the survey of a chronic relay does the rest.
The figures are for 24 seeds from 200: the relay's wrong verdicts of 1,679, and the right ones of 1,557 on bad uplinks everywhere.

| option | wrong on the relay | right on the uplinks |
| --- | --- | --- |
| no survey | 47.6% | 98.1% |
| a survey, if other rooms or the sender's own account show more bouts | 8.3% | 92.9% |
| and a doubt if three of the room's senders on the relay took turns, and none elsewhere | 7.5% | 92.0% |
| the same from two, which I dropped | 6.6% | 91.7% |
| with three, and what most rooms lost at once set aside | 8.3% | 91.7% |

The last step was a mistake found by the wide mix: one failure of a whole relay counted as a bout of every room, and could convict it of an uplink's fault a minute later.
I then also asked for half as many bouts again as rooms, since fleets in which a fifth of the rooms have one fault each had lost 11 right verdicts of 4,876.

An independent test then had the survey convict a relay for its callers' bad downlinks, for a provider that has 40% of its hosts, and by chance.
So it now convicts only if 85% of the rooms were hit, and mostly as a whole. Those scenes are `inconclusive`, where 5.0.0 named the uplink. So is nearly all of the simulator's kind, of which a third had been right.

**What is left.** A viewer who loses one sender of three or more still votes that they are fine, so the survey does not see panels: `TestARelayThatDropsTheSendersOfPanelsInTurnIsNotTakenForTheirUplinks`.
With six rooms on the relay, 15% of the tickets stay wrong. False incidents of senders fell by three quarters on those seeds. The relay gets no incident, and mostly a doubt in place of its blame, since its bouts spill over into the control.

## Against release 5.0.0

Both judged the same rooms, from seed 14,400,000, which were not tuned on. Only the last row was graded again after the tester's finds. Each cell has 5.0.0's figure and then today's.

| rooms | tickets | right | wrong | false incidents |
| --- | --- | --- | --- | --- |
| single rooms | 5,451 | 99.49, 99.49% | 1, 1 | 1, 1 |
| two faults at once | 2,466 | 98.91, 98.91% | 9, 9 | 0, 0 |
| fleets | 6,482 | 98.63, 98.60% | 4, 4 | 0, 0 |
| providers and parts of relays, without tags | 25,679 | 97.29, 97.27% | 34, 34 | 8, 8 |
| misleading senders, faults in turn, and providers | 5,529 | 95.37, 95.26% | 5, 5 | 1, 0 |
| `shared-busy-relay`, without tags | 11,826 | 84.69, 84.69% | 98, 42 | 2, 1 |
| `shared-way-in` | 4,028 | 87.29, 86.92% | 439, 11 | 501, 47 |

In six storms on 1,100 viewers, the tabs' 3,696 final verdicts had 3,003 right for 3,006, and one blamed an innocent in both. That is a viewer's downlink for a sender's fault, and was not traced.
Release 4.0.0 was not graded again. The older groups are no better than in 5.0.0, so they still have more wrong verdicts on providers than it had.

## Rows that decide nothing

Of 258 rows and marks, four never fired in the tests, the recorded cases and the simulator's groups, with provisional verdicts, backlogs and old clients.
I deleted three. Within minutes an independent test had a scene in which one of them, `came-and-was-not-played`, keeps a relay from being blamed for decoders. So all are back: that a row never fires shows a gap in the simulator.
