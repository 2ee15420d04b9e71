# A million registrations in a minute

## The problem

A backend that registers one session a request cost the nodes an entry on the home shard, another on the lane's, and their calls. A gateway also gave a room only 256 turns,
and each is held for two fsyncs. A million in a minute is 17,000 a second, and three gateways took about 5,000.

## Options

| | |
| --- | --- |
| spread a room's directory over the shards, by a hash of the session's id | Not built. The home also dates erasures and freezes for backups, and all of that would have to be shared. One home turned out to take 95,000 a second |
| lease a lane to each gateway | Not built. A repeat at another gateway must still find its session, so the directory is asked either way |
| **the gateway sends concurrent requests together** | chosen: a room's as one Assign (`04ea718e`), and all rooms of a home shard as one entry (`d2bee356`) |

A gateway with nothing under way sends at once, so a backend that registers one after another waits no longer than before. The wait of 20 ms is a choice that I did not vary.
A longer one would share more among small rooms, but a backend with a fixed number of workers loses throughput in proportion.

## Measured

`go run ./bench/joins` drives three nodes on one machine of 32 cores, with TLS and no reports. CPU is that of all three nodes, less their idle CPU. Each cell is one run, at `62fb4f6e` and `d2bee356`.

| load | before | after |
| --- | --- | --- |
| 60,000 in 12 s, one a request | p99 1.9 s, 892 µs a session | p99 0.22 s, 407 µs |
| 36,000 in 12 s into 1,000 rooms, one a request | p99 0.11 s, 613 µs | p99 0.09 s, 517 µs |
| a million in 55 s, one a request | refusals, and not done after 85 s | 18,000 a second, p99 0.62 s, 301 µs |
| the same while each node in turn is killed and started again | not run | 18,000 a second, p99 0.71 s, longest 2.5 s, and no request failed |
| a million in 10 s, 500 a request | not run | 95,000 a second, 100 µs. 5 requests were refused and repeated |

The host was short of CPU during the first two runs of "before", so they overstate the gain. Two pairs of runs like the first, on another machine, gave 477 against 293 µs and 411 against 287.
The two commits were not measured apart on a quiet machine.

A million sessions that have not reported yet add about 1,000 bytes each to a node's resident memory, of which about half is live heap.

## What I got wrong

I set out to cut a single registration's cost severalfold, and it fell by a third in a large room and by a sixth at most in small ones. I had taken the entry for most of it.
With small rooms the profile is now flat: serving the HTTP request takes 35%, the scheduler 15%, applying on three copies 16%, and calls and the log about a quarter.
Only a backend that sends batches gets the severalfold gain. The next step would be a cheaper way in than `net/http`, as reports have.

## On 24 machines that had fallen behind

In a run of ten million, proposals were the commonest call: 3.2 million for 1.06 million registration requests. I expected the registrations themselves, but by the profile
69% of the proposing was Awaits. A gateway that is slow over a registration tells every shard to have that room wait. Going through the waiting rooms was also over half of a tick's cost.

It fed itself: a shard that had not answered by the next round was then told of all the gateway's waits again. It is now told only of those that it missed.
In `TestASlowShardIsToldOfEachWaitOnce` a shard that takes a second hears of 100 rooms 100 times, where it was 548. The large run has not been repeated.

Awaits still grow as slow gateways times shards, at up to four rounds a second. Passing them through one node that merges them would end that, and is not built.
