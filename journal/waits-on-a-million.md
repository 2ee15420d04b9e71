# What a ticket on a million waits for

## The problem

With [the panel](panel.md), judging a ticket on a million took about 2 ms, and yet 67 to 98% of 100,000 a minute were refused. Each held one of its room's turns for about a second, and nobody had measured why.

## How it was measured

A throwaway build added up the wall time of some thirty stages, by the kind of question. It ran at the real size on an idle machine of 32 cores, and on a model of that on 10 cores:

```sh
freezeframe bench --participants 300000 --keynote 285000 --join-in-ramp --pack 100 --edges 2 --node-flag=--lane-size=4700 --ramp 30s --warmup 30s --tickets 36000 --seed 71
```

The model has the million's 61 lanes. Its build also had the thresholds of the panel and of a crowd of namesakes lowered, as tickets on 285,000 otherwise take other ways than on a million. My first runs lacked that, and showed two rounds that a million does not have.

This is a ticket's 671 ms in an overload of `d1b420a2`, with lanes of the usual size and 60,000 tickets a minute:

| waiting for | ms |
| --- | --- |
| a turn at the gateway | 261 |
| rounds on all lanes: the census, a name, a second count, the person's other times | 351 |
| rounds on the panel | 49 |
| all else, the rules included | 10 |

So it was the rounds on all lanes, but not for the reason that I had expected. The copies' catching up was 169 s of the run's waits, and the lanes' locks 79 s. **The node's queue for questions was 5,186 s.**

## The causes

1. **A census queued anew for each lane,** and each time behind every later round of other tickets.
2. **A timeline stopped the log.** Its toll took 63 ms in each lane on average, and most of its work was under the lane's lock. Apply waited for that, all questions on the lane waited behind Apply, and they kept their places in the queue meanwhile.
3. **A typed ticket asked every lane for its person's other times,** and the person's lane made everybody's windows to answer. That was why lanes outside the panel kept their windows up.
4. **A storm's first typed tickets searched all lanes,** as nothing said that the room's names are a crowd's until one search had ended. At the real size 400 did, for 1.2 to 1.6 s each.
5. **One stall cost a room all its turns.** Each slow ticket took one away, a stall makes all 256 slow, and the queue shrank with the square of what was left.
6. **The machine was full.** One timeline a second was a fifth of the nodes' CPU. And the monitor added up the totals of all relays every 2 s, only to find that they were not settled yet.

## What changed

The first five rows were measured only together. On the model they took a ticket's mean time in its gateway from 55 to 23 ms, and the p99 of each 5 s from between 238 and 918 ms to between 132 and 307.

| change | its own gain, on the model |
| --- | --- |
| once one lane of a request has had a place, its others go first | |
| a census, and any question on a scope, goes to the judge's own copies while they are current | CBOR of the lanes' answers from 4.6 to under 2.1 CPU-seconds in 30 s |
| the other times go to the person's lane alone, which works them out from that session's reports | that round from 23 ms to 0.6 |
| a toll reads sealed windows after it has let go of the lane, and then takes the lock again for the chosen reports | CPU under the lock from 4.8 to 2.4 s |
| timelines and tolls make the unsealed windows in slices, as probes did | |
| the totals are read only once their watermark has passed | about 9 CPU-seconds of 160, and a spike in the tickets' waits every 2 s |
| a timeline's toll skips those who never stopped listing a track | from 5.5 to 1.5 CPU-seconds, and 8 MB of hashes less for each timeline on a million |
| a crowd's pages go to the leaders, which make those windows anyway as they seal | Not measured apart. It replaces the monitor's own way to the leaders |
| a huge room's names are sought in the panel first, and a registration tells its gateway that the room is huge | no search of all lanes in the storm's first seconds |
| a question gives up its place once it has waited 1 ms for Apply, and a ticket its turn once it has waited 50 ms for other rooms | Not measured apart |
| the tickets that are under way together cut the turns only to what would have made them quick | on simulated time, a stall of a second has none refused, in place of 89 |
| a huge room's probes of everybody queue with the pages | Not measured apart. I guessed that late reports make panels thin, and that such probes then take the tickets' places. It did not end the refusals |

| tried or weighed | why not |
| --- | --- |
| a census every 50 ms in place of 25 | At the real size it refused 28 and 16% against 21 and 10%, on the two seeds whose runs had a quiet host. The lanes' work is by the ticket, and not by the batch |
| tickets and pages on different copies | It hides the long hold and does not end it, and a judge could then not read its own copies |
| a calendar of debts that reaches back to the stragglers | It would save about 1.3% of the nodes' CPU, for half a megabyte in each lane that is asked |

## At the real size

**The target is missed.** The model had none refused and a p99 of 204 ms, but its seed has a mild fault, and its panel is a third of a million's.

Each pair of commits ran in turn on one machine of 32 cores, with the manual's command. The first pair's host was contended, and the later pairs had `--check-reports 0`. A star marks a run whose cores waited for the host for over 9 s in all.

