# Holding a ticket in place of polling

## The problem

A console asked every 2 s until its verdict was final, which is some 60 calls where anybody has reloaded with no last report.
And a ticket on a healthy person's last seconds was `inconclusive`, since [their reports were still gathered](whom-to-wake.md#undecided-tickets-not-mended).

## Waiting for news

| how a held ticket learns of a change | why not, or why |
| --- | --- |
| The gateway judges it again every 2 s | It saves only the HTTP |
| Each lane keeps a list of those who wait, and Apply wakes them | It adds to the hottest loop, needs a way back from every shard to every gateway, and must be made again after each failover |
| **One glance at the room for all its held tickets, five times a second** | It is an ordinary question, so failover and older nodes need nothing new. It gives the watermark, and the count of the reports that each ticket may read |

A glance only prompts a hearing, so it need not be exact. It does not see other rooms, and a verdict that read them is heard again every 5 s.

The answer always comes from a hearing that is made as the wait ends. The first one would have met P10, but a name may have been erased in the 25 s since.
That makes a shutdown a burst of hearings, and so sets the limit of 512 held tickets a core. They pass a gate of their own, so that they never fill the tickets' queue.

**`since` is of little use in a large room.** Each straggler's batch adds a witness and changes the digest, so such a call returns at once for the first 90 s. That would be worse than polling, were the calls not kept 2 s apart.
So `wait` without `since` waits for the status alone, and needs no hearing until then. The console uses that once a crowd has decided a side, for 10 s at a time. It then makes one hearing where it made five.

The desk never polled quickly, but each of its looks costs calls to the vendor. It now has a question held only once the final is overdue, as holding every one would cost more hearings than it saves.

These are single runs on a busy machine, with three nodes on four cores and a room of 5,000 whose reports had stopped. Over a third of the verdicts read other rooms.

| | |
| --- | --- |
| a hearing | 9 to 10 ms of CPU, so 5 ms a second for a ticket that is polled |
| a held ticket, among 500 and among 1,000 | 1.15 and 0.75 ms a second |
| SIGTERM to a node that held 1,000 | all got their verdict, within 2.3 s |

## Waiting for gathered reports

An earlier trial took 357 ms at the median, and nearly all of that was rests: the board's 500 ms, the gateway's 100 ms between two questions for calls, two of the edge's loop, and the batcher's 250 ms.
A prototype dropped them for every ticket on the last seconds, at 30% more CPU on the edges. Now only a ticket that has been judged and found `inconclusive` takes that way, and the loop hurries only until its person's message is in.

```sh
freezeframe bench --participants 6000 --tickets 1500 --timelines 0 --seed 5 --ramp 5s --warmup 20s --duration 40s --check-reports 0
```

| one run each, on four busy cores | before | after |
| --- | --- | --- |
| `reports-missing` for a healthy person, of 1,000 tickets | 213 | 80 |
| tickets' p99 | 30 ms | 44 ms |
| edges, µs a report | 8.9 | 9.5 |
| nodes, cores | 0.58 | 0.63 |

A sixth of these tickets are free text on the present, whose span is not over, so no report could decide them. I did not check that those are all of the 80.
On loopback the reports come within some 30 ms. A real client adds its round trip, and one that posts JSON cannot be woken, so its tickets wait the 190 ms in vain.

## The benchmark's check

Its comparison with `diagnose` took five minutes on 60,000 viewers. I first profiled making the room again, which is two thirds physics, but only 90 core-seconds for each 8,192 viewers.
The rest was a node: to export the evidence from other rooms, it writes and parses all 50 million reports, only to learn which relays they name. A storm's room is alone by default, so that export is now left out.
On 4,000 viewers with 1.5 million reports, the room was ready after 11 s in place of 18, in one run each. It has not been timed again at 60,000.

## Refusals

Nothing was changed for them. I had 3,000 callers ask at one edge for 15 s, each again as soon as it had its answer. With an answer taken as 10 ms of CPU, each of the 62,891 refusals cost about 0.3 ms.
In a second run 1,687 of 57,361 calls took over 2 s, and 1,678 of those began in the first second, as all the callers connected. The edge's own histogram had under 160 such calls in both runs together.
So that time passes before a request is read, or in the caller, and a ticket's patience does not count it. The kernel could tell how long a request has lain unread, but a node that was paused would then refuse what it can answer.
