# An upgrade of the chart stopped a second node

**Found by** an independent test against Kubernetes' own controller.

**How it showed.** With node 0 not ready, `helm upgrade` also stopped node 2, and every shard lost its majority.

**Cause.** A `Parallel` StatefulSet replaces its highest pod whatever the state of the others, and disruption budgets do not apply.

**Fix.** The chart refuses an upgrade that changes the nodes' pods while some, but not all, are ready. The override names one revision, as Helm would carry a plain switch into later upgrades.

**Test.** The step "upgrade with a node down" of `TestTheChartFromAReleaseToAVerdict`.

**Cost.** An upgrade that is the repair needs one more value.

**The second fix.** That left `helm rollback`, `kubectl rollout restart` and Argo CD. A ValidatingAdmissionPolicy now refuses any change to the set's pods while some are not ready. One annotation overrides both guards, in place of the value. The same step of the test shows it. It costs a cluster administrator's rights at the install.

**What failed.** With `OnDelete`, an upgrade would restart nothing. I first built a policy on the deletion of pods, with the set as its parameter, which would also have held a roll during which a node fails. In the test, which reinstalls the chart first, it let a second node be stopped. Kubernetes' issue 130887 says that an API server loses track of a built-in kind of parameter once a policy has been made anew. I did not prove that this was the cause, but a stale parameter could as well hold every roll for good.

An independent test then found that the policy refused the rollback of a bad upgrade, which replaces only the broken node. That is now let through.

**What is left.** Helm has applied the other objects by the time that a rollback is refused, and the refusal says how to finish it. `TestARefusedRollbackChangesNothing` shows that, and is expected to fail. A rollback renders no template, so the chart cannot refuse it beforehand. A `pre-rollback` hook could, but it would need a pod with rights on the API, and I did not build it. A node that fails during a roll is a second fault, and shards then wait until one of the two is back. Before Kubernetes 1.30 only `helm upgrade` is guarded.
