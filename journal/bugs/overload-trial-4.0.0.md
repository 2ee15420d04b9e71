# The overload trial on 4.0.0

**The problem.** The trial had not been run since the redesigns of the watermark, the write path and the tickets. Its first whole run, on `427a993f`, failed six of its ten scenarios. No run lost a report, counted one twice or gave a digest that differed. [The earlier runs](overload-trial.md) are of 3.0.0 and 3.1.0.

**Every run.** Unless a row says otherwise, the trial had 12 cores of a virtual machine whose other 20, and whose disk, were busy. So these are not the quiet runs that the target asks for.

| code | scenarios | result |
| --- | --- | --- |
| `427a993f` | all | `tickets`, `runaway`, `reports` and `quarter` passed. `quarter` saved 150% of its best rate and recovered to 98%, with tickets' p99 at 991 ms. **`liar`:** 12.2 s. **`exports`:** a small room had 83 of 240 posts refused. **`both`:** 69% of capacity, and a small room had 7 tickets refused and waited 3.3 s for acks. **`streams`:** 454, 719 and 980 MiB. **`triple`:** 63.5% of blocks borrowed against a limit of 65, and 1 ticket of 725 refused; its memory grew by 17%, which is allowed. **`cut`:** 119 of 9,988 connections closed |
| `0cdd7d6c` | `exports`, `both`, `streams` | `exports` passed. **`both`:** 94% of capacity, but 19 of the small room's tickets refused. **`streams`:** 452, 770 and 998 MiB |
| `51b662ed`, profiled | `both` | **40% of capacity**, and 40 of the small room's tickets refused |
| `de85cf37` | `liar`, `streams` | `liar` passed. **`streams`:** 471, 897 and 1,165 MiB |
| `4de19004`, with heap profiles | `streams` | 431, 816 and 1,002 MiB, just inside the limit |
| `4de19004`, with logging, on the busy cores | `cut` | **105 connections closed, and 2 elections** |
| `5d3af16d` | `streams` | **389, 588 and 805 MiB** |

## `exports`: fixed

Exports are now gzipped, in writes of up to 4 MiB. On a node of one core, each export's encoder and compressor kept the core for Go's whole slice of 10 ms, and every step of a write waited for all of them. The small room's reports are late, so each also waits for a notice in its relay's owner's log, and that ran out of its 3 s.

Both now yield after each 64 KiB (`0cdd7d6c`). The p99 of the small room's acks went from 2.9 s to 72 ms, and that of its tickets from 1.6 s to 71 ms. As many exports were served, 24 against 22. I first suspected the notices' protocol, which has two commits in a row, and was wrong.

## `liar`: the trial was wrong

It allowed the watermark to be 11 s behind, under an allowance of 8 s. The grace for registrations keeps every watermark 12 s behind, so honest clients would have failed it too. The scenario now has its own cluster with an allowance of 16 s, and the same slack of 3 s. That is less than the margin of 4 s which a silent session gets, so it also shows that a liar gets none. The watermark was at most 16.6 s behind.

## `cut`: two promises conflict

The closed connections are those that had delivered nothing: newcomers who were still gathering, and stragglers. A shard learns that a session is at an edge only from its first report, so such a session's allowance runs on while its edge is cut off. The edge therefore sends it elsewhere at its first refusal, if another gateway is serving. In the trial the nodes are.

| option | why not |
| --- | --- |
| Keep them for 90 s like the rest | A straggler is then late through the service's fault, which overturns finals. Reconnecting loses nothing |
| Name each new stream to its shard in a heartbeat | A mass reconnect then names half of all sessions, and a gateway with that many counts as swamped. Those who connected just before the cut would still have to go |

Neither was built. It was [fixed later](short-cut-closes-newcomers.md), by a part of each.

## `streams`: memory is bounded, but not flat within 24 s

Three cores now take 1.4 million streamed reports a second. Heap profiles show that the memory is unsealed reports, and the windows that a seal is building. One seal of 10 million reports took 8 s against a period of 5 s, and the next was larger. By the code, that ends at three quarters of a shard's share, which is 576 MiB on this machine, and the collector doubles it. The flood is over before then.

| tried | result |
| --- | --- |
| Admit no more than an overdue seal holds (`de85cf37`, removed in `a0e4d067`) | No gain. The peak comes before the limit has had any effect |
| Longer turns for a job that has lasted for seconds (`5d3af16d`, removed in `aa8f15e2`) | A fifth less memory, in one run, but it still grew by 37%. It would also delay tickets in `quarter`, which has no margin |

## `both`: open

Two floods keep 3,000 to 4,500 goroutines on a node of one core. A small room has its own turns at the gates, but not in Go's run queue, where each of its steps waits behind the floods' requests and refusals. The profile is flat. The goroutines also show that the nodes took each other for far away, as eight echoes in a row were slow. A ticket then polls all nodes before its turn, also one that will be refused. What that costs was not measured.

## A second attempt

