# A relay that fails its people one at a time

## The problem

Votes compare single seconds. In the case `model-relay-chronic`, each viewer of one relay loses packets for a few seconds, twice a minute, at moments of their own.
In any one second nearly nine in ten are fine, so each was told that it was their own downlink, and there was no incident.

The simulator now has this as `relay-chronic` and `relay-chronic-in-one-room`. It also has four faults of people's own lines that look much like it:
`lines-chronic`, `provider-chronic-fills-relay`, `office-chronic` and `one-bad-line-in-each-room`.

## The design

A **bout** is one person's trouble of up to 15 s while a neighbour was fine. A stretch of 90 s convicts a relay if all of these hold.

| test | what it rules out | read from |
| --- | --- | --- |
| Bouts began in a third of its rooms in each 30 s, and in two thirds in all | one fault that passes | the relay's votes |
| The median room's people were in trouble for 2.5% of the time | a crowd's private trouble, which is about half of that | the same |
| The rooms had even shares of it, by a chi-squared test | a provider that has some of the people | the same |
| It had nine times the trouble of the other relays, and one bout to spare | a provider that is on them all | the totals |
| The viewer's neighbours were hit about as often as such bouts would hit them | the same few bad lines | one probe of 90 s |
| Neighbours on other networks than the viewer's were hit too | a tagged provider that fails its people in turn | the tags of up to 48 of that probe's witnesses |
| The episode is no longer than the bouts, and the viewer fared no worse than the rest | a fault of their own on top | their own reports |

From three times the other relays' trouble on, or with one other test in doubt, the verdict names both suspects. Nothing new is stored.

**The usual ticket pays nothing.** The survey is asked only if the verdict rests on the viewer's line, and what has been read already gives a reason:
a third of the relay's rooms had a bout in the 35 s that are read anyway, or the room's own witnesses were unusually troubled.

**The incident** takes three slices as the three periods, so it is dated to 30 s and opens a minute or more late. Only a restless slice waits for the two after it.
Up to eight rooms are probed for who was hit, which also gives the count.

## What was tried

All figures count wrong verdicts, unless they say otherwise. The second generator was written by an independent test of verdicts, and has 160 tickets of each kind.

| step | gain | cost |
| --- | --- | --- |
| Votes alone, and five times the others' trouble | `relay-chronic`: 275 to 5, on 16 seeds | `provider-chronic-fills-relay`: 1 to 51 |
| Ten times | that fell to 2, on 24 seeds | about 2% of the relay's tickets are undecided |
| A bout to spare, and the others' mean in place of their median period | no ratio rests on a period that is empty by chance | none seen on 50 seeds |
| The room's own witnesses, only where they are ten or more | `office-chronic` stays at 0, and a keynote alone can convict | |
| The second generator then put one bad line in each room | | 129 wrong and 20 false incidents. A local provider gave 74 and 13 |
| The probe in rooms of any size, and the test of even shares | 0 and 9 wrong | its chronic relay fell from 150 right to 140 |
| The probe for incidents too | no false incident in either | 2 of its 14 incidents are missed, as before |
| No room that was hit at once, and counts on the sender's picture | a relay that withholds silence no longer makes everybody seem hit, which had given a false incident | none seen |
| A cohort's fault in the stretch leaves a doubt | the local provider: 9 wrong to 7, and 10 more right | none seen |

On 12 new seeds from 9,320,000, with 6,099 tickets, the whole change compares with release 4.0.0 as follows. The rules of 427a993f score within a few verdicts of that release.

| kind | wrong blames | other verdicts that are not right | false incidents |
| --- | --- | --- | --- |
| `relay-chronic` | 226 to 0 | 124 to 23 | 3 to 2 |
| `relay-chronic-in-one-room` | 10 to 0 | 2 to 4 | none |
| `lines-chronic` | 4 to 5 | 134 to 127 | 3 to 3 |
| `provider-chronic-fills-relay` | 3 to 3 | 24 to 24 | 0 to 2 |
| `one-bad-line-in-each-room` | none | 1 to 4 | none |

For the provider's people on the relay that it fills, the truth accepts `inconclusive`, so the table does not show that they lose the verdict on their own line. The second generator does: its local provider has 135 right of 160 where it had 155, and one bad line in each room has 139 where it had 151.

