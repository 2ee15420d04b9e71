# The totals of all relays and the cohorts' marks, at the peak

## The problem

In [the storm among 1.5 million](many-machines-5.md), 22% of the nodes' CPU added up the totals that a [control](controls.md) reads, and 5% searched for [cohorts](cohorts.md). It went on for minutes after the load had ended. Among ten million the two took 18% and 5.5%.

I guessed that tickets asked for the totals. A log of the questions showed that four fifths of the seconds were the monitor's. It judges each open case of a relay every 2 s, reads up to 90 s of totals for it, and asked all shards itself.

## The first steps gained little

All shares are of the nodes' CPU in single runs of `bench --storm --participants 200000 --keynote 6000 --tickets 2000 --pack 100 --duration 120s --seed 6301`, on a busy machine.

| after | adding up |
| --- | --- |
| none | 5.3% |
| a shard keeps each page's sealed totals, and works out again only the rooms that have more in memory | 5.3% |
| the monitor reads the owner's pages if all its seconds are past and its watermarks are open | 4.6% |
| it reads only the last 15 s from the shards, and the rest from those pages | 4.3% |

The standard mix has some 2,500 relays, and every shard has rooms on nearly all. So a shard's totals are about as large as its votes, and copying them cost what decoding had.

## What a control needs

A second log had the callers. Of 537 readings of the totals, 472 were for the control of a chronic relay, and those had 93% of the seconds. Each got 7,000 to 13,000 tallies, and added all but one relay's into a single sum.

| option | why, or why not |
| --- | --- |
| One sum of all relays, less the accused one's own rooms | The two are read up to 4 s apart, so in a small cluster the relay's own trouble would pass for the others' |
| A sum for each accused relay | Ten relays of a keynote would gather ten times |
| The owner adds up what it has gathered | It saves the askers' part, and not the shards' |
| Each shard mends its totals as votes arrive | Nearly every room changes the newest page between two questions, and each report would pay |
| **Shards add up all relays but those accused in the last minute** | Chosen. One page serves all of those. A node of 4.0.0 ignores the request and sends every total, which is a right answer too |

Only the last was built. The hash by which searches know that settled votes are unchanged needs no more than that pool either.

For cohorts, dozens of searches read each sheet of marks, and nearly all end after the two cheap rounds. A shard now keeps what those rounds read of a sealed sheet: each cohort's counts, and the sessions in trouble. A sheet with a late or erased mark is read anew each time, and so is any once a cohort has been convicted.

## What each change gained

These are seconds of CPU in the same run, on four cores that other work shared. The first row is the last of the table above, which took 7.5% on this day. Other work on the nodes became cheaper between the rows, so the seconds compare better than shares do.

| after | adding up | sending and comparing | cohorts | all of the nodes' |
| --- | --- | --- | --- | --- |
| the first steps | 15.5 | 14.6 | 4.7 | 207 |
| pools; a shard works page by page, and keeps which sealed lanes are pieces; incidents read the tickets' pages | 5.6 | 2.1 | 3.5 | 161 |
| digests of sealed sheets | 5.2 | 2.0 | 1.5 | 140 |
| pools are gathered in the shards' own pages, those of a provisional incident last 10 s, and pages in memory are prefetched | 3.5 | 3.0 | 1.3 | 133 |

The last row's run spent more on controls of the other kind, which weigh each of 2,500 relays. The wide mix has few chronic relays. There cohorts went from 2.7% to 1.2%, and the totals from 2.4% to 2.0%, in two runs that other work disturbed.

| benchmark, on a busy machine | every total | pooled |
| --- | --- | --- |
| `BenchmarkTotals`, sealed but for 100 rooms of 2,000 | 3.0 ms | 0.33 |
| the same, all in memory | 12.4 ms | 5.2 |

## Work that fed an overload

With 800,000 participants, on a machine too busy to carry them, adding up still took 6.1%: twice what the smaller run predicts. Each of these repeats the work just when it is slow. They were found by reading, and each has a test but the last two.

- A ticket whose owner took over a second asked all shards itself. A process now does that once in 3 s, and its other tickets name the gap. One that may be final still gathers.
- A renewal began with an impatient round, which a large cluster never finishes. It now has only the patient one, and the ticket that starts it reads the old page.
- A hedge asked a second copy after 20 to 100 ms, and a second copy of the owner then gathered pages of its own. Such questions now leave a copy only if it is stuck.
- Every gateway searched for cohorts itself once the searcher had taken a second.

The first and the last were in that run already. The other two together took adding up from 6.1% to 3.2%, and cohorts from 1.5% to 1.1%, in one more such run.

The monitor's readings of all rooms now also take turns, in a share of [the cores](../docs/limits.md#cores).

## The monitor among a hundred shards

On 24 machines the monitor's node spent 8% of its CPU on maps in CBOR, which is how each shard's results for each relay came. They are now packed as varints. `BenchmarkReadingPulses` has 1,360 ms for a round of 96 shards before, and 71 after.

A round gave no lease if any shard missed it, so shards that were slow in turn could stop every relay's watermark. The lease now goes by the shard that was heard longest ago.
A shard that stays silent still stops them, and must. A session on it may report on any relay, and is not late within the allowance, so no verdict on other rooms can be final without it.

## Left

- A room that has votes in memory costs about 0.6 µs for each page and gathering, with no hot spot. Masks of the calm seconds might halve that, at the price of a second way to add up.
- A control that is not chronic still reads every total. Among ten million, with pools, adding up still took 12.6% of the nodes' CPU. That was before the changes against overload. With 800,000, all this work takes about 4.5%, so the target of 3% is missed. It was not measured at the peak.
- Registrations still pass the hubs by, and commands still grow as edges times shards.
