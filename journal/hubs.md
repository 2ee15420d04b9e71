# Edges times nodes, and hubs

## The problem

Ten million connections take some 600 edges and 24 nodes, with 96 shards. Each edge sent each shard an entry a second, listened for waking calls at every node, and polled every node that it used four times a second. By arithmetic that is about 150,000 calls a second.

I added a count of calls by method, and wrote `go run ./bench/chatter`, which starts real processes and reads their metrics. Idle clusters were linear already: about 40 millicores a node and 5 an edge. Under a thin load they were not.
My first guess was that entries cost most. On 30 nodes and 120 edges on a starved machine there were 9,300 polls a second to 3,500 proposals. A write that took 150 ms had its shard's nodes polled for ten seconds, and so did each alarm, so the polls grew just when the cluster was slow.
A profile of 24 nodes had 28% in system calls and 9% in `Apply`. It is the packets that cost.

## The options

| option | why, or why not |
| --- | --- |
| All of a round's calls to one node share a packet | Built, and it is all that a cluster of under six nodes gets. Only entries of 2 KiB did so before. It leaves edges times nodes |
| The leader merges what it gets into one entry | The fewest entries, but not one packet or poll less |
| Groups of edges with shards of their own | A session's shard is fixed at its registration, and a balancer picks its edge later |
| One heartbeat for a gateway, which nodes pass to the shards | An edge that reaches one node would seem to serve every shard, so its clock would run while it could not deliver |
| **An edge hands everything to one near node, which bundles** | Chosen. Packets, entries, polls and waking all go the same way, and an edge need not follow elections. It costs one more hop for each byte, over loopback where edges share the nodes' machines |

Only the first and the last were built. A bundle carries each gateway's commands unchanged, so [the gateways' clocks](gateway-clocks.md) needed no new argument. The model's log gives the same results and watermarks with bundles as without.

Edges choose their rounds' moments at random, so a hub would have bundled little. Its edges now share a few moments, as many as keep it near 50 packets a second.

## Before and after

`3c586c01` against `210064fa`, on 32 cores of an AMD EPYC, with 3,000 tickets a minute. Each row is one run of 10 s. Calls and writes are a second's, and writes are system calls.
In all but the first pair, the host kept the earlier commit's run waiting for CPU far longer, so trust the counts more than the cores.

| nodes × edges, reports a second | | proposals | polls | waking | edges' writes | nodes' writes | nodes' cores | edges' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 × 120, 120,000 | before | 4,717 | 936 | 732 | 7,384 | 9,679 | 1.86 | 2.79 |
| | after, with no hubs | 4,575 | 742 | 762 | 4,396 | 6,422 | 1.44 | 2.78 |
| 12 × 300, 300,000 | before | 10,264 | 4,374 | 3,804 | 21,804 | 33,392 | 5.12 | 7.52 |
| | after | 3,259 | 2,556 | 1,623 | 9,521 | 19,541 | 3.40 | 5.12 |
| 30 × 120, 120,000 | before | 4,235 | 3,404 | 1,302 | 9,347 | 33,440 | 7.44 | 3.99 |
| | after | 2,959 | 1,590 | 784 | 4,034 | 26,280 | 5.78 | 2.58 |
| 30 × 300, 300,000 | before | the machine was saturated, and 28% of the reports were not acknowledged | | | | | | |
| | after | 5,472 | 2,995 | 1,705 | 10,379 | 32,640 | 5.95 | 5.85 |
| 60 × 120, 120,000 | before | 4,680 | 7,186 | 1,527 | 11,877 | 60,600 | 11.95 | 4.10 |
| | after | 4,080 | 1,872 | 1,086 | 3,966 | 46,352 | 7.73 | 2.05 |

Neither commit finished 60 × 300 within the 100 s that I allowed. A prompt ack's median rose by 12 to 28 ms.

With four edges and 60,000 reports a second, on a shared machine, a hub has nothing to bundle and does no harm. The later binary has other changes too.

| nodes | idle polls, before | after | loaded polls, before | after | proposals, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 36 | 36 | 73 | 73 | 243 | 245 |
| 12 | 230 | 149 | 734 | 314 | 365 | 269 |
| 30 | 608 | 260 | 2,958 | 677 | 598 | 590 |
| 60 | 1,240 | 440 | 6,864 | 1,409 | 1,055 | 1,043 |

The changes were not timed one by one. The first pair of rows is nearly all the shared packets, and the second table nearly all the spacing of polls.

| smaller change | before | after |
| --- | --- | --- |
| A shard counts its gateways once a tick, not for each overloaded gateway's heartbeat. `BenchmarkGatewayClocks`, with 5,000 | 29 µs a heartbeat | 6 |
| A tick no longer rewrites the wait of each room whose registration is held up. `BenchmarkTickWithHeldRooms` | 12.8 ms | 7.5 |
| One node makes a shared search for cohorts. Calls a second on 60 nodes | 120 | 57 |

## The product that one machine did not show

On 24 real machines, with 10 million reports a second and 100,000 tickets a minute, adding up the totals for controls took 29% of the nodes' CPU. On my thin loads one ticket in fifteen gathered, cheaply, and I had decided to leave that alone.
The metrics showed about 2,750 gatherings for 2,320 questions to owners, so next to nothing was shared. A gathering for a provisional verdict ends after 300 ms, and one with a gap was not kept. So once they took that long, every ticket began its own.

| option | |
| --- | --- |
| Each shard keeps its totals until a vote changes them | Stragglers change the last 90 s all the time, and tickets ask about those |
| Each shard mends its totals as votes arrive | A room's share is not a sum, so each copy would keep every room's counts, about 1 MB for 16 s, and each report would pay. Not built |
| **The owner has one gathering of a page at a time, which outlasts its tickets** | Chosen. An open page costs at most two rounds in 3 s, however many tickets there are |

My first version gave a ticket nothing if the gathering was slow. With one shard down, a lone ticket would then have had no control where it used to have nearly all of it. So a first round is as impatient as before, and its pages are kept with their gap.
A test on a virtual clock holds it to that bound. It has not been run on the 24 machines.

## What went wrong

- An edge that fell back on the direct way stayed there. If it was cut off from the shard's leader, its reports were refused though any hub could have delivered them. The test met that only when the hub happened to lead the room's shard, and now cuts the leader off too.
- The fault harness has too few nodes for hubs, so I ran it with `HubsFrom` at 3. Over three runs and 40 faults nothing was lost, late or counted twice. The first broke five checks of answers, and the commit before hubs broke four of those too: the harness's oracle lacked the rooms that a control reads. The second broke `prompt` beside two other loads of mine, and the same seed passed without them.

## What is left

- An edge still makes a batch, or a heartbeat, for each shard on which it has sessions, and hands each to its hub in a frame of its own. They share packets.
- Bundles grow as nodes times shards: about 400 a second led by each of 100 nodes, by arithmetic.
- Every edge hears all waking calls of the cluster, and each shard keeps a clock for each gateway.
- A gateway tells every shard of each registration that it holds up. In a real overload that was 5% of the nodes' CPU, before its calls shared packets.
- The first ticket on a relay and a time asks every shard, and so does each `revised` ticket whose relays are still open.
- An edge polls every node as it starts, to check its clock.
