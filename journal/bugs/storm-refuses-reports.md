# A storm of tickets got reports refused

**How it showed.** [The storm among 1.5 million](../many-machines-5.md#no) had reports refused, against P147. With the harder storm that happened 245,000 times, all after one node's host had begun to keep a tenth of its time.
Nothing was lost, as clients sent them again.

**Causes.** The run's profiles and lists of goroutines showed the first and the last. The others showed in a small reproduction.

1. **A place is a thread, and not a core.** A node of 5 cores has ten threads, and the kernel shares the cores evenly between them. All four places for applying were taken and eight shards waited, yet applying got 1.3 to 1.5 cores, where 5/8 is 3.1.
   An applier also gave way after 1 ms, to goroutines that may run for 10.
2. **On one or two cores a leader narrows its window when ticks are late,** so that a flood of reports leaves the tickets quick. In a storm the tickets themselves made the ticks late.
3. **Newer reports passed those that a gateway held back.** The line got room only in a queue that was half empty, or a quarter of what was saved. So a few seconds of backlog held some for the 9 s after which a stream is refused.
4. **Each troubled report waited for the lock of the votes,** which a ticket's control holds while it reads all pages.

**Fix.** While reports are behind and other work has a place, applying takes 5/8 of the threads, and its turns and those of seals last 10 ms. The window is not narrowed while tickets fill their share.
Held-back reports get whatever room a newer one would. Notes of trouble have a lock of their own.

**Result.** Three nodes shared one core, and were stopped for 10 ms of every 20, as by a busy host. The two builds ran in turn, and both had the last fix.

```sh
freezeframe bench --storm --participants 70000 --keynote 8000 --tickets 3000 --pack 100 --ramp 20s --backfill 1m --warmup 10s --duration 90s
```

| seeds 811, 7501, 7611 | before | after |
| --- | --- | --- |
| times that reports were refused | 31,829, 15,623, 19,693 | 0, 0, 0 |
| prompt acks' p99, s | 52, 41, 39 | 1.2, 2.9, 4.6 |
| tickets' calls refused | 79, 57, 47% | 91, 75, 72% |

Seed 7501 is the one that I worked with. There the first two fixes together had taken 9,850 refusals to 4,100, and to 2,061 in a second run, when tickets were dearer.
Busy loops in the places of a node of 5 cores show the first fix alone. Beside four other busy goroutines, applying went from 39 to 57% of the CPU, and beside eight from 26 to 40%.
The third alone took the longest hold from 11 s to 6, on a shard that saves nine tenths of what comes.

**Tests.** `TestReportsThatAreBehindHoldTheirShareOfTheThreadsOnlyAgainstOtherWork`, `TestAPressedJobGivesWayOnlyAsOftenAsAnyGoroutine`, `TestAStormOfTicketsDoesNotNarrowTheReportsWindow`, `TestNewerReportsDoNotPassThoseThatAreHeldBack` and `TestNotingTroubleDoesNotWaitForAReaderOfThePages`.

**Cost.** Where the cores are short, more tickets are refused in the reports' place. Among the busy loops, a woken goroutine waited 11 ms for a thread, where it had waited 6.

**Not chosen.** More threads while reports are behind would stop the world at each change. Fewer places for the room would narrow what tickets are promised. A leader that lags could hand over, but in a storm its successor may lag next.

**What is left.** A shard has one applier, which gets one thread's share at most. Rules that run at a gateway still take no place, so enough of them leave applying less than 5/8.
The peak has since run with no refusal, but on quieter hosts and with cheaper tickets, so it does not show this fix.
