# The membership tests starved each other

**How it showed.** Under the race detector, on a machine with six times more work than cores, up to eight of them gave up waiting for a leader.

**Cause.** They ran as many clusters at once as the machine has cores. The process got about one core, so 32 clusters missed their heartbeats.

**Fix.** Eight run at once on any machine. No test's limits, timing or workload changed.

**Test.** The package itself, with `-race`, which then passed on a machine with three to five times more work than cores.

## It can still be starved from outside

`TestRandomFaults/seed_0` once failed under the race detector on a machine that other work had filled. It took 206 s in place of 27 s, and one write got "is not the leader" for its whole minute.

The first guess was a proposal that is never answered, or a client that is stuck on an old leader. So the test was run in many processes on one core, with the copies' state printed for any write that took 25 s.

| the test took | the slowest writes |
| --- | --- |
| 26 to 61 s | none was near its minute |
| 85 to 220 s, in 56 runs over four seeds | over 100 took 25 to 60 s, with no gap below the limit. Three failed, in two runs of seed 3, with the same message |

The states that were read showed copies that had just started and were electing, or a leader that had just been found. None was stuck. The failed writes spanned a power cut of all the nodes, after which they needed 47 to 49 s to be ready, where they usually need about one. A write's minute also runs while the test keeps the nodes down.

The test is unchanged, and needs a machine on which it takes under about 150 s.

## One test starved the others

**How it showed.** In a CI run on a crowded machine, four tests of the package gave up under the race detector. Two more runs failed here, each in other tests.

**Cause.** The first guess was the machine again. But a run's timeline showed that its failures fell in the two minutes of `TestBacklogIsRefused`, whose three clusters are offered a megabyte five times a second each.
Alone that takes 56 s of CPU under the race detector, 35 s of it in the kernel. Beside other clusters it slowed them and itself, and went on offering. The test of wrong clocks needs 4 s of CPU, and gave up after 112 s.

**Fix.** Its cases run one at a time, before the parallel tests. No limit or workload changed.

| with `-race -short` | cores | took | CPU | failed |
| --- | --- | --- | --- | --- |
| before | 5, shared with other tests | 328 s | 716 s | 2 tests |
| after | 3 | 181 s | 318 s | none |
| after | 2 | 202 s | 284 s | none |

`TestForgetfulDiskDoesNotVote` had also read a node's reason for not being ready just once, before the node's first poll had been answered. It now waits for the reason, and fails at once if the node is ready.
