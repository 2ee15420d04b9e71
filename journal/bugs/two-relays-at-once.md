# Two relays at once are not the sender's relay

**Problem.** With `grade --seed 9970000`, 29 of 28,884 provisional verdicts in single rooms blamed an innocent, and the wide mix had 0.10% wrong finals, where release 3.1.0 had published 0.01%.
Nearly all named the sender's relay.

**A wrong guess.** I took this for a regression of version 5. It is none. On the same seeds, 3.1.0 gives the wide mix the same two wrong finals and the same two innocents,
and gives the older kinds of single room the same one wrong final and one innocent. The other 28 were all in `pairs`, which 3.1.0's simulator does not have.
The comparison did show a cost of version 5: `relay-blip` fell from 92 to 87 right of 98, as the premise `senders-line-moved` doubts a relay's pause that a stalled line would explain too. That stays.

**Causes.** There were two.

1. `everybodyHit` sent an episode to the rows for a fault above the fan-out as soon as most viewers were hit, here and elsewhere. Two relays that fail their own viewers give that too.
   But one fault above the fan-out begins everywhere in the same second, and takes only the streams that pass through it.
   So `viewersRelayFailedApart` keeps an episode from those rows if the viewer's relay also lost a blameless sender of its own, or if the other relays' trouble began apart.
2. A sender is cleared by their reports on an episode's first seconds. If their uplink failed just after their relay, and held up their later reports, a ticket on the later part blamed the relay.
   The premise `sender-accounts-for-the-span` makes that `inconclusive` until those reports come.

For the first cause I could have added a challenge row, but that would turn the wrong blames into `inconclusive`. Changing the fact lets the rows for the viewer's relay name the right one. I built only that.

## What it gained

These are 5,658 decidable tickets and 14,628 provisional verdicts of `grade --seed 1 --seeds 200 --kinds relay-and-uplink,two-relays`, on which I tuned. The two mends were not measured apart.

| step | right | wrong blame | `inconclusive` | provisional innocents |
| --- | --- | --- | --- | --- |
| before | 97.74% | 0.41% | 1.86% | 126 |
| both mends | 98.37% | 0.12% | 1.50% | 50 |
| in an outage that goes on, a sender who has reported no loss so far is blameless | 98.37% | 0.12% | 1.50% | 43 |

On held-out seeds (`--seed 7200000 --seeds 150 --kinds pairs`, 6,085 tickets and 15,821 provisional verdicts):

| | right | wrong blame | `inconclusive` | provisional innocents |
| --- | --- | --- | --- | --- |
| before | 99.15% | 0.35% | 0.51% | 46 |
| after | 99.42% | 0.25% | 0.33% | 3 |

The fleets and the wide mix score as before. So do the other kinds of single room and `shared-pairs`, on 4,233 tickets from seed 7,300,000.

## What is left

- If the witnesses on both relays count as hit from the same time, and the viewer's has no sender, the witnesses look just as they do when the sender's relay fails as a whole, and that is blamed. One such room gives 4 of the 7 wrong finals that are left on the tuning seeds.
- The 15 wrong finals on the held-out seeds are in four rooms in which a sender's uplink and their own relay both failed. Both faults hit the same people, and the wrong one is named.
- The wide mix's two wrong finals are unchanged. Their spans hold only the last 1.7 s of an episode of 10 s, in which the sender's relay also failed its own viewers.
