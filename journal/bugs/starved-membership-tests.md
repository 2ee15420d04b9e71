# The membership tests starved each other

**How it showed.** Under the race detector, on a machine with six times more work than cores, up to eight of them gave up waiting for a leader.

**Cause.** They ran as many clusters at once as the machine has cores. The process got about one core, so 32 clusters missed their heartbeats.

**Fix.** Eight run at once on any machine. No test's limits, timing or workload changed.

**Test.** The package itself, with `-race`, which then passed on a machine with three to five times more work than cores.
