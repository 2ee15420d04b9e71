# A rehearsal on another machine took itself for the replacement

**Found by** a review of the bugs that the journal left open.

**How it showed.** The backup of a cluster on loopback was restored on a second machine. Its members' addresses were closed or empty there, which passed for proof that the cluster had stopped.

**Cause.** A loopback address means another node on each machine, and the backup did not say whose it was.

**Fix.** A backup names its host. On another, loopback addresses show nothing, so `init` asks for `--as`. The same service names in another Kubernetes cluster still look like a restore in place: the pods have the same host names, and are given the same bytes. Only asking every time would end that, and would break the documented command.

**Test.** `TestARestoreThatCannotSeeWhetherItsClusterRunsAsksWhatItIsFor`.

**Cost.** A loopback cluster that is restored on a renamed machine, or in a new container, needs `--as replacement`.
