# The runs of 4.0.0 on many machines

Machines are borrowed only for a question that one machine of 32 cores cannot answer. Each question is written here before its run.

## Does the customer's peak fit three machines of 8 cores, edges included?

One machine cannot say. At 400,000 connections the servers take 14 µs a report and the generator 12, so 1.5 million connections need about 35 cores. On loopback the sender also pays for part of an edge's work.
With packed connections the peak fits easily, but those leave out most of what an edge does.

The smallest cluster that answers it has the three servers, and four generators of 8 cores, which leaves them the slack to keep time. The runs are the standard mix and the wide one, each calm at first and then with one machine lost.

The machines have AMD EPYC processors and 32 GiB. Their traffic passes a tunnel, which is one thread on each machine, and seems to take as much again in other processes. Each run was made once.

### With a connection each, the network is the limit

A process may hold 20,000 files there, so each server ran a node and 45 edges. The code was `2e861b7a`.

| participants | result |
| --- | --- |
| 500,000 | The node and edges took 2.1 to 2.3 cores a machine, and the tunnel's thread 0.6. Of three generators' 1,250 tickets none was refused, and their p99 was 65 ms. When all rooms closed at once, the tunnels lost packets, four leaders were replaced, and 0.3% of the reports were still unacknowledged after the 20 s that I had allowed |
| 1,500,000 | The tunnel's thread was at 95 to 98% on every server, and one TCP segment in seven was sent again. Clients gave up on their connections and dialled again, which added to it. Leaders changed with no fault. I ended the run |

So the question stays open. Three times the first row is 6.7 cores of 8, which would fit while all three machines are up, and not after one is lost. That overstates it, since tickets do not grow with the participants.

My wrong guess was that gathered reports would make so few packets that the tunnel would not matter. The first row already showed otherwise, and I should not have started the second.

### With packed connections

These runs have 100 sessions on a connection, and two edges a machine. They leave out most of an edge's cost, and bear the tunnels' 1.2 cores a machine instead. The power of one machine was cut about 47 s into the measured time, for good.

```sh
freezeframe bench --participants 1500000 --pack 100 --seed 6103 --ramp 40s --warmup 35s --duration 110s --slice 10s --part i/4 ...
freezeframe bench --participants 1500000 --pack 100 --seed 6104 --wide --join-in-ramp --duration 100s --check-reports 0 ...
```

| | standard mix, `2e861b7a` | wide mix, `ee67be3d` |
| --- | --- | --- |
| cores of nodes and edges, calm | 6.2 and 2.6 | 9.0 and 3.2 |
| memory, calm | 16 GiB | 30 GiB, still growing |
| tickets' p99 in each calm 10 s | 101 to 148 ms | 153 to 203 ms |
| the same after the loss | 179 to 594 ms | 0.5 to 3.9 s, of those answered |
| tickets refused | none of 9,167 | 85 of 8,334 |
| tickets wrong | none | 2, provisional: a sender's uplink for a relay |
| reports acknowledged | all 251 million | all 235 million |
| digests compared | 553, all equal; 25 checks ran out of time | none |

The nodes took 4.1 µs a report on the standard mix, where 2.0.0's took 6.7 to 7.6 on such machines. Neither mix meets 100 ms. A call takes at least 2 ms here, and a ticket's median is 35 ms, against 22 at a third of the load.

Two machines do not carry the wide mix: for 30 s they saved about 0.9 million reports a second. In a calm profile of it, sealing was 36% of the nodes' CPU and applying 32%. While the backlog lasted, a message held only 2 to 4 reports in place of 7.5.

## Do 24 machines carry ten million, and the storm on a room of a million?

One machine shows that calls and entries no longer grow with edges times shards, on thin loads. It cannot show whether ten million reports a second are saved: that takes about 55 cores of servers and as many of generators. Nor can it show whether the storm, for which 32 cores are too few, is served once its lanes lie on 24 nodes, or whether the node that hears the room's tickets is then the limit.

The target has a connection for each participant, which this network cannot carry, so the connections are packed. The cluster is the target's 24 machines in three zones, and 14 generators, by the 5.7 µs a report that they took above, with the tunnels and some slack. One run has the whole storm and no fault. Another has as much of the storm as the first shows to fit, and loses a machine and then its zone.

### The answer is no, though nothing was lost

The code was `60b1bad7`, with lanes of 16,384 and two edges a machine. Each run was made once, and neither compared digests.

```sh
freezeframe bench --participants 10000000 --keynote 1000000 --join-in-ramp --pack 100 --ramp 60s --warmup 35s \
    --slice 10s --drain 60s --check-reports 0 --part i/14 ...
```

| | `--tickets 100000 --duration 50s --seed 6201` | `--tickets 5000 --duration 100s --seed 6202` |
| --- | --- | --- |
| faults | none | a machine's power at 34 s, and its zone's at 69 s |
| ten million registered in | 64 s | 110 s |
| reports acknowledged by the end | all 1,169 million | all 1,669 million |
| the keynote's coverage against its acks | equal | equal |
| saved a second | 9.5 million at first, falling to 4.5 | 9.1 to 10.9 million, falling to 5.1 without the zone |
| tickets with no verdict | 66,546 of 83,334 | 1 in the first 30 s, 14% without the machine, and 71% without the zone |
| the answers' median | 0.6 to 2.5 s | 0.8 s before the faults, and up to 3 s after |
| tickets wrong | 1, provisional: a relay for no fault | none |
| cores of nodes and edges | 87 to 100, and 20 to 32 | 63, and 16 to 21, before the faults |
| elections | none | some before any fault |

Before the first run's tickets began, most machines were 30 to 55% idle. So the hubs do their job, and the reports alone would fit.

**The storm met a product that one machine had not shown.** To convict a relay, a ticket asks how rooms on all other relays fared. Each shard answered by adding up all of its rooms again, and that was 29% of the nodes' CPU. Our count on one machine had many nodes but few rooms, and the room of a million had few others beside it.
My guess had been the node that hears the keynote's tickets. Most refusals did come from the room's limit on tickets at once, but every node was saturated, so the run says nothing of that guess.

**The cluster went at the pace of its slowest machines.** In the second run five of the 24 were under 15% idle before any fault, with 9 to 28% of their time taken by their hosts, while the others were 26 to 55% idle. Nothing moves work away from a machine that is slow but ready. The tunnel's thread was at 63 to 88% everywhere, and at 88 to 98% once the zone was gone.
Single proposals were the commonest call on a busy node, so something still passes the hubs by, probably registrations. Answers came up to 41 s late, though a node gives up after 1.8 s, so much of that wait must have been outside the handlers. I did not separate the network's part from ours.

I did not run it a third time. The storm does not yet pass on one machine, and this network has little room left even when calm.
