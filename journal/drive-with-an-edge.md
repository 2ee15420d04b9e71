# The harness's `drive` raised false alarms at an edge

**How it showed.** A tester gave `drive` an edge's URL, as its help invited. It sent erasures there, got the documented 403, and counted each as a broken promise.

**Cause.** Only the drills told the workload which gateway has no operator's key.

**Fix.** `--edge` names it. The product did not change.

**Test.** None of its own: the drill `up` runs the same setting.
