# A slow seal refused every ticket

## The problem

On starved nodes, tickets were refused for many seconds at a time, on rooms that had nothing to do with the load. Goroutine dumps showed why.
With 384 MiB unsealed, a copy waited for its seal inside `Apply`. All three copies apply one log, so all three stopped at the same tick.
That entry counted as begun, and a read must cover whatever any copy has begun. So every read waited for the seal too.
A follower's wait at a Cut, of up to 10 s, was inside `Apply` as well. The bound was also blind to the machine: twelve copies could hold 9 GiB on any node.

## The options

| option | |
| --- | --- |
| the same wait, between two entries | In a prototype it took 680 refusals to 3. But it helps only while all three copies answer. With one away, a read needs all that is committed, and the leader has committed entries that it will not apply. Ticks and registrations stop too |
| several seals under way at once | Nobody would wait, and nothing would bound the memory |
| **the leader stops admitting reports** | Whatever is in the log is still applied at once, so reads go on with any majority. Gateways already know what to do with an overload |

A follower cannot refuse anything, so it does rest between two entries, and tells readers that it lags. Its backlog is in the log, on disk.
If both followers rest, the leader's bound on its best follower holds back new reports. A copy that leads, or knows of no leader, does not rest at a Cut.

Each copy has an equal share of a third of the node's memory. One pool for all would waste less, but a single shard with a stuck seal would fill it and refuse every other shard's reports.

## The result

Three nodes on half a core each were offered 200,000 reports a second of the wide mix, on two shards, and one was paused for 10 s.
Before, up to all tickets were missed in the worst 10 s. Afterwards, in one run, none of 3,334 was refused and 1% were missed in the worst 10 s.
The nodes saved 98,000 reports a second. In one stretch of 10 s they saved none while their seals caught up, and tickets took 60 ms at the median.
[The leader's pacing](bugs/seals-grow-in-a-flood.md) later ended those stretches.

## The large runs' fault

[In the large runs](large-runs.md#what-they-found), three overloaded nodes refused half of all tickets from soon after a pause until the end. The same small run as above was made on both releases, to see whether this was its cause.

| | tickets refused, of 3,334 | missed in the worst 10 s | in the last 80 s |
| --- | --- | --- | --- |
| 3.1.0 | 993 | 89% | 47% of the cheapest tickets were refused. That began 30 s after the pause, when goroutine dumps first showed all three copies waiting for a seal |
| 4.0.0 | 1 | 1% | No copy waited |

So the symptom, its delay and its persistence repeat on 3.1.0, and are gone. Most refusals were 429 here and 503 there, in an earlier release. The large run itself was not repeated.
