# A keynote's timeline

## The problem

A timeline should take 200 ms, for five minutes or an hour. The standard mix's keynote has 6 tracks on over 40 relays, and every lane has viewers on
all of them: some 260 series from each lane. Its first version took 320 ms of CPU and allocated 300 MB for five minutes.
Figures are from `go test ./internal/query/offline -run xxx -bench Keynote/timeline` on a busy 32-core EPYC, with 15 lanes that answer one after another.

## Five minutes

| step | CPU |
| --- | --- |
| first version: the grid, and the rules' own grid for shared episodes | 320 ms |
| lanes' grids added in place; episodes sought only where the first grid shows trouble (bec0377) | 240 ms |
| an open set reads only the pages that a grid touches (d03402a) | 160 ms |

On three nodes, where lanes answer together, `freezeframe bench` then gave a median of 98 ms and a worst of 165 ms over 40 timelines of 60,000 viewers.

## An hour

An hour of 60,000 viewers is 216 million reports, too many to hold here. The test room kept the relays and the 15 lanes and had every
fifteenth viewer. That leaves the grid as large, and makes the episodes' probes cheaper than they really are.

| step | CPU |
| --- | --- |
| as above, in steps of 5 s | 3,850 ms |
| reports counted by look-up, and no episodes | 520 ms |
| steps of 10 s | 400 ms |

I had expected that searching only the troubled stretches would make an hour's episodes cheap. It does for a quiet room. But this keynote has a fault every
75 s, so the stretches join into the whole hour, which is then searched second by second: 2.2 s of the 3.85. A long timeline of such a room now
leaves its episodes out and says so, and `/episodes` has them. Caching them by closed stretches of time would not help the first request, and
they hold names that must be erasable, so it was not built.

## On a cluster it still missed

On real machines at peak the median was 127 ms and the p99 186 to 408 ms. A round there waits for the slowest of 8 nodes, 20 ms at
the p99, and a timeline took six in a row: extent, grid, senders, and for its episodes the grid again, the senders again, and probes.

A profile of five minutes (205 ms of CPU, on a room 7 minutes old) had half in the two grids, a quarter in probes, and 3% in JSON.
A lane's answer has 43 relays × 6 tracks × 337 seconds, and nearly every cell has trouble, as 1% of any crowd does.

Figures below are CPU in ms for all lanes in one process, on a machine with a load of 20 to 70. They vary by about a fifth.
After each step the JSON was the same, byte for byte, but for the relays that the last row changes.

| step | effect |
| --- | --- |
| Columns in leaves of 32 values of one width, in place of varints (987b827) | five minutes 218 to 177, and 5.17 to 5.09 bytes a report |
| One round for grid, census, extent and senders, whose answer serves the rules too (c79956a) | 177 to 151, and six rounds to two |
| Counts at the front of a stored set, with sums by ten seconds (the same) | an hour reads about 8 KB of each block, not 170. It costs 0.03 bytes a report in a keynote |
| Five minutes of those sums kept as one fold (656dfd2) | an hour again 212 to 145. The first is no cheaper, 513 and 506 |
| A track's audience on each relay only on request (c79956a) | 924 KB to 177 KB. Three minutes are 23 KB with gzip |

**Wrong guess: varints.** I expected fixed widths to cut the grid by four, as each varint costs a mispredicted branch. They gave about a third.
Stragglers make a block span 130 s and not 30, so its leaves are half empty, and the cost moved from the value to the leaf.
By ten seconds a block has four values in a leaf, which is why folds were needed as well.

**Who the senders are** is known only from the viewers' reports, which had cost a round. The desk could remember them from the last timeline, but
the first would stay slow, and it would hold ids that can be erased. Going by role misses a sender's second session. So each lane sends the reports of
the senders that its own viewers name, and says who those were. The desk asks again only for a sender that some lane left out.

**The test room was too young.** After an hour of churn a room of 60,000 has had 220,000 sessions in 27 lanes, and the census, which
had been 7 ms, was 31. It waited for each session's ledger. Prefetching them gained little. A list of 16 bytes for each departed session
spares unpacking them: on a room 20 minutes old a first moment fell from 110 to 75, and a second stayed at 29.

**Hours of trouble lost episodes.** Stretches were joined until there were eight, so two hours of a keynote were one search, and a search judges
only its 64 costliest episodes. It showed as a hole in the console's row of episodes. A stretch now ends after 15 minutes, and an episode
that two of them find is listed once. Two hours then gave the same 94 episodes as thirty short searches.

**The slowest timelines were of middling rooms.** An hour of 6,000 viewers came just under the bound on the search that a timeline waits for, and took up to 397 ms.
With the bound halved an hour of 1,500 still did, and took 338, as the senders' reports cost the same in any room. The bound now counts them too.

## Where it stands