A last guard came after those figures: a crowd that was all hit at once leaves a doubt. It made 4 more of the second generator's 160 tickets on a chronic relay undecided.

With each of `clock`, `packets`, `relay`, `responses` and the sent `packets` left out, 385 tickets of older kinds scored the same with and without the change. Of 303 on the new kinds, the wrong ones fell from between 13 and 27 to between 1 and 9. Without `relay` they stay at 20, as there are no votes.

## Neighbours of other providers

A relay hits its people whatever their provider. So it is acquitted if most neighbours with the viewer's `network` tag were hit, under a tenth of those with other tags were, and the spared ones were due four bouts between them. If they were due fewer, the verdict is in doubt.
That takes one more round, and only for a tagged viewer in a chronic stretch who has a spared neighbour. It reads the room's own sessions, so an export gives the same.

| tickets | right, undecided and wrong before | after |
| --- | --- | --- |
| The second generator's local provider, seeds 51 to 66 (4.0.0 has 124, 4 and 0) | 84, 36, 8 | 119, 9, 0 |
| The same on seeds 70 to 85 | 95, 26, 7 | 116, 12, 0 |
| Its chronic relay with tags, one of which 20% to 80% of the people have, on 40 seeds | 285, 34, 1 | the same |
| Its chronic relay without tags, and one bad line in each room | 104, 24, 0 and 112, 16, 0 | the same |
| The simulator's kinds of this entry, on 12 seeds from 11,600,000 | 5,938, 227, 20 | the same |

The first version read the viewer's tag in an audience's episode, which has no viewer, and so failed on 12 of 128 tickets.

The simulator's `provider-chronic-fills-relay` draws its victims apart from their tags, so this does not help there. On seed 9,310,007 the tickets that blame the relay include calls with one viewer, whose rooms have no spared neighbour to show.
Its false chronic incidents had 21% to 41% of the jury spared, and true ones in the simulator had 17% at most. I therefore tried to refuse an incident where eight or more, and over a fifth, were spared.
On 30 new seeds there was no such false incident to remove. Of 40 true relays that hit each person about once a minute, the missed incidents rose from 6 to 10, so the bar went.

## A relay of a few rooms

On seed 9,310,007 a provider has three quarters of a relay of three rooms, two of them small and wholly its own. The relay had 8 to 12 times the others' trouble, by the stretch, so 6 of 27 tickets blamed it and it got an incident.
The spared people are in the third room, which a ticket reads only as counts. But a total weighs each room alike, so the two small ones overstate the relay. And the other relays were in trouble for over 1% of the time, where those beside a truly chronic relay mostly have under 0.7%.
From 0.8% on, one room's worth is now set aside on a relay of three rooms: the ratio must be 13. Both figures were chosen with this scene at hand.
That scene's verdicts then name both suspects, and it has no incident.

A fault that passed on the other relays raised their mean, and so acquitted a chronic relay and blamed its viewers. If their trouble halves without its worst 30 s, only the rest now counts toward an acquittal.
In a room of under 200 on the relay, a few seconds often show too few in trouble to ask for a survey. There a viewer's own second bout is now a reason too, if any neighbour was troubled.

| what else was tried | outcome |
| --- | --- |
| Leave the passing fault out for a conviction too | A fault that has just begun looks like one that passes, and the scene's false incident stayed |
| Set a room aside on relays of three or four, whatever the others' rate | 15 of 971 tickets on chronic relays became `inconclusive`, on 40 seeds from 13,000,000, and none was mended |
| The same from 0.8% on | On 30 seeds from 13,001,000, one relay of four rooms lost 8 right verdicts and got a wrong one |
| Require the ratio of the relay's people as well as of its rooms | The scene's was still 9 to 11 in some stretches |
| Judge by a stretch that ends soon after the bout, so that tickets of all spans agree | It mended one list in 70, but a provider's fleet got 12 wrong blames. Where a fault begins midway, the relay's median period shows it in full and the others' mean does not |

