# CI side by side

## The problem

CI took 25 minutes on 32 cores, as eleven steps ran in a row, so it was run too seldom. These are the steps' costs, measured on a busy machine, which inflates them.

| step | CPU, in s | what held it up |
| --- | --- | --- |
| `go test ./...` | 3,150 | `internal/cluster/shard` took 285 s, as 250 of its 273 tests are serial. The fault harness took 245 s, and started last |
| the same with the race detector | about 10,000 | the pure packages: grading 1,800, queries 1,200 |
| type-check for macOS, and lint | 700 | |
| the clients, the console and the chart | about 1,100 | mostly waiting |

So the limit on 32 cores is about 8 minutes, and the real calls need a quiet machine for 2.5 more.

## What was chosen

- Three lanes run side by side on cores of their own: the tests, the race detector, and the clients with the chart. A failed lane's output is printed last.
- `go test -exec` deals the tests of eight packages over three or eight processes. Making them parallel within one process would have broken those that count their process's memory, and would have touched 250 tests.
- The dealt processes may use any core, as fixed shares left some lanes idle while another had work.

## What failed

I first ran the dealt processes at the lowest priority, to protect the tests with real clocks. On a machine with a load of 300 that was the wrong way round: the cluster's tests, the fault harness and the console all passed, and the starved pure tests ran into their own deadlines. They now give way only a little.
One of those deadlines was a bug. A recording's votes were given 5 s, as a shard's are, so `diagnose --incidents` could fail on a busy machine.

The first whole runs also found what the packages' own tests had not: a data race in `diagnose` between opening a room and searching for cohorts, a greeting in a room's id that got a plain ticket asked back, and a relay's page that allocated 1.3 GB on odd input. Its jurors each read the room's history again, which is dear where the cache is too small.

| tried on that page | allocated | outcome |
| --- | --- | --- |
| half as many tickets on the off chance | 1.19 GB | too little |
| the jurors share one reading of the reports, with the windows' leads | 1.28 GB | no gain, so the cost is in the windows and the number of tickets |
| a headcount's leads, as a room's timeline has | 0.59 GB | one incident's seconds then differed from its page |
| that, but only for a page of over ten minutes | 0.59 GB | chosen. A short page on such a room still costs as much as before, and an incident's case allocates up to 0.95 GB there, so the jury's cost stays open |

## What is left

The sleeps in `internal/server/node` and `internal/cluster/membership` stay. Most are the length of a fault, or a time in which a wrong step could be taken, and both packages end well before the race detector does. The next gain is in the race detector's pure packages, which have no threads of their own to check.

## The chart's tests raced for their tools

One run failed because `scripts/image` found no certificates. Three of the chart's tests run it at once, and its first run installs the tools. Another saw `crane` in place, and went on before the rest was. The tests now take turns there.
