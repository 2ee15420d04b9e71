# Saying who shared a fault

[Timing and reach](timing.md) supersedes much of what is left here.

**The problem.** When 1,000 of 5,000 viewers lost packets together, there was no incident, and each was told to move closer to their router.
[The control](controls.md) could say that a relay was not alone in its trouble, but not who was. A provider with most of a relay's people still looked like that relay.

## What to count

The healthy must cost next to nothing, a final incident must depend on the reports alone, and an erased room must leave the counts.

| option | why not, or why |
| --- | --- |
| A vote for each tag on every report, like a relay's | Four to eight times the counting, and a page of 400 bytes for each lane and value. It also loses which tags go together |
| Only the troubled reports, with the members taken from the rosters | A search would load every lane of that time, and a roster does not say who was reporting |
| Totals by cohort | They cannot give up an erased room, or leave out a cohort that is convicted already |
| **Marks of the troubled, and a roll call of one report in 30** | Which reports answer depends on their `seq`, so it needs no state and holds in any order. Any 30 s count each session once |

The first three were rejected on paper. Tags lie in the roster's records as plain text, some 55 bytes a session. A dictionary would be smaller, but a lean lane appends to a roster that it does not hold.
They are one packed string and not a map, which kept `Session` comparable. Marks hold only hashes, so an erasure need not reach them.

## How to decide

Each column is the same search with another test, on 520 fleets from seed 1100000 that had 316 faults due.

| | members against everybody else | within each room and relay | and between a relay's rooms | and among its senders |
| --- | --- | --- | --- | --- |
| named | 306 | 306 | 309 | 314 |
| false incidents | 57 | 0 | 1 | 0 |

The plain comparison is the obvious one. On 300 fleets in which only a keynote's host or a country's relays fail, it named 197 cohorts, and the tests that take each group's toll for given named none.
The test between rooms named only 263 of 314 when it was alone. It stays for cohorts whose members have rooms to themselves, which the first cannot see.

The evidence is an exact likelihood ratio. A normal approximation would give five members of five, hit by chance in a fault of a fifth of the people, odds that are a hundred times too long.
The threshold grows with the number of people, as that of small cohorts does. It needs logarithms, the only floating point on the way to a digest. Machines differ in their last bit, so the result is rounded to 1/64.

## Verdicts

The `cohort` field comes from the incident, as it is outside the digest. Clearing a relay is inside it, so that cannot: incidents are judged at their own pace, and read further ahead than a verdict may.
A control therefore has searches of its own, every 10 s on the clock. Tickets share them, and an export carries their results, which are a letter for each relay and second.
With the same rules, tags took the tickets that wrongly blame a relay from 120 to 9, and false incidents from 15 to 2.

Most tickets that were still not right were those of a healthy host whose viewers were members. Clearing any sender whom several got whole was the first idea, but a stream that only some decoders refuse looks the same.
So such a ticket asks for the control, and has no episode if that acquits the viewers' relay. Together with no longer doubting a member because fellow members were hit, that took right answers from 96.8% to 98.5%, with no more wrong ones.

## What went wrong on the way

Each of these showed on a new draw of seeds, so the manual's figures come from a draw after the last.

- **Every member whose episode overlapped the incident was told that it was their provider.** That was false in 51 of 4,332 verdicts. Matching the fault's direction, kind and start left about 0.5%.
- **A country was named for its provider**, with 50 members against 47, because three more were hit by chance. A network or a release now wins a near tie.
- **A keynote's lost host convicted its audience's release.** The room weighed as two people on each of its relays, and three strays made it "four rooms". A room now has one weight, and five must be hit outside the worst.
- **Faults of both directions were most of the misses.** They take the hosts, so in one fleet 537 of 549 people were hit. The senders' test came from that.
- **A blackout passed for a fault of the downlink alone**, since no word of loss came back. Relays whose other people had lost those senders were then convicted, and tags made that kind worse: 0.68% wrong against 0.03%.
- **A role that began with a zero byte passed for tags** in a roster, and stopped a shard in the test of odd commands.
- **With healthy reports up to 10 s behind the troubled ones, a provider's fault opened relays' incidents.** A relay's recent second is now judged only once three quarters have reported. The roll call never had that flaw, as it counts who was there before.

## Cost

In a cluster with 50,000 participants, cohorts took 1.8% of the CPU: 1.1% for marks, which wait for memory in the roster and two maps, and the rest for searches.
Dropping a look-up of the relay and a read of the session's times left that share where it was, while the servers as a whole became cheaper too.
On a busy machine, a search of 125,000 sessions with some 2,000 networks takes about 0.1 s of CPU when all is calm, and 0.3 to 0.45 s when a quarter are hit. Numbering the sessions in it gained nothing that the noise let through.
That is a shard's part of the peak, so the monitor rests 40 times as long as a search took, up to 10 s while the slice is under way.

## Left

A provider that fails both ways still gives each of its hosts a sender's incident. Folding those into the cohort's would make every sender's incident wait for all relays' watermarks, and be judged again after any late vote.
A fault only of what members send leaves no mark on them. Without tags, a provider that hits nine in ten people on every relay still convicts those relays, as the control takes each for one that failed outright.
