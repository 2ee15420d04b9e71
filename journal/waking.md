# Gathering by default, and waking a room

[Whom to wake](whom-to-wake.md) supersedes what tickets and shared trouble wake, and [gatherers](gatherers.md) the wrong blames that were left.

## The problem

Half of the servers' CPU went to the edges, and most of that to messages and not to reports. [A pace](pace.md) existed, but was off, as it doubled the live tickets that got no answer.
The aim was a pace of 10 by default, with a fault's first right verdict, the share undecided and tickets' p99 no worse than before.

## A wrong belief

The older entry blamed the undecided tickets on missing witnesses. So I first had the benchmark name the rule of each undecided ticket. With 50,000 participants, seed 1 and 2,000 tickets:

| | each second | pace 10, nobody woken |
| --- | --- | --- |
| undecided, and the person had no trouble | 85 | 205 |
| undecided, and the person was a straggler in trouble | 130 | 122 |
| undecided for want of a witness | 0 | 0 |
| first right verdict, median and longest | 2.3 and 5.4 s | 2.7 and 9.1 s |

Witnesses cost time to a right verdict. But every added undecided ticket was about a healthy person whose *own* last seconds were still in their app. Waking cannot help the ticket that does the waking.

| for those tickets | why not, or why |
| --- | --- |
| Hold the ticket until the person has sent | Two rests of an edge's loop, the client's round trip and an fsync come to some 300 ms, by estimate. One ticket in 15 would wait, so that would be the p99 |
| Call the last ten seconds healthy, as trouble would have been sent | Somebody who is cut off sends nothing either, and nor does a client of an overloaded gateway. It turns undecided into wrong |
| Keep every room that had a ticket awake for half a minute | Tickets fall on people, and most people are in large rooms. At the peak nearly all of those would never sleep |
| **Let each ticket buy its lane a fixed number of messages** | A small room wakes for the agent's next question, and a keynote under a storm stays quick. The cost is bounded by the tickets' own |

Only the last was built. It does not meet the aim where tickets fall on small rooms, one each: on the wide mix, undecided tickets rose from 79 to 140 of 291. `--pace 1` is the remedy for a desk that asks about the last ten seconds.

## Where waking is decided

| way | why not, or why |
| --- | --- |
| In the log: the shard sees trouble as it applies, and tells gateways in their entries' results | It would hear older clients too. But it waits for a round before and a round after, up to 2 s, and adds to the hottest loop on all three copies |
| Among the gateways alone | They do not know how large a room is, and a room of 500 has four sessions at each of 112 edges |
| **Beside the log, at a node that has the lane** | It knows the size, and answers the tickets anyway. Losing a message costs only time |

The client says that it is in trouble, since it has looked at the report already and knows that it is fresh. A straggler's old trouble wakes nobody.
An alarm that woke a fixed number of witnesses looked neat, but 2% of people are always in trouble, and would have kept every room awake. Hence the threshold of one in 24.

My first version held a call for 10 s and took any freeze for an alarm. It gave 3.2 reports a message where no waking gave 8.2. One fault had kept the keynote awake for all 40 s: after a long cap, every viewer's picture holds three times for 200 ms, seven seconds apart.
Calls now last 5 s, and a lone freeze of up to 300 ms is sent at once but raises no alarm.

## What may wait

I had thought that only trouble must go at once. `gathering_test.go` replays every kind of the simulator through the clients' outbox with nobody woken, and compares each verdict with the one from reports sent each second. With two seeds and 13,370 provisional tickets:

| goes at once | a mute or a silence that may be a failure | a real fault called no episode |
| --- | --- | --- |
| trouble | 267 | 4 |
| and a change of layout | 249 | 7 |
| and a sender that falls silent, or a camera that stops | 80 | 0 |

On the Chromium captures, the rooms with no alarm send one message for about 7.7 reports.

The same test found wrong blame. The healthy are not missing by chance, and the rules counted those who had reported: "67 of 86 viewers" in a room of hundreds convicted the host.
The rules now blame no sender by the audience alone while some may have been spared, and no recent second of a relay is judged on the troubled alone.

Some is left. With nobody woken and two seeds of every kind, 8 of 15,275 provisional verdicts blame an innocent sender, all on the word of two or three viewers. One calls a fault no episode, and 3 of 587 open incidents are false. Waking shortens that time, but does not close it.
When three clients in ten crash around a fault, the reports that they lose add no wrong blame to 5,191 final verdicts. One is `inconclusive` with an episode, where the prompt run says none.

## The outcome

```sh
freezeframe bench --participants 400000 --seed 21 --ramp 28s --warmup 30s --duration 30s --check-reports 0
```

Release 3.1.0 and commit `500d197e` ran in turn at their defaults on an otherwise idle 32-core AMD EPYC, with seeds 21, 22 and 23. The older generator was given the fix for ports below.
That commit has the work on edges, the log and applying too, so this is not the pace's gain alone.

| | 3.1.0 | `500d197e` |
| --- | --- | --- |
| reports a message | 1.0 | 5.4, 5.8, 5.8 |
| edges, µs a report | 11.6, 10.2, 10.4 | 5.4, 5.3, 5.2 |
| nodes, µs a report | 11.7, 10.0, 10.1 | 8.6, 8.7, 8.3 |
| tickets' p99, ms | 188, 77, 82 | 37, 39, 41 |
| first right verdict, median, s | 2.6, 2.9, 2.7 | 2.5, 2.9, 2.5 |
| undecided, % of graded tickets | 18.0, 17.8, 17.5 | 23.7, 22.7, 24.5 |
| generator, µs a report | 33.0, 32.1, 32.3 | 11.7, 11.5, 11.7 |

So the aim for the share undecided is missed, by six points. The pace by itself, with nobody woken, took the edges from 9.0 to 4.0 µs in the first pair of runs above, and left the nodes as they were.
Waking by itself was not measured on a quiet machine. It gives back a good part of the gain, as a message holds under 6 reports where it held 8 or 9 without. Waking only a sample of a large lane is the next thing to try.

## The generator

Each row is a pair of runs side by side on a busy machine, with 50,000 participants. The reports are the same in all.

| change | gain |
| --- | --- |
| following the pace, with nobody woken; these two runs were made in turn | 37.8 to 23.9 µs a report |
| making a steady session's ten reports in one visit, raw system calls, and a tick of 10 ms in place of 4; measured together | 29.8 to 22.2 µs |
| letting `connect` take odd ports | The search for a port fell from 23% of a worker's CPU during the ramp to 0.4% |

The last was found by a failed benchmark. With 400,000 connections and a ramp of 15 s, the generator took 15 to 19 cores and ran 30 s late in all six runs. Linux tries every even port before an odd one, and an edge has more connections than there are even ports.
My first fix used the whole range. After a run with 200,000 connections, nothing on that machine could then listen on a free port, so the top 4,000 are now left alone.
What is left is spread thin: the physics of those in trouble, encoding, and the kernel's loopback.
