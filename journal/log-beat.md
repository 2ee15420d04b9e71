# Where the nodes' time goes, and a beat for the log

[Hubs](hubs.md) supersede what this says of fewer entries, in a cluster of six nodes or more.

## The account

Applying and sealing, measured alone, explained under half of what three nodes spend on a report. So I sorted every sample of `perf record -g` on the nodes by its goroutine's job, for 30 s of this:

```sh
freezeframe bench --participants 400000 --keynote 60000 --pack 100 --edges 24 --per-message 10 \
    --ramp 10s --warmup 10s --duration 35s --check-reports 0 --server-env GOMAXPROCS=8
```

That is one run of `2901b113`, on a machine with more to run than it had cores. The sum is thus 11.3 µs where a quiet one gives about 8, and only the shares carry over.

| job | µs a report | of which |
| --- | --- | --- |
| 5,000 tickets and 60 timelines a minute | 3.5 | the rules and HTTP 0.8, windows 0.75, coverage 0.7, CBOR 0.35 |
| applying reports, on three copies | 1.8 | decompressing 0.27 |
| sealing | 1.6 | |
| the log: Raft, its calls and the disk | 1.2 | reading sockets 0.32, writes and fsyncs 0.22, taking Raft's messages 0.17, proposing 0.16, feeding the machines and answering 0.16, sending appends and acks 0.12 |
| huge pages | 0.95 | two thirds are the first touch of fresh memory, as the heap was still growing |
| Go's scheduler | 0.7 | |
| registrations, one for each 1,000 reports | 0.6 | applying 0.2 |
| the collector | 0.45 | |
| ticks, the search for incidents and the rest | 0.5 | |

I had taken the gap for Raft's. Most of it is work that is no report's, and is divided by the reports all the same. Tickets are the largest part.

## The log's roofline

A report is 41 bytes in the log. The nodes receive and decrypt them three times, encrypt and send them twice, and sum and write them three times. At about 0.4 ns a byte for each of those 16 passes, which is an estimate, that is 0.26 µs.
All else goes by events. A node's round is an fsync and eight messages: appends, acks, announcements and their answers, for two peers. It wakes a dozen machines, and by the profile takes about 1 ms in all.
Three nodes made about 90 rounds a second at the peak's rate, and up to 570 on a thin load from many edges, as the pause between fsyncs went by the bytes alone.

## The beat

| option | |
| --- | --- |
| a pause of 64 ms in place of 32 | Not built. An entry waits for its leader's pause and then for a follower's, so a registration would take twice as long |
| a follower that writes as soon as it gets entries | Not built. It has two leaders or more, and so would write three times as often |
| **all nodes send on one beat of the wall clock, and write 8 ms later** | chosen (`3b75beb4`). An entry waits for one beat, so half as many rounds delay it about as much as before |

Gateways send their rounds just ahead of a beat, each on one of its own choosing, so reports do not wait for it at all. An entry counts as 3 KiB more towards a log's being busy, which brings in the thin loads.
A log that is not busy writes within 4 to 16 ms, and a caller who asks for an fsync of its own gets one as before.

20,000 participants at the default pace, packed by 50, with no tickets. Each pair ran side by side on a busy machine, once. Entries are the whole cluster's, and include ticks, heartbeats and registrations.

| nodes | edges | entries a second | fsyncs a second on a node, before | with the beat | the nodes' µs a report, before | with the beat |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 4 | 310 | 89 | 25 | 29.8 | 24.1 |
| 3 | 40 | 1,110 | 192 | 18 | 45.3 | 24.5 |
| 12 | 4 | 520 | 40 | 36 | 52.3 | 51.6 |
| 12 | 40 | 960 | 99 | 54 | 79.2 | 63.4 |

The price is a registration's median on three nodes at that load: 36 to 45 ms, where it was 10.
At 400,000 the gain is small, since that log paused for 32 ms already. The log and the scheduler together went from 1.95 to 1.66 µs, in two runs that differed in other code and in the machine's load too.
The aim of 1 µs for all between the batcher and `Apply` is about met for the log alone, at 1.08, and missed with its share of the scheduler.

## Fewer entries

My wrong guess was that edges times shards cost by the entry. They cost by the rounds that the entries set off: with the beat, ten times the edges bring 3.5 times the entries to three nodes, and 2% more CPU.
So the number of entries was left as it is.

| option | |
| --- | --- |
| two shards for each founder in place of four, with rounds as far apart | Measured at 12 nodes and 40 edges: 750 entries a second for 1,000, and 60.0 µs for 62.4. That is within the noise, and a cluster could no longer double without new shards |
| one call for all of a node's shards | Not built. A round's calls share a packet already, and so do their answers |
| healthy runs wait for 2 s, and trouble goes at once | Not built. An edge with 17,000 sessions has some trouble for every shard in every round. One with few sessions would send a heartbeat in the entry's place |
| groups of edges with shards of their own | Not built. A session's shard is fixed when it is registered, and a load balancer picks its edge later |

On 12 nodes 40 edges still cost the nodes 23% more than 4 do, where it was 51%. Those logs are too quiet for the beat. A lower threshold would slow the registrations of every small cluster.

## Coverage, when every session owes

A client that gathers ten reports nearly always owes some. Each ticket on the keynote then read two cache lines of all 60,000 sessions, and listed those that were awaited.
Now a large lane keeps 16 bytes for each debtor until it next changes, and the awaited are a set of bits (`5448b8d4`). The beat helps, as a lane changes 16 times a second and is asked about 70 times.
In the same two runs, counting debts went from 0.48 to 0.23 µs a report. Sums that `Apply` keeps up to date would make it nothing, but would cost each report on three copies, in rooms that nobody asks about.

## Both, on a quiet machine

`2b08154e` against `5448b8d4`, in three alternating runs on 32 cores of an AMD EPYC. The load is the first section's at the default pace, with a warm-up of 5 s.

| | before | after |
| --- | --- | --- |
| the nodes' µs a report | 10.84, 7.91, 7.61 | 7.55, 7.64, 7.19 |
| tickets' p99, ms | 50, 22, 20 | 20, 20, 20 |
| a registration's median, ms | 44, 42, 42 | 50, 49, 48 |

The first run was on a machine that had just started. Without it the gain is about 0.35 µs, which is no more than the runs differ by. The beat pays on thin loads and with many edges, and little here.

## What is left

The rest of the tickets' profile is flat, and so is a registration's. None of these was built:

| | µs a report, at most | why not |
| --- | --- | --- |
| no CBOR for a question to the node's own lanes | 0.1 | The encoding is also the copy that keeps an answer apart from the lanes' caches |
| no compression of entries | 0.27, less what the further bytes cost | The link and the disk are the limit when a backlog drains |
| reusing the followers' buffers | under 0.1 | Entries would need reference counts |
