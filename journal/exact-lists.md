# A list of people is exact

## The problem

The customer refunds people from `affected.csv`. Two independent tests at the product's limits found that it could not be trusted there.

- In a room of 30,000, the final list omitted 404 people whose verdicts named the incident, and had 412 with no episode. It was made by the summary's [shared readings](one-reader.md#options-for-a-keynotes-lost-time), and did not say so.
- A relay's list cost the square of its rooms: 1.3 core-seconds for 250 calls, 34 for 1,700, and a refusal for 2,500.

## Reading everybody

| option | |
| --- | --- |
| Finer classes, by how much was lost | Not built. The windows have signs and no amounts, and any class has somebody at the edge of an episode |
| Mark the list as an estimate | Not built. Nobody can refund an estimate |
| One question with no budget | A tester's trial passed with it. But one lane is one thread and may load 384 MB, so a long fault is refused, and timelines wait behind it |
| **Pages of slots** | Chosen. Each lane reads about a quarter of a second's worth for a page, and three pages are under way at once |

A page reads every session for which the fault has any ground, over the whole of the fault. It does not ask the windows who was hit, so the split into lanes cannot matter.
A fixed deadline would refuse a long list for good, so each step has 15 s and the whole 30 minutes. A shard that is out of reach still has the list refused in 15 s.

On three local nodes that shared seven cores, with 60,000 viewers of two tracks and a fault of 10 s, three runs each:

| | wait | CPU of all nodes | |
| --- | --- | --- | --- |
| 5.0.0 | 0.2 to 0.3 s | 0.4 to 0.8 s | wrong |
| pages | 1.7 to 1.9 s | 6.1 to 6.8 s | right for all 1,000 patterns of loss |

A fault of six minutes in a room of 12,000 took 2.3 s and 9.5 s of CPU, in one run. Meanwhile the median ticket on that room took 6.1 ms against 4.9 ms before, and the slowest 15 ms.

I had expected 19 s, from the earlier figure for scattered sessions. Neighbours share their stored pages, so each is decoded once. A million were not measured. Lanes do not depend on each other, so I expect 100 s of CPU.

A large room's page reads 15 s before the fault, where a verdict reads 60 s. On two new seeds of every kind (`-run TestALargeRoomsListIs -exact-kinds all -agree-seed 8800 -agree-seeds 2`), the two ways listed the same 11,705 people.
For 10 of them the time differed by over 0.1 s, and by 0.94 s at most. Reading the whole minute would be two and a half times the reports, so I left it.

## A relay's rooms

Each room has a jury, which finds the faults that compete with the incident and the audiences that it reached. Each juror fetched and counted all of the relay's votes.

| option | |
| --- | --- |
| No jury where the losses fit the incident | Not built. A tenth of real rooms would still need one, which is the same square |
| Share the fetch | It saves the smaller part. A finding goes through every room, and has a witness for each |
| Keep findings by their question | No two jurors date a fault to the same millisecond, and each leaves out another room |
| **Share the fetch, and give jurors a cross-section** | Chosen |

The cross-section has 128 rooms, taken at even steps in order of their trouble. It is used only if it convicts the relay in just the seconds that all rooms do. Otherwise it is doubled, up to all of them.
So a fault that hovers at the threshold can still cost the square, and is then still right. The incident itself, and each person's loss, never rest on the cross-section.

With it, a call cost 4.7 ms in a list of 250 and 5.5 ms in one of 2,500.

## An incident's count

An incident keeps its verdicts' count, which is of those whom the windows show as hit together. The list also has those who lost only a little: 48,580 against 43,436 in the room above.
To make the two equal would take a list for each judgement, and the incident would then differ from its own verdicts.

## What still differs

On six new seeds of every kind (`-run OnEveryKind -agree-seed 2027011000 -agree-seeds 6`), 12 scenes had a page that differed from a verdict before this work. [Six had three causes](bugs/faults-beside-each-other.md), which are mended.
In one, the test did not allow for the limit of 200 on viewers' own episodes. The other five are `two-relays-hit-some`, `shared-mixed`, `wifi-scan`, `short-shared` and `relay-chronic`.
In the two that I traced, a ticket on the whole stay and one on the fault's own seconds differ, so no list agrees with both.

On six seeds that I had not looked at (`-agree-seed 2027012000`), five scenes differ, which I have not traced: `office-fills-room`, `wifi-scan`, `relay-chronic-in-one-room`, `provider-chronic-fills-relay` and `cameras-flap`.
Of 16 scenes with many background tabs, two differ. In one a juror's brief ticket is in doubt where the whole stay's is not, and in one an estimate's time watched is 0.3% too high.
