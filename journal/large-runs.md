# The large runs of 2.0.0

[The figures](../docs/performance.md) come from these runs. The hosts slowed by a third while they went on, partly because the last three ran at once, on 110 machines.

| run | code |
| --- | --- |
| the peak with faults on the usual hosts, 7 generators of 16 | `8c3a1cc`, before spare threads |
| the peak for 80 s, at the server's pace and at one a message | `ac057ef`, `27da619` |
| an hour with churn | `27da619` |
| 6 million packed, for four minutes and for one | `5b96fad`, `bfa0cfc` |
| the long cuts, and the wide mix on the usual hosts | `bfa0cfc` |
| against 1.0.0 | "Give a node that is catching up the slack of its traffic too" |
| five calm minutes | `dafe6a5` |
| the peak with faults, and both runs of 6 million with real connections | `fb6074d` |
| the wide mix with faults | "Keep the heap within the machine's memory" |

## What they found

**A copy that was catching up won elections.** The wide mix on the usual hosts had a pause 50 s after a restart, and 158 of 14,167 tickets were refused. [The cause](elections.md#elections-with-no-fault) was mended,
and the later runs put the kill last.

**Three nodes were killed for want of memory.** The first wide run on `fb6074d` was overloaded for six minutes. The live heap reached about 16 GB, the collector let it double, and only a container's limit was heeded.
106 million reports were unacknowledged at the end. Go's limit now follows the machine's memory too. In the same overload the nodes then stayed at 28 GiB.
Of a live heap of 13 GB, 8 were unsealed reports: a shard may hold twice its usual bytes, and as much again in a seal. That bound does not follow the machine's memory, so the same overload would not fit in 16 GiB.

**Tickets after a pause in an overload.** In both of those runs, from about 10 s after one node had been paused for 10 s, half of all tickets got 503 until the end: "no copy of shard 11 answered in time".
The standard mix recovered from the same pause within 30 s. I have not found the cause. A copy that never catches up, on a node with no core to spare, is the first thing to look at.

**Twelve nodes tip over.** On crowded hosts they kept up with 6 million until the storm of 20,000 tickets a minute began, and then saved 4.9 million a second. Once viewers owe reports, each ticket counts their debts, which was 7% of a node.
With 5,000 tickets a minute the same machines kept up.

**Right verdicts that never came.** One probe in seven at the peak, and none of 150 at 60,000 participants. All that were looked at are relay faults judged `inconclusive`: the standard mix fails a relay for one room,
and at that size other rooms share its id and vouch for it.

## Not done

- No digests were compared for the wide mix at the peak on this code, nor at 6 million with 20,000 tickets a minute.
- The peak on two cores a node was not repeated.

## After the runs

Reading for the 503s found one fault. A copy whose log is far behind has applied all that it has, so it counted as prompt, and a read went to the other follower without waiting for the leader's answer.
`9069d53` mends that. It has a unit test, and whether it was the cause is not known.

The overload trial's two whole runs are from `fb6074d` and `6ef5c25`. A `quarter` on `93548a8` failed at 81% of the best rate, while the whole test suite ran on the other cores.
The next profile had 8% of the core in converting pages, which was then mended (`0175a9c`).

The comparison at 200,000 participants is `3c7ca7c` against `fb6074d`. Its limit on exports left out the keynote, so each run ended with "1 checks could not be made", and 186 other digests were equal.
With every check made, in three alternating runs:

| | `6d99d84`, the baseline | `6ef5c25` |
| --- | --- | --- |
| µs a report | 96.6, 85.3, 86.8 | 24.5, 21.4, 23.3 |
| tickets' p99, ms | 1,135 of 2,500 refused; 258; 266 | 45, 31, 37 |
| prompt acks' p50, ms | 942, 75, 75 | 207 to 212 |
| memory, GiB | 8.6 to 10.2 | 6.6 to 7.1 |
| the slowest right verdict of 30 | 10 to 12 s | none within 20 s |

The last row is worse. In a rerun with packed connections, the two that never came were calls whose relay failed for them alone, which the rules now leave `inconclusive`.
