# Counting a shared fault once

## The problem

Each distinct probe is a count of the whole room, and [an earlier entry](storm-cpu-and-memory.md) concluded that a factor needed fewer of them.
The aim was to have all tickets on one fault ask the same few probes. **That was built, blamed innocent relays, and was taken back.**
What stays asks a fifth fewer probes and rounds, and saves no CPU that I could measure.

## What a storm asks

I logged each round of `go run ./bench/peers --only real-storm --viewers 4000` by its caller. This is seed 101 with a host who flaps: 13,992 tickets and 42,766 calls.

| caller | rounds | questions | distinct ones |
| --- | --- | --- | --- |
| the first comparison | 41,026 | 81,882 probes, and 12,615 grids on the person's gaps | 3,105 probes |
| the second, after episodes were split | 15,488 | 41,374 probes | 912 more |
| the verdict's own witnesses | 7,095 | 7,095 probes | 126 more |
| roll calls, and the viewers before a fault | 4,010 | 4,766 roll calls and 1,976 grids | 882 roll calls |
| the peers' round trips | 889 | 1,622 moments | 59 |
| surveys | 358 | 955 probes | 51 more |

So 97 probes in 100 had been asked before. Most of the distinct ones begin near a shared fault, and two in five were asked only once.
They differ in their ends, their lulls and their senders, of whom three make seven sets. They lay on 40 pages, with four lengths of tick.

## Options

The first four rows are of 10,200 first calls on 5,000 viewers, and each includes the one before it. The last two are of 18,400 calls in three storms on 4,000.

| option | distinct probes | |
| --- | --- | --- |
| as it was | 4,314 | |
| **Judge only the flaps that can be joined to the worst** | 3,600 | kept |
| A lattice of 1,024 ms for ruler, core, opening and lead, with lulls filled and lengths rounded (`aee5b413`) | 2,086 | 9 pages for 36. Taken back |
| The same with lengths of a power of two, and starts on every other tick | 1,809 | lost 51 right answers in 9,100, and won 2 |
| The lattice only where ticks are that long anyway (`65181bfe`) | 0.2% fewer | taken back |
| Filling lulls and rounding lengths on each episode's own ticks | 12% fewer | not worth a change of verdicts |

**Bounds from the room's windows were not built.** They take a grid and a round for each call, and leave each private or tangled episode its own probe and its own rasters.
Once a lane counted 64 sessions at a time, and with the lattice, all new counts took 0.10 ms a ticket in a lane of 8,000, counts of the present made again 0.10, and mending 0.05. On 60,000 that is about 2 ms of a ticket's 33.
Perfect bounds could save only a part of that, and a round of grids costs 0.24 ms a lane.

## The lattice

It passed the storms' grade. On new seeds it won 30 right answers of 21,700 and lost 12, with no more wrong ones. But 19 of those won were the change on switches below, and 1 in 100 of its right verdicts had a count of the affected that was off by over a fifth.
With the changes that were kept, it took 7 to 27% off the rounds of probes in three replays. In the storm on 60,000 the lanes' windows took 49 fewer of the nodes' 689 CPU-seconds, with other changes too. So its own gain was under 7%.

Then an independent test put viewers' own outages beside shared faults, and [relays were blamed](bugs/blip-filled-coarse-ticks.md). A storm has too few such tickets to show that.
Coarse ticks would need a lane to take the extra tick off each mark, which is a new question for so small a gain.

## What was kept

| change | its own gain |
| --- | --- |
| Two sharply dated episodes are joined only within 2.5 s. A crowd's ticket had judged all within 5 s of its worst, which is every flap. The others are still listed | 23 to 39% fewer probes |
| The roll call, and the grid of the viewers before a fault, go with a crowd's first probes when they are likely to be needed | 15% fewer rounds to the windows, and 10% more roll calls |
| If the costliest episode may be a switch, the costliest sure one is judged too, as in a small room. The first change alone had lost 11 right answers in one storm, which judged it by luck | 19 and 16 right answers more in two storms, and none in most |

Together, on 25 new storms of 1,300 viewers that were judged as crowds, 16,107 first calls asked 22% fewer probes, 14% fewer distinct ones and 21% fewer rounds of the windows.
No verdict of 21,157 changed its grade. In eight more storms the rooms' lists of episodes were the same, but for one end that moved by 0.35 s.

| `--only real-storm --viewers 8000 --lane-size 4096 --storm-age 2 --real-storm-rate 2000`, on a busy machine | seed 8201 | 8202 | 8203 |
| --- | --- | --- | --- |
| rounds to the windows, before and after | 20,101, 19,082 | 18,414, 15,910 | 21,803, 17,643 |
| their ms of CPU a ticket | 2.66, 2.66 | 2.23, 2.31 | 2.92, 2.54 |
| all of a ticket's | 9.8, 10.0 | 8.9, 9.5 | 9.7, 9.0 |

That replay has no network, so a round costs less in it than in a cluster. I did not measure the change alone on real nodes. Rooms of under 1,000 ask what they did.

## What did not pay

- **Sending the moment on the viewer's relay with the first probes** saved 251 rounds in 3,797 calls, and asked 156 moments more.
- **Rounding grids to whole seconds** made a third of them equal, and nothing shares equal grids.
- **Odd lengths of core, and narrowing the witnesses' times by half a tick,** moved the lattice's grade by a few answers either way.

## Wrong guesses

- **That a lattice would leave a few probes for each fault.** Even one of 4 s would have left 1,222 of that log's 4,194.
- **That a storm's grade would show a bias.** I saw the counts of the affected grow beside other faults, and took it for noise.
- **That a higher `Need` would offset coarse ticks.** A lane caps it at half of what the witness saw.

## What stands in the way

The limit of this part is one probe and one round a call, and a first call now takes 1.4 and 1.2. So no factor is left in what is asked.
Counts are a fifth of what the rounds to the windows cost. The rest is paid for each round and lane, whether or not its count was kept. No cache became needless.
