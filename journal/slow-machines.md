# Moving work off a slow machine

## The problem

A node that was starved of CPU answered its heartbeats, so it kept its leads and was called ready, while acks for its shards took most of a minute.
[On 24 machines](many-machines.md#the-answer-is-no-though-nothing-was-lost) five whose hosts kept 9 to 28% of their time set the pace for all. The planner could not see it: it knows log bytes, and a slow leader admits fewer.

## What to measure

| option | |
| --- | --- |
| how late Raft's ticks are | It exists already, but they are as late on a node that is full of its own work. Its leads would go to another, and make that the full one |
| time a fixed piece of work | Not built. It costs CPU on an idle node, gives one sample a second, and the kernel favours a thread that has just woken |
| the idle time of its cores | A node beside busy edges would seem slow while it gets all that it asks for |
| **the share of the CPU that it wants and gets** | Chosen. The kernel counts how long each thread ran and waited, and what the host stole |

Two things had to be added. A node has more threads than cores, so they also wait for each other: others are therefore blamed for no more than they have taken. And a stopped process waits in no line, so a nap of 25 ms that ends late while the process was not at work counts too.
That part is coarse. A process that runs for 10 ms in each 100 is measured at about a quarter, not a tenth.

## Who is slow

The directory's leader already asks all nodes for their load every 5 s. It compares each node's best of seven samples with the median that two thirds of the nodes reach, and writes the result into the map. So all processes agree, as the usual readers must, and no more than a third can be slow.

The danger is a crowded test machine, where every node is starved. At a load average of 80 to 240 on 32 cores, three nodes measured 19 to 46%, and differed by a factor of 1.3 at most.

| the limit, where the others have a speed of s | |
| --- | --- |
| 0.8 s | Not tried. It is within that scatter |
| 0.8 s² | My first choice. Beside nodes at 28%, one at 7% was found in one run and missed in the next, whose acks took 40 s |
| **the same, but at least 0.4 s** | Chosen. Half speed is found once the others have over 63% |

I first compared with the others' mean. When a heavy load comes to all, a node whose samples end a second earlier then has seven bad ones while the others still have a good one, and is slow. The median falls after four.
I also took the lesser of the two parts of the measure, for fear of counting a wait twice. A node that ran a tenth of the time then had 14% beside 30%, and was missed. Their product finds it.

The plan was to divide load by speed, and even that out. A flag is cruder, since a node at half speed leads nothing where it could lead a little. But every role already had a way to pass a node over, and none has a way to weigh one.

## What moves

| role | how |
| --- | --- |
| leader, and so the coder of blocks | the node counts as unfit, as with a wrong clock. It still leads where no other can |
| usual reader, judge of a room's tickets, owner of votes | it is left out of a shard's near copies |
| hub | it is ranked last |
| an edge's new clients | three of four are turned away. All would lock out a client that has no way to another gateway |
| copies | after 10 minutes it keeps a share that fits its speed. With none, nothing would show that it is still slow |

At first a slow node turned new clients away too. The drill `slow` then found the allowance still standing 45 s after the fault: a gateway that turns clients away counts as shut, and the map calls a node slow for five minutes more.
An edge goes by its latest samples, and stops within two seconds of its recovery.

## Results

Three nodes and two edges carried a wide mix of 30,000 with 3,000 tickets a minute, on four cores of that crowded machine. One node was then held to one core beside 15 busy loops for a minute. Each run was made once. On other cores, the earlier code had 15 to 50 s throughout.

| seconds into the fault | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| prompt acks' p99 before, in s | 23.6 | 20.3 | 10.6 | 1.4 | 4.0 | 9.6 |
| and after | 11.1 | 2.3 | 0.39 | 0.39 | 0.40 | 0.37 |

The node was called slow, and had handed over its leads, between 18 and 21 s. Tickets' p99 was about 0.3 s in both, as hedges already got round it.

## How soon work comes back

At first a slow node had to be well for five minutes. On [real machines](many-machines-5.md) a host then kept 23 to 36% of one node's time for 25 s. That node used about 3 of its 5 cores for the whole storm that followed, and the other two were full.
Such spells were common there.

So a node now returns once its speed has been over 90% for 20 s. After a relapse within five minutes that takes 80 s, and after the next, five minutes.

- The 90% is of all that it wants, and not of the others' speed. On a crowded machine a starved node can seem near the others by chance, so there the five minutes still hold.
- Every node counts the spells that it sees in the map. The directory's leader could not do it alone, since a slow one hands that role over.

In two runs on 24 machines, at least four nodes returned early. One relapsed, as its host again kept half of its time. It was called slow some 15 s later, and the one part of the load that I read had no ticket refused meanwhile.

## What is left

- Half speed, five of 24 and the move of copies have only been tried in the planner's tests. The machine was too crowded to notice half speed.
- A machine whose cores are all its own, but fewer or slower, is not slow by this measure.
- A node that is held by a quota may seem well once it is relieved. It then gets its work back, in the end every five minutes, and loses it again 20 s later.
- A slow node takes no questions, even while it has idle cores and the others have none.
- A shard with two slow copies still needs one of them for each commit.
- Clients stay with a slow edge until it refuses them.
