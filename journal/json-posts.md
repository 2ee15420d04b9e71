# Reports as JSON over HTTP

## The problem

`POST /v1/reports` is the fixed interface, and it cost 585 µs of server CPU a report with 3,000 live clients, forty times the WebSocket's cost.
Every post went at once, so nearly each had a log entry of its own, with three fsyncs and wake-ups in four processes.
The same rule served a program that waits for each ack badly too: its entry sat out the log's pause between fsyncs, on two nodes in turn.

So there are two kinds of client, and they want opposite things. A **live** one posts by the clock, and does not care whether its ack takes 100 ms.
An **ack-bound** one, such as a replay or a load test with a few threads, goes exactly as fast as its acks come.

## Method

```sh
freezeframe bench --json-reports --participants 3000 --tickets 10 --timelines 0 --check-reports 0 --ramp 6s --warmup 12s --duration 20s
go run ./bench/postcost -clients 16 -batch 100 -for 3s     # ack-bound; -register times registration
```

Three nodes, TLS and loopback, on a 32-core AMD EPYC VM. Each cell is three runs, old and new in turn. The two live sizes ran at once,
beside two WebSocket clusters, with nothing else on the machine. The nodes' figures include other work that landed between the commits.

| live clients | before (`69eb5c0`) | after (`26212c3`) |
| --- | --- | --- |
| 3,000: µs a report | 585, 552, 594 | 188, 204, 200 |
| of which the edge | 271, 257, 276 | 102, 114, 107 |
| ack p50 and p99, ms | 12 and 23 to 28 | 64 and 133 |
| 30,000: µs a report | 249, 228, 236 | 112, 116, 118 |
| of which the edges | 204, 191, 200 | 94, 96, 99 |
| ack p50 and p99, ms | 36 to 61 and 660 to 940 | 91 to 97 and 530 to 660 |

The ack-bound runs were on a busy machine, at a load average of 40 to 50, with 3 s measured in each.

| clients, and reports a post | reports a second, before | after (`f6c4168`) | µs a report, before | after |
| --- | --- | --- | --- | --- |
| 1, 1 | 199 to 203 | 535 to 750 | 2,810 to 3,030 | 1,750 to 2,560 |
| 16, 1 | 1,300 to 1,580 | 3,280 to 5,090 | 780 to 1,210 | 670 to 890 |
| 256, 1 | 13,300 to 15,000 | 19,300 to 21,200 | 220 to 244 | 207 to 224 |
| 16, 100 | 72,000 to 77,000 | 195,000 to 391,000 | 17.6 to 19.2 | 13.0 to 15.5 |
| 8, 1,000 | 211,000 to 276,000 | 550,000 to 961,000 | 11.3 to 13.2 | 6.4 to 6.9 |

A lone post's ack takes 1.3 to 1.8 ms, down from 4.8. Such posts are faster but hardly cheaper, as they still share little.

## Telling the two apart

| sign | why not |
| --- | --- |
| the rate of posts, with a longer wait as it rises | 16 ack-bound threads and 1,500 live clients make the same rate. Any wait that helps the second divides the first's speed |
| a quiet moment, after which all who will post are taken to have posted | at 1,000 a second, gaps of a millisecond are common in live traffic too |
| the time since the session's last post | a few threads that go round many sessions look live, are slowed, and so look more live |
| **the time since the connection's last ack** | chosen. A client that let its connection rest for 250 ms had time to spare |

None of the first three was built. A connection's first post is not rested, and a pool or a proxy that reuses connections at once looks ack-bound.
Both errors cost CPU and no time, which is the safe side.

A program with a connection for each session and few threads can still look live. So waiting must be earned: each post of a gathering buys 2 ms
before the next, up to 100 ms. Under 500 posts a second nothing waits, and such a program is never held below that rate at a front.

## What paid

**Gathering** (`be40fa8`) sends live posts to all shards at one moment. I expected it to remove most of the cost, and on a busy machine it went from 649 to 413 µs.
A profile showed the scheduler and the waking of threads as the largest item, since each request woke one to read, another for `net/http`'s watch on the connection, and more to look for work.

**Dozing** (`00c2833`) moves a rested connection from Go's poller to an epoll set that is read every 25 ms, as the WebSockets' is. `net/http` still serves it,
and any other request moves it back. It took 278 to 211 µs, side by side on an overloaded machine, which hides much of what a wake-up costs.
The other way was to parse requests on the edge's loop. That would also save the goroutine, but it needs a second HTTP server, with its own timeouts and shutdown.

**No pause for the ack-bound** (`7ceeb7c`). Their entries are fsynced at once on every copy. A front makes at most 2,000 such entries a second, and beyond that they share.
At 3,000, 64 clients were a fifth faster than at 1,000 and 512 clients a third slower, in one run each.
It doubled the capacity that the overload trial measures, so a flood now gets 82% of it through, not 131%, and 39% in one run on an overloaded machine. Serving and refusing requests is then 60% of a node.

**Parsing** (`b338398`). A session's reports mostly differ only in their numbers. The reader notes where those stood in one report, and for the next only compares the text between them.
With reused memory for the body, a post of 1,000 reports of six tracks went from 5.7 to 2.0 ms in the handler (`BenchmarkBacklog`), and from 4.2 MB of garbage to 20 kB.

A session's layout now goes to the log once, as on a WebSocket, and not with each post.

## Found on the way

Three runs in 15 answered a first post with `"saved": 0, "duplicate": 1`, in a healthy cluster. A shard's leadership was being handed over, and the front abandoned a call that then committed.
A call now outlives a hand-over. After a real failure the counts can still say `duplicate` for a report that this very request saved.

## A loop for plain posts

A live post cost a gateway 95 µs, of which over a third was `net/http`, all on memory that had been cold for a second. A refusal in a flood was little else.
From a connection's second post in a row, the listener now takes it over. It reads a head that is plain in every way, calls the same handler, and hands the connection back for anything else.

| option | a live post at the edge, two runs side by side | |
| --- | --- | --- |
| `net/http` (`0c5cc6e`†) | 73 and 77 µs | |
| `fasthttp` | not built | It would serve every route or none, and the streams and exports need `net/http` |
| the loop, with `http.ReadRequest` | not built | A request that it has read cannot be handed back |
| **the loop, with a reader of plain heads** (`714fd7b`†) | 57 and 61 µs | 350 lines. A fuzz test holds that `net/http` reads whatever it takes in the same way |

That is `freezeframe bench --json-reports --participants 12000`. I expected half, and got a fifth. In a flood it saves only 5 µs of 48, as the rest is the kernel and cache misses.
Only a slow post is [watched for its client's leaving](bugs/post-outlives-client.md).

## What is left

Registration was measured and left alone. On a busy machine 10,000 sessions in a call took 75 to 87 ms, of which the handler is an eighth, and 93 to 99 at `f6c4168`, probably for a busy log's longer pauses. Single joins reached 21,000 a second from 512 clients,
and 3,000 a second waited 7 ms at the median and 14 at p99, for 830 µs of CPU each, as each is an entry. Merging a room's concurrent joins would pay only far above a keynote's thousand a second.

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
