# What the work on the storm gained, and what stands in the way

The aim was the harder storm on 60,000 with none refused, a p99 of 250 ms in every 10 s and 12 ms of CPU a ticket, and the same among 1.5 million on three machines.
**The time for it ran out before the targets were met.** The waits fell by a factor, and the CPU did not. The runs are in [runs-of-6](runs-of-6.md) and [many-machines-6](many-machines-6.md).

## Each change by itself

| change | its own gain | entry |
| --- | --- | --- |
| Probes stay with the copy that has their rasters | The worst 10 s went from over 1 s to about 0.1 s on one seed, and the nodes' memory from 8 to 5 GiB. Other changes came in the same runs | [where-tickets-are-heard](where-tickets-are-heard.md) |
| A raster reads a session again only when its reports move | A third to an eighth of that work where many tabs are in the background, and little elsewhere | [counts-from-a-bitmap](counts-from-a-bitmap.md) |
| Counts of 64 sessions at once | A fault's count takes two fifths, but a whole replay gains only 1 to 4%, and rasters are larger | the same |
| Fewer flaps judged, and fewer rounds | A fifth fewer probes, and no CPU that could be measured | [probes-on-a-lattice](probes-on-a-lattice.md) |
| No needless survey, and rows decoded once | A fifth of judging | [judging-in-a-storm](judging-in-a-storm.md) |
| Cheaper ticks and runs | 2 to 6% of Apply | [limit-of-apply](limit-of-apply.md) |
| Reports keep their share of the threads | None refused on a starved core, where tens of thousands had been. More tickets are refused there | [storm-refuses-reports](bugs/storm-refuses-reports.md) |
| Crowded shards seal every 60 s, and controls are cheaper | 15% of sealing for 15 to 37% more memory, and two thirds of a control | [beside-the-reports](beside-the-reports.md) |
| Rooms' cases are spread over the copies | A fifth of the busiest node's work | [the-monitors-node](the-monitors-node.md) |

## What failed

- **Counting a shared fault once.** Probes on a lattice were half as many, saved under 7% of the CPU, and blamed innocent relays. Bounds from a room's windows were not built, as the table below leaves them little to gain.
- **Tickets with no network.** One judge for a room saved 11% and collapsed sooner. Each node on its own copies cost more.
- **A profile for the compiler** gained 1 to 2%.

## What stands in the way

These are the shares of the nodes' CPU from 150 to 200 s of seed 813, while the host flaps, in one run at `a93a170e` on a busy machine. The nodes took 3.5 cores for 180 calls a second, where the limit is about 1.3.

| work | share |
| --- | --- |
| lanes' answers other than probes: people's own reports, coverage and debts | 19% |
| the rules | 15% |
| new counts | 14% |
| making rasters and keeping them up | 12% |
| calls between nodes, with CBOR and merging | 10% |
| applying, sealing, the log and ingest | 17% |
| HTTP, the scheduler, the collector, votes and the rest | 13% |

The wrong guess was that counts are the cost. If counts and rasters were free, a quarter would go, and the target needs two thirds.
Each of the other parts was profiled by itself, and has no function that is large. So 12 ms needs a ticket to do less in every part at once: read fewer of its person's minutes, keep no coverage by the report, and take two rounds in place of seven. That is a new design of the ticket, and of its finality.

At the peak, reports take 4 to 6 of the nodes' 15 cores before any ticket comes, and [applying is four times its limit](limit-of-apply.md) with a flat profile. The storm then fills the cores of all but fast hosts.
