# The totals of all relays, at the peak

## The problem

In [the storm among 1.5 million](many-machines-5.md), 22% of the nodes' CPU added up the totals that a [control](controls.md) reads, and two thirds of that decoded sealed votes. It went on for minutes after the load had ended.

I guessed that tickets asked for them. A log of the questions showed that four fifths of the seconds were the monitor's. It judges each open case of a relay every 2 s, reads up to 90 s of totals for it, and asks all shards itself.

## What each change gained

These are shares of the nodes' CPU in single runs of `bench --storm --participants 200000 --keynote 6000 --tickets 2000 --pack 100 --duration 120s --seed 6301`, on a busy machine.

| after | |
| --- | --- |
| none | 5.3% |
| a shard keeps each page's sealed totals, and works out again only the rooms that have more in memory | 5.3% |
| the monitor reads the owner's pages if all its seconds are past and its watermarks are open | 4.6% |
| it reads only the last 15 s from the shards, and the rest from those pages | 4.3% |

That is far less than I expected. In the standard mix nearly every room has a relay of its own, so a shard's totals are as large as its votes, and copying them costs what decoding did. With 2,000 rooms on 300 relays, `BenchmarkTotals` went from 3.3 to 1.3 ms for sealed seconds.
