# The sizes of a relay's rooms in its control

**Problem.** An untagged provider that has most of one relay's people [gets that relay blamed](bugs/provider-among-calls.md). It had been patched three times, each for one cut of the scene.
The group `shared-busy-relay` now draws the scene: 12 to 60 rooms on the relay, 10 to 60 elsewhere, from calls to meetings, with up to 40% that span relays. In its first 70 fleets, 1,021 of the provider's 13,968 tickets were wrong, in about a quarter of the fleets.

On the relay itself, such a provider and a relay that fails most of its clients leave the same reports. Elsewhere the one loses its few members and the other spills over, and in calls both take whole rooms.

**What the totals lack** is which rooms elsewhere have somebody on the accused relay. But its own rooms are read one by one, and a call that spans relays has one person there, not two.
In the relays' own faults, the rooms lost elsewhere were about as many as such calls predict. In a good part of the providers' they were several times more.

## Options

I saved the controls of some 1,500 untagged fleets, and tried each rule on those. "Fixed" is of the 1,352 wrong verdicts on 100 seeds of the new group, and the losses are points of right verdicts.

| doubt a conviction if | fixed | lost there | lost in ordinary fleets | the recorded case |
| --- | --- | --- | --- | --- |
| a provider's chance is over a tenth | 248 | 0.7 | 0, and 2.7 beside few rooms | no |
| a tenth of the rooms elsewhere kept step | 464 | 3.9 | 2.3 | yes |
| more did than can have spilled over, by a deviation | 658 | 0.5 | 4.3 | no |
| a provider has 35% with the measured spill | 25 | 0 | 0 | no |
| it has 56% with that, and with whole rooms as likely as the calls make them | 373 | 0 | 0.02 | yes |
| it has 52% with the same and 0.6 of the spill | 553 | 0.2 | 0.3 | yes |

I took the fifth, at 55%. The recorded case bounds that threshold from above, so it is no independent evidence. On 60 other seeds it fixed 206 of 757, for 0.1 points. Drawn after the last change, 25 seeds had 42 wrong verdicts for 98, and as many right ones.

**Wrong guesses.** I first took the last row. On the first other seeds it cost the ordinary fleets 3.5 points, as one fleet is in a hundred tickets.
I also applied it to relays that spared nobody, and so undid what [a restless fleet](bugs/restless-fleet.md) had shown. It now needs a relay that spared some.

**Not built.** The names of the troubled rooms could say which have somebody on the accused relay. But a sender who watches nobody has no vote, so the commonest spill would pass for a stranger's trouble. And an export has no names, so it could not repeat the verdict.

## What is left

From four to seven in ten of this kind's wrong verdicts. Where the provider has only a room or three elsewhere, a relay's fault leaves the same totals. The broader rules above cost about four right verdicts for each wrong one in this group alone.
The reports could tell, since a member's own checks go unanswered and those of a viewer who only lost a sender do not. That needs a sign in the stored votes for a person's own way.