| seeds | commit | tickets refused | prompt acks' p99, s |
| --- | --- | --- | --- |
| 511 to 513 | `696cfdd0` | 98.9, 97.8, 98.1% | 35, 31, 15 |
| | `49fae53f` | 98.0, 93.3, 80.2% | 28, 14, 2.3 |
| 521 to 523, the last with a node paused | `23a42818`, with timers | 92\*, 21, 10% | 24, 0.8, 1.2 in the worst 5 s |
| | the same with a census every 50 ms | 50, 28, 16% | 5.2, 2.6, 1.1 in the worst 5 s |
| 524 to 526 | `49fae53f` | 92\*, 9, 28% | 23, 1.1, 1.0 in the worst 5 s |
| | `af5bb5bc`, with timers | 66\*, 0, 48%\* | 16, 0.7, 2.2 in the worst 5 s |
| 526 to 528, the last with a node killed | `9570a06a` | 27, 51\*, 37% | 1.6, 5.8, 3.9 |
| | the same with pages at the usual copies, and not the leaders | 69, 57, 27% | 2.8, 6.9, 2.9 |

The seed matters more than the commit, and on seed 526 no gain has been shown at all. Leaders did better than the usual copies in the two runs without a failure, and worse with one.
Three verdicts were wrong with seed 521 and the census of 50 ms, and one with seed 524 on `49fae53f`. Reports were seconds behind in both, and the tickets were not kept.

Wherever tickets were refused, the nodes, the edges and the load took 26 to 31 cores, and with most seeds the reports were behind from the storm's first seconds. So what is left is CPU during a hard fault.
In the run with none refused, the p99 of 770 ms came from the first 5 s and from one later burst. Its other slices had 217 to 346 ms. Of its tickets 3.7% waited for their person's gathered reports, for 136 ms on average.

What I would try next:

- **Timelines.** In an overload with seed 526, making everybody's windows and counts was still a third of the lanes' work, for one timeline a second that mostly failed. They could be refused while reports are behind.
- **The storm's first seconds.** All three copies of the home make the panel's windows and rasters at the first ticket. They could do so as a shared fault becomes known.
- **The stages with a hard seed,** such as 527. Only milder or contended runs had them printed.

## The stages with hard seeds

These are single runs of the manual's command, with timers. Seed 527's cores waited for the host for 30 s, and 526's for 11.

| | seed 526 | seed 527 |
| --- | --- | --- |
| tickets refused | 38% | 97% |
| cores of the nodes, the edges and the load | 29.5 | 27.7 |
| a census, on average | 310 ms | 590 ms |
| a probe of the panel | 86 ms | 130 ms |
| reports | kept up | refused 388,000 times |

With seed 526 a ticket took about 8.6 ms of CPU: 162 core-seconds in the lanes and 107 in the gateways, for 31,121 answers. So 100,000 a minute would need 14 cores, and 9 are to be had. The largest part, the rules, is about a fifth.
Most of a probe's time in its lanes went to waiting for Apply, and then for a place again. With seed 527 the tickets hardly matter: seals and Apply took twice what the lanes' answers did, and the reports never caught up.

## Tickets that compare everybody

In the run with seed 526, 119 of 32,017 hearings went to everybody, all for too few witnesses and none for [the margin](panel.md#one-margin-for-all-shares). The standard mix has no such overlap of faults, so a throwaway switch sent a fifth of the panel's verdicts there.

Each put its probe into the queues of all 61 lanes, where it waited for 0.35 s on average. Nearly every one was refused by some lane or ran out of time, after the others had worked for it, and timelines wait in the same queues.
Now a judge sends four of a room's at a time, and the rest wait there.

| seed 525, one run each | all are sent | four at a time |
| --- | --- | --- |
| tickets refused | 45% | 34% |
| the others' median | 1.2 s | 0.63 s |
| probes of everybody that were answered, and that failed | 627 and 4,070 | 1,265 and 4,949 |
| timelines answered, of 30 | 0 | 15 |
| the cores' wait for the host | 64 s | 60 s |

A second pair, with seed 526, says nothing: its cores waited for 719 and 532 s, both runs refused 98%, and both ended with an error that was not kept, probably for reports that were never acknowledged. On a quieter host, that seed had refused 60% with all sent, against 38% without the switch.
These tickets still share only what the lanes have counted. A batch would save their calls, but a probe's cost is in the lanes.

## A census waits for the slowest node

On 24 machines, 60 to 75% of the tickets were refused once a power cut met two very slow hosts, while most nodes had cores to spare. Around the cut, nearly all tickets at the judges waited for their census or for the polls before it.
Every ticket needs every lane, so one shard's stall makes all of them slow at once. My guess is that each stall then costs the room up to three quarters of its turns, though fewer tickets make no shared census quicker, and that the next comes before they are back.
A ticket could give up its turn while its census is late. But on a full machine a late census is the one sign of overload, so that needs runs on both before it can be trusted.

## What the panel has not replaced

| | why it stays |
| --- | --- |
| batched rounds | They are the census |
| loyal rounds | Timelines read everybody, and so do the probes of a room of up to 65,536 |
| the storm's counts of sealed reports | Every ticket still counts every lane's |
| each shard's index of names | It serves the panel's search too, and a rare name must be sought among everybody |
| passing tickets to three judges | A census from own copies needs a node |

**A census still visits every lane,** at about 17 µs each, or 1 ms a ticket on a million. That is the one part of a ticket that grows with the room.

## Against 4.0.0, for the release

Three alternating runs of `696cfdd0` and `b0ff2df5`, on seeds 711 to 713, are in [the performance page](../docs/performance.md#a-room-of-a-million). The cores waited for their host for 12, 1 and 506 core-seconds with the old build, and for 10, 1,376 and 3 with the new one, so only the first is a clean pair.
In it, the answers' median fell from 1,466 to 610 ms and their p99 from 3,506 to 2,228 ms, on the same 21 cores. The machine was full in every run, and with the other two seeds the load's own ticks were 4 to 23 s late at p99.
