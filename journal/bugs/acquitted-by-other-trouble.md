# Trouble elsewhere acquitted a relay that had failed

In one storm, two speakers' uplinks failed while a viewer's relay did. All 90 on that relay lost the third speaker, and 2% elsewhere did. The final verdict blamed the viewer, by `viewer-widespread`.
That rule was also wrong for a true relay in 26 to 29 of some 20,000 tickets on small rooms, in each of three runs with ten million participants. Those answers were not kept.

## The cause

The totals count any trouble, whichever stream it took. So other faults can make the other relays look as bad as the accused one, and [the control](../weighing-causes.md) acquits it.
The tables then passed over every row that names that relay, whatever the room showed, and came to the viewer's downlink.

I first suspected the row `own-line-among-many`. The row was `some-peers-hit`, and a guard on it would have left all the other readers of an acquittal wrong.

## The fix

`acquittalBesideNeighbours` holds the acquittal of the viewer's relay against the room, in the one place from which all rules read it.

| the viewer's neighbours on the relay | the same stream on other relays | the relay is |
| --- | --- | --- |
| A crowd lost it together, and they are 80% | Thirty or more got it, and under 10% lost it | not acquitted, and can be blamed |
| The same | Most got it | in doubt |
| Three or more lost it together and are 80%, or a crowd and most | Three or more got it, and under 10% lost it | in doubt |
| Three or more lost it together and are 80% | Nobody lost it, and under 10% of the relay's other rooms were hit | in doubt |

That some neighbours were hit cannot be enough, since a provider hits neighbours too.

## Figures

| tickets | before | after |
| --- | --- | --- |
| 13,483 on providers, with tags: right, wrong | 13,091, 27 | 13,084, 27 |
| the same without tags | 12,652, 49 | 12,638, 49 |
| 9,320 in 308 short storms of 1,000 seats | | No outcome changed |
| 19,594 in the standard mix, with every control forced to acquit: right, wrong | 19,446, 125 | 19,505, 7 |

The providers are `shared-cohorts`, `cohorts`, `shared-providers` and `shared-few-controls` on six seeds from 13,900,100. The lost answers are now `inconclusive`, and are of providers that had most of one relay's viewers in a room.
The storms have seeds from 13,901,000, and were graded before the first table had its last row. With it, none of 3,167 tickets in 95 storms from 13,920,000 changed either. That row removed 17 of the wrong answers in the mix, and cost no right one on the providers.
The mix has 30,000 seats and seed 13,910,001, and its rooms were made to share 30 relays or fewer. Its last seven wrong answers come from other rules, and are wrong with the true controls too.

## Why the totals acquitted among ten million

Mixes of 30,000 and 120,000 seats had no wrong answer by this rule, which is why the acquittals above were forced. I first blamed late reports, as all the wrong answers were provisional. But nearly every answer of those runs was.

So I took the votes of 1,763 of the standard mix's rooms and relays, and dealt them out at random times to fleets of any size, 20 times each. The cause was the number of relays, with late reports or without, and final verdicts had it too.

| the accused relay is acquitted, of 20 | 300 relays of 12 rooms | 2,500 of 12 | the same with a third of the rooms late | 2,500 of 60 |
| --- | --- | --- | --- | --- |
| it failed one room | 0 | 14 | 17 | 5 |
| it failed two in five of its people | 0 | 20 | 20 | 13 |
| both, with the fix | 0 | 0 | 0 | 0 |

A provider that serves only a few relays leaves the rest untouched, as a relay's own fault does. But the two causes had different likelihoods for an untouched relay: only the relay's fault let its trouble lag.
The difference was about half a percent for each relay, which makes odds of e^12 over 2,500. Both causes now use the same one, and `TestMoreRelaysWithUsualTroubleAcquitNobody` holds it.

My second guess was that the worst few of so many relays pass for a provider's. A guard against that made it worse, and added nothing beside the fix.

No count changed in 49,289 tickets on `shared`, `shared-cohorts`, `shared-providers` and `shared-few-controls`, with tags or without, on 16 seeds from 14,200,100 and 14,200,200.
In the dealt fleets, a provider with 30% of four relays of 12 rooms is still always seen. One with 15% of them, or with 30% of four relays of 4 rooms, mostly is not, so its relay is convicted: in 14 and 15 of 20 among 2,500 relays, and in 7 and 10 among 300, where it was 4 and 9.
The old control had passed those among 2,500 only because it convicted hardly anybody there.

## What is left

A viewer with fewer than three neighbours on the relay is still judged by the totals alone.
