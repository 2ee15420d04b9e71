# What judging a ticket costs

## The problem

In [the real storm](where-the-time-goes.md) a ticket with its polls took 33 to 47 ms of CPU, and half of that was not the lanes' windows. The aim for that half was 4 ms. **It was missed.**

```sh
freezeframe bench --storm --keynote 5000 --participants 5000 --pack 20 --tickets 2000 --backfill 10m --duration 80s --ramp 20s --warmup 10s --check-reports 0 --profiles DIR
```

| ms a ticket, with its 2.1 calls, at `10dc31c3` | |
| --- | --- |
| finding the person's episodes, of which unpacking reports is 0.8 | 3.3 |
| the rest of the rules | 2.2 |
| JSON, the audit log, HTTP and reading free text | 1.4 |
| decoding the person's pages | 3.1 |
| gathering their rows and the senders' | 0.7 |

No function of the rules had over 4% of them by itself. All figures here are from a machine with two to eight times more to run than it had cores, on which one binary's CPU time varies by a fifth.

## What each change gained

The rules were timed on a tape of the lanes' answers to 2,733 calls, from `bench/peers --only real-storm --viewers 3000 --real-storm-rate 400 --storm-age 8`. Every verdict kept its bytes.
A call went from 2.3 to 1.7 ms, and from 1,361 to 654 KB with the tape's own 70. The changes are in functions of their own, so one pair of profiles tells them apart.

| change | share of the earlier total, before | after |
| --- | --- | --- |
| reports are unpacked into memory that the next ticket uses again, and filled in field by field | 16% | 7% |
| five of a sender's passes over a stream wait until something asks for them | 13% | 6% |
| an episode's losses stay where they were sorted, and are summed without a map | 4% | 2% |
| a sentence's braces are filled without building a `strings.Replacer` | 0.7% | none seen |

| change | measured by | before | after |
| --- | --- | --- | --- |
| a crowd's page also ends at 600 bytes | `BenchmarkBlocks/storm`: one session of 16,384, in µs | 128 | 85 |
| | its price there, in bytes a report | 6.64 | 6.96 |
| | its price on the standard mix's keynote | 2.44 | 2.45 |
| the index's usual entries are passed over in a loop of their own | the same, in µs | 83 | 65 |
| a sender's hangs, sleeps and reconnections are found once, and a rule first asks whether a crowd lost a sender | `bench/peers --only routes`: three tickets on a gallery of 49, in ms | 123 to 150 | 75 to 92 |

Three changes were not timed by themselves. A neighbour on a page needs only its layout's columns, which are now known whatever its relay. A timeline reads a sender once for what it read three times.
A typed ticket's other times take one round where their reports overlap, as in a storm they nearly all do.

### In a cluster

Less of that showed in a cluster. `10dc31c3` and `1039daf9` ran side by side, once, with the command below and `--node-flag=--lane-size=1300`, on a machine with eight times more to run than it had cores. The later one has other work on the rules too.

| CPU-seconds for 837 tickets | before | after |
| --- | --- | --- |
| the gateways' handlers | 5.0 | 4.9 |
| of that, finding episodes | 1.8 | 1.5 |
| decoding pages | 2.0 | 1.8 |

At six calls a second on each node, the reused memory is cold in the processor's caches, and much of it was allocated anew. Lanes so small also keep their long first pages for two sessions in five.
So the tape flatters the gain, and no run has shown it at the storm's real size.

## A wrong answer on the way

```sh
freezeframe bench --storm --keynote 2500 --participants 2500 --pack 20 --tickets 800 --backfill 6m --duration 80s --ramp 30s --warmup 15s --seed 314 --check-reports 0
```

Both builds gave about 125 of 837 first answers to the speaker's relay, by the branch `senders-relay-failed-viewers`, and a third run 188 of 843. So short a storm lets its incidents overlap.
That relay flaps, and loses 27% to its viewers from 83.4 to 86.9 s and from 91.3 to 94.8 s. The speaker's uplink loses 54% from 85.0 to 98.7 s. The rows that set an uplink apart from its relay needed the uplink to fail first. [That is mended](bugs/first-answers-in-a-storm.md#an-uplink-that-fails-during-a-bout-of-its-relay).

## What did not pay, or was not built

| | |
| --- | --- |
| Profile-guided builds | 2.28 to 2.17 ms on the tape, which is within the noise, for a first build of four CPU-minutes. Dropped |
| Pages of 350 bytes | No faster on the storm, as the index grows, and the standard keynote takes 9% more bytes |
| Keeping a person's rows from their first read | Not built. The cache would turn over in a second on a million, and lose those who poll |
| Keeping a poll's episodes | Not built. They hold a megabyte each, and by [the count of unchanged inputs](asking-again.md) would save about a tenth |
| Reading a sender once for all tickets | Not built. Each ticket reads them around its own losses, and what is found at the ends of that differs. So findings would change |
| Cutting a keynote's senders down to one received track, as a gallery's are | Not built. The rules read a sender's received tracks in smaller rooms, so findings could change |

**My wrong guess** was that the senders' reports were the bulk, and could be shared. They were about a quarter of the rules. What is left is one pass after another over some 500 reports of six tracks, each for a reason of its own.
I see no way to halve that but to read fewer reports, which needs new rules.

## Why one node does more

Judging and decoding are even over the nodes. But a room of 60,000 has only four lanes beside its panel, and their probes go to their shards' leaders, which are balanced over all shards and not by room.
The monitor's juries also run on one node. They took 7 to 9 s there in two profiles, and about 1 s on each of the others.
