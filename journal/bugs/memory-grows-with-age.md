# A node's memory grows as rooms age

**Open.** Found by a long run of the benchmark, in which a cluster of 30,000 went from 1.5 to 2.7 GiB in 33 minutes.

**What was measured.** Three nodes took 15,000 participants of the wide mix and 300 tickets a minute, and one node's heap was profiled every two minutes.

| minute | 10 | 20 | 30 | 50 | 60 | 70 |
| --- | --- | --- | --- | --- | --- | --- |
| three nodes' memory, MiB | 1,461 | 1,633 | 1,730 | 1,950 | 1,905 | 2,038 |
| one node's live heap, MiB | 227 | 253 | 277 | 305 | 311 | 314 |

**Cause.** No leak was found, and the lanes in memory stay at 500. Two things grow:

- **The cache of windows** is most of it. Tickets range over a keynote's whole past, so fewer of them share a block as it ages. That ends at what two minutes of tickets read, or at the cache's limit, which the run did not reach.
- **Those who have left a room that is asked about** stay in memory, at about 150 bytes each, until nobody has asked about their lane for two minutes.

**Options.** Neither was built.

| option | why not |
| --- | --- |
| A cache that is full by minute 10 | It moves the growth to the CPU, and a storm of tickets on a keynote needs the room |
| [Shed the departed](../departed-sessions.md) at every seal, also of a lane that is asked about | Any ticket may name one of them, and lists the witnesses of its time by id. So the next ticket would read them all back, and the peak would stay. Questions would have to read the roster from the disk by the page |

**Test.** `TestARoomThatIsAskedAboutShedsThoseWhoHaveLeft` is expected to fail. A first version measured the heap, and failed only in some runs, so it counts registrations.