On 20 new seeds from 13,003,000, the 3,209 tickets on chronic relays and on providers that fill one score the same with and without all this. So these changes mend rare scenes, and move no rate.
The doubt about [a network that has all the senders](twin-worlds.md) changed none of 21,091 verdicts on providers, fleets and single rooms, from seed 13,000,000.

## Bouts that meet

Where many have bad lines, bouts in three rooms often begin and end together. No other relay echoes that, so the control convicted the relay.
`boutsMayHaveMet` now holds a short episode against the relay's own earlier seconds, by the test of [a restless fleet](bugs/restless-fleet.md#the-doubts-that-remained). If it is within their swing and the other relays have bad lines too, the relay is in doubt, and a survey may still convict it.

| the other relays must have | wrong verdicts mended, of about 130 | right convictions lost |
| --- | --- | --- |
| an eighth of the relay's trouble | 109 | about 300, on relays that drop bursts, refuse newcomers or are chronic |
| half of it | 57 | 4 |
| a quarter of its singled people | 99 | 7, and 36 more on the next draw |
| that, and a quarter of its whole rooms if it keeps losing those | 106 of the 107 that the row above mends with that draw | 18 of those 43 |

On 30 new untagged seeds from 14,200,000, wrong verdicts went from 5 to 1 of 3,501 in `lines-chronic`, and from 8 to 6 of 3,101 in `provider-chronic-fills-relay`. False incidents in the first went from 2 to 0.
One right verdict was lost and one won. No count changed in `relay-chronic` or `shared-drops-bursts`.

## A sender's own ticket

Grading on new seeds gave 9 wrong verdicts of 1,771 in `relay-chronic`, and 8 of them were a false "no episode". Each was a ticket of a sender in a call of two or three, whose own picture was fine while one viewer had a bout.
The truth is right to count that: the sender's own relay cost half of their audience or more. The rules put one viewer's loss on that viewer's line, and only a viewer's ticket then asked for a survey. So the viewer was told of the relay, and the sender of nothing.

A sender's ticket now asks for the same survey if at most half of the audience got the stream whole, and those who were hit are on the sender's relay.

| a survey that ends in doubt | outcome |
| --- | --- |
| is no episode | 1 of the 8 stayed, where two viewers' bouts in a row were too long for one |
| is always `inconclusive` | that was mended, and 3 of 1,132 tickets in `provider-chronic-fills-relay` lost a right "no episode" |
| **is `inconclusive` only if the other relays were far better** | Chosen. It mends that one too |

On 30 new untagged seeds from 14,300,000, wrong verdicts fell from 16 to 5 of 1,911, and right ones rose from 97.5% to 98.1%.
Of the five, one is a sender's "no episode" after a survey in doubt. Four blame a relay for a viewer's own fault, two of them as one of its bouts.

## Wrong guesses

- I took a fault in most rooms for a fault of most people. Counts name nobody, and one bad line in each room gives the same counts. My own look-alikes all spared some rooms, so they did not show that.
- People who take turns are sometimes hit at once, and one person never is. I tested the votes for such overlaps, but four rooms are due only about ten seconds of them. It caught 3 of the 20 false incidents at most, and went.
- A total counts a room in sixteenths, so a keynote with 3.2% in trouble on one relay and 3.0% on the rest has an endless ratio. With pauses in speech taken for hits, that gave two simulated keynotes false incidents. Only the witnesses guard against it, so in a crowd two in five must have been hit.
- The ratio to the other relays cannot separate the two kinds. On 50 seeds the median ratio of a provider's fleet reached 9.5, and that of a chronic relay's fell to 6.6.

## What is left

- If nearly all of one relay's people have bad lines and nobody else has, the reports are those of a chronic relay. `TestRareFaultsHaveTheReportsOfCommonOnes` shows the twins. A provider that has about half of a few rooms can come close to that by chance. Tags tell only in the ticket's own room, and an incident does not ask for them. In a room with many relays, few of the 48 witnesses are on the viewer's.
- Bouts that meet still get a relay blamed if the other relays have under a quarter of its bad lines, or if no control is read.
- A viewer's own short fault on a chronic relay is taken for one of its bouts.
- The first minute of such a fault is still put on the viewers, if the ticket's span ends there.
- A host who only sends to more than two is mostly told of no episode, as no single bout hits half of their audience.