`go run ./bench/peers --only timeline`, on 4 cores, with one person's series. Each is the median of five, from one run of each version on the busy machine.
"First" is after a restart. The gain includes cheaper probes and rosters.

| a room of 60,000, an hour old | before (69eb5c0) | after |
| --- | --- | --- |
| five minutes, first / again | 597 / 329 | 332 / 138 |
| an hour, first / again | 905 / 506 | 586 / 142 |
| the same two with every lane on disk | 810 / 283, 993 / 419 | 522 / 131, 735 / 111 |
| JSON, five minutes / an hour | 961 / 1,191 KB | 211 / 281 KB |

The aim was a tenth of the CPU, and it is missed: it is a half to a quarter when warm, and about two thirds when cold.
At 250,000 viewers five minutes take 1,044 / 530 ms and 555 KB, as both lanes and relays grow with the room.

On three nodes of a quiet 32-core machine, three runs of each in turn, with 100 timelines a run:

```sh
freezeframe bench --seed 9 --participants 70000 --keynote 60000 --pack 100 --backfill 5m --ramp 30s --warmup 10s \
    --duration 20s --tickets 1000 --timelines 300 --check-reports 0 --drain 5s
```

| ms | 69eb5c0 | 65d776c |
| --- | --- | --- |
| p50 | 123, 121, 118 | 94, 98, 98 |
| p99 | 176, 223, 191 | 148, 150, 145 |
| slowest | 203, 338, 234 | 217, 281, 195 |

That ramp was a mistake: the generator had sent only half of the past by the end, so this measured a room in which many sessions owed minutes of reports.
With a ramp of 60 s and 35 s of warm-up, one run on the busy machine had a p50 of 45 and a p99 of 118.

The mistake showed a real cost. The census found the steps of a session's owed reports by halving, which is 600 looks for one that is silent throughout,
as thousands are when an edge is down. It now stops at steps that owe a report for each second: 3.7 µs a session became 0.34.
The command above then gave a p50 of 41 against 91, in one pair on the busy machine, but more of the past had arrived in that run, so it overstates the gain.

| not built | why |
| --- | --- |
| Seconds only for the relays that the sums by ten show in trouble | It is the one way that I see to a tenth. It adds a round, which costs more than a lane's 3 ms, and a second's surge is 3% of ten, which is hardly above the usual |
| Merged grids kept at the desk | Stragglers change the last two of the five minutes, and a first request gains nothing |
| Folds on disk | They would save about a third of a first hour, and need expiry and erasure of their own. That third is spread over all nodes |

# One meaning of "hit"

## The problem

Three parts of the page counted in three ways. The rows had the windows' sums, an average over the second on the worst track. The panel had the windows' marks,
which are dated back by up to 3 s so that a probe misses nobody. A person's own row had the rules' reading. In 5 of the 22 seconds with loss in the demo's
first room, a row said "fine" beside a list that had the same person as hit, or 43 of 59 beside 59 of 60.

## Options

| the one meaning | why not, or why |
| --- | --- |
| The marks, for the person's row too | Cheap at any size, but the row would turn red seconds before the verdict's start, and for a wait for a key frame that the verdict calls no fault. Not built |
| The sums, for the list too | The same contradiction with the verdict, and a freeze shows only in the report that books it. Not built |
| The rules' reading, in every lane | 60,000 viewers for five minutes are 27 million reports to read for one page. Not built |
| **The rules' reading at the desk, while the room is small; in a large one, an estimate that says so, and a list of which each is checked** | chosen |

It needs no new question to the lanes, so it works during an upgrade. At the bound, 190 viewers of 6 tracks for five minutes, a timeline takes 200 ms of CPU and a moment 11 ms
(`go test ./internal/query/offline -run xxx -bench 'Keynote/(timeline|moment)' -viewers 190`).

In the demo's first room, with a node down, rows, total and list then agreed in all 15 seconds with loss.

The first version also gave up on a room of over four lanes, to spare a large roster. The test that splits one room into lanes in different ways caught that: no answer may depend on lanes.

## What is left

A verdict's `affected` still comes from the marks, as it must for a keynote. In 80 simulated rooms of 40, 193 of 105,147 affected witnesses had a row with no loss in the episode.
I had taken that for noise in the marks. It is a handful of people, each listed by all 40 verdicts on one fault, and every one of them joined or left during it
(`TestAVerdictAgreesWithItsWitnessesRowsAndSeats` now fails on any other).

| who | why the two differ | not done, and why |
| --- | --- | --- |
| left as the fault began | A witness need only be hit for half of what they saw of it. That can be under the half second that makes an episode of their own | A least time for witnesses is a change in the lanes, which 1.0.0's copies would not make. Final verdicts would then differ by the copy that answered during an upgrade |
| joined during it | Their stream was slow to start, which is only a hint. A verdict counts it because the room shows a fault, and a row reads no other viewer | Every row and count would need the room's shared episodes first, which are the dearest part of a timeline |