It mended five causes: [distance](starved-taken-for-far.md), [joins](joins-starve-reports.md), [handovers](handover-in-an-outage.md), [refusals](ticket-refusals-take-the-cpu.md) and [seals](seals-grow-in-a-flood.md). **No whole run passed.**

The trial had a fault too. It took the count of its cores for their numbers, so under `taskset` it confined the nodes to cores that were not its own. That may have spoiled earlier runs of `triple` and `quarter`.

Each run had up to 12 cores. The load is the whole machine's, whose other 20 cores and disk were busy.

| code | load | scenarios | result |
| --- | --- | --- | --- |
| `00f71367` | 33 to 185 | all | **`streams`:** 434, 602 and 761 MiB. **`triple`:** 100% saved, but 50% borrowed and a p99 of 1,237 ms. **`quarter`:** 120% saved, but 1,212 ms. **`cut`:** no connection closed, but 4 elections. `both` passed with 77% |
| distance and seals | 39 to 116 | `triple` | **50% saved** |
| the same, profiled, side by side | 26 to 39 | `both`, `streams`, `triple` | 89%; 355, 503 and 557 MiB. `triple` was stopped after its profile |
| and small commands outside the window, profiled | 25 to 33 | `triple` | passed with 148% |
| two lines, with floods of agents on the same cores | 29 to 64 | `triple`, `cut` | `triple` was stopped, and **would have missed its rate**. **`cut`:** 2 elections |
| all five, with short runs beside `triple` and `quarter` | 63 to 383 | all | **`both`:** 62%, at a load of 257. **`streams`:** 385, 436 and 549 MiB. `triple` passed with 109%, and `quarter` with 234% |
| `90907150`, profiled | 68 to 92 | `both`, `streams` | 98%; 345, 467 and 570 MiB |
| and a leader that is coding admits only one more seal's worth | 263 to 442 | `streams` | 282, 414 and 446 MiB |
| the same | 23 to 74 | all | **`triple`:** 87%. The other nine passed, `both` with 82%, and `streams` with 425, 507 and 549 MiB |

No run refused a request of the small room.

**A pause among starved nodes.** With the last row's code, three nodes with half a core each took 200,000 participants, and one was paused for 10 s. Of 3,334 tickets, 2 were refused. But next to no report was saved for about 25 s behind long seals, and 7 of 45 million were still unacknowledged at the end. The code before was not run beside it.

**Memory over an hour.** On `00f71367`, three nodes with 15,000 participants of the wide mix had 1,518 MiB after 10 minutes, 1,785 after 40 and 1,959 after 64. One node's heap after a collection was 293 MiB after 28 minutes, and 301 after 64. Each LRU cache has a limit, and a search of the main long-lived tables found no leak. No test shows a bound on all of them.

**Seed 34.** With the last row's code, `--seed 34 --faults 14` broke 9 of the 3,508 checks of `overload`, and no other. It began at a load of 26. Its example is an export of a doomed room that broke off after `slow-disks`. [The check was wrong](harness-export-beside-name-erasure.md).

## A third attempt

It added [the leader's pacing](seals-grow-in-a-flood.md). The seven scenarios up to `streams` then passed four times in a row, with `both` at 77 to 90% and `streams` growing by 7 to 12%. **No whole run passed**, so `triple` and `quarter` are open. No run had an idle machine.

| code | load | scenarios | result |
| --- | --- | --- | --- |
| the whole quarter let in at once | 27 to 83 | stopped in `tickets` | `liar` passed. Stopping the run broke the check of recovery |
| paced, not yet landed | 83 to 529 | stopped in `quarter` | **`triple`:** 57%, and 3 elections |
| `a1ea49b7` | 46 to 222 | stopped in `quarter` | **`triple`:** 60% |
| `79eb60cf`, on 11 cores | 64 to 981 | all | **`triple`:** 77%, as the joins took 62 s in place of 40. The other nine passed, `quarter` with 113% |
| `11198319`, on 11 cores shared with CI | 21 to 497 | all | **`quarter`:** 65%, and a recovery to 33%. The other nine passed, `triple` with 107%. One ticket of the small room got 503 in `both` |
| the same, with logging | about 30 | `quarter` | 132% saved, but **a p99 of 1,655 ms, and one ticket refused** |

Four more runs of `triple` were profiled, and stopped after their overload. By their metrics, each saved more than its best rate.

**The last core took the disk's interrupts.** The trial confines the nodes to that core, where other programs' writes cost up to a quarter of the time. The last three rows leave it out.

**The pacing is not what fails.** I suspected it. But in a logged run of each scenario it held nothing back, and at most 14 MiB came in during a seal's coding, of the 16 that are let in at once.

**What does.** The profile is flat, so I found nothing to remove. Both scenarios size their crowd by what a light load costs, which varied by a third from run to run. On a clean core, each missed its rate in the run with its largest crowd: 188,000 in `triple`, and 434,000 in `quarter`.
There the gateways fall so far behind that Hellos go unanswered, and in `triple` clients dialled again 33,000 times. A gateway allows for a lag of at most 2 s when it tells a client how long to wait. Raising that was not tried.
