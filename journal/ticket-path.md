# A ticket's way to the lanes and back

## The problem

Every round of every ticket went to every lane, so a ticket grew dearer with the room and with the nodes. [The panel](panel.md) makes a probe's answer need only a few lanes, but something must know which.
And once a lane's answer is cheap, what is left is a ticket's fixed cost. The floor for that is about 1.6 ms.

All figures here are single runs on a machine that had two to ten times more to run than it had cores. CPU times there are up to twice those of an idle one, and waits mean nothing.

## Where the fixed cost was

```sh
freezeframe bench --storm --keynote 6000 --participants 6000 --tickets 1200 --duration 100s --pack 20 --node-flag=--lane-size=1600 --seed 7 --profiles DIR
```

| of the nodes' 106 CPU-seconds, at `9a6f1d79` | s |
| --- | --- |
| the rules | 16.1 |
| CBOR, with the answers' own codecs | 11.6 |
| decoding people's reports from blocks | 5.4 |
| writing to other nodes' sockets, Raft's messages included | 3.6 |
| unpacking those reports for the rules | 2.1 |

Half of the rules' time was juries. I took them for the run's nine timelines, and was wrong: they were nearly all on one node, the monitor's.

## Finding the lanes

| option | |
| --- | --- |
| a directory of people and names on the home shard | Not built. The home would store every name a second time, erasure would have to reach it, and older rooms would have none |
| one census a tick that holds enough to work out any ticket's coverage | Not built. The sessions that owe in a span do not add up over time, so it would have to list every debtor |
| **the first round is the census, and says where its people are** | Chosen. It must visit each lane for the exact coverage anyway, and looking somebody up there is one probe of a hash table |

A later round goes to the panel's lanes, and to those of the people whose reports it asks for. A skipped lane counts with the late reports that it had in the census, so the check between rounds is unchanged.
Nothing new is stored. Such a round goes to the judge's own copy of the home shard, so the three judges share the panel's work, and none of it crosses the network.

From 32 lanes on, a judge's first rounds leave together every 25 ms. On simulated time, 1,000 in a second take at most 41 censuses, where they took 183. So the calls to all nodes are fixed for each tick, and not for each ticket.
**The lanes' work in a census still grows with the lanes.** It was 0.65 ms a ticket on 62 lanes of 4,096, at 500 tickets a second.

## What each change gained

| change | measured by | before | after |
| --- | --- | --- | --- |
| an answer within a process is not encoded | CBOR in the storm above, in CPU-seconds for each 100 of the nodes' | 10.9 | 7.4 |
| a crowd's pages have 8 sessions, not 16 | `BenchmarkBlocks/keynote`: one session, in µs | 189 | 108 |
| | its price, in bytes a report | 2.25 | 2.47 |
| a large lane counts its reports' ends as it saves them | the lanes of a room with a panel whose windows a ticket needs | all | the panel's |
| | its price, on 80,000 viewers | | a tenth of `Apply` |
| a crowd of namesakes is asked back from the panel | people who are fetched for a typed ticket on the generator's million, by arithmetic | 870 | 27 |

The storm's two runs had other changes between them. The disk took 90.2 and 90.9 MB in them, as a noisy viewer gains little from the neighbours on a page.
Pages of 5 and of 4 sessions took 71 and 77 µs, for 2.63 and 2.73 bytes. The block's index grows as they shrink, and every read goes through it.

A read also keeps only the pages that it wants of that index, and parses a layout once for many blocks. Those two were 1.1 of the 3.0 s that `bench/peers --only storm --viewers 200000 --storm-relays 670` spent reading people. I did not measure them again by themselves.

The request of a call within a process is still encoded. A lane keeps parts of a question, and a call that has lost a hedge outlives its caller.

## Namesakes

On a million, finding the person was 45% of the gateways' CPU for tickets. It took 5 µs for each namesake, spread over reading, sorting, encoding and judging them, and no part was much over a quarter.
Listing only the first few of each lane had been [a bug](bugs/namesakes-by-lanes.md), as the lanes then decided who was offered. The panel's hash gives a sample that they do not decide, and it lies on one shard.
So 8 picked bearers of a ticket's whole name are a crowd, in any room and in `diagnose` too. The price is that the question back no longer has their exact number. A first name alone still takes the long way, 70 ms on a million.

## One copy or three

A real storm on 60,000 that was short of CPU showed why such a storm does not recover. One call of over 100 ms sent the next tickets to another copy, which then had to build what the first had.

| CPU-seconds | node 0 | node 1 | node 2 |
| --- | --- | --- | --- |
| making windows | 10.3 | 10.0 | 9.4 |
| making and mending rasters | 15.8 | 14.6 | 12.8 |
| all of the lanes' answers | 50.0 | 44.9 | 37.3 |

So two thirds of that upkeep, and over a third of the lanes' work, was done again. Rooms of 32 lanes already stayed with one copy, and now a keynote does too. The price is a colder copy when a node fails.
A census needs no windows, so it is hedged in any room.

## What stayed, and what was not built

The guess of where a list of witnesses ends is gone, as only a room with a panel had enough lanes for it. The rest of what the panel was to replace still pays:

| | why it stays |
| --- | --- |
| batched rounds | They are the census, and a room of up to 65,536 still probes every lane |
| loyal rounds | See above |
| the storm's counts of sealed reports | Every ticket counts every lane's. On 63 lanes, the roughly three questions in five that had them took 0.43 s, and the other two 0.57 s |
| each shard's index of names | A rare name must be sought among everybody |
| passing tickets to three judges | Otherwise each gateway would take its own census of all nodes |

| not built | why |
| --- | --- |
| hearing all of a keynote's tickets on the one node that has its lanes | It would save about 1 ms a call, and leave a storm one machine's spare cores in place of three |
| keeping the senders' reports unpacked at the gateway | The rules unpack them only around a loss, which was at most half of the unpacking, or 0.3 ms a call |
| only the notable relays and a total for the rest | Some rules discount an outcome by its own counts, so a total would change findings. With 670 relays this is about 1.4 ms a ticket, and the largest part that is left |
