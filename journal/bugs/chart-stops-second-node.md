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

**The third fix.** An independent test against a real API server found three more faults.

- *The documented scale-down was refused.* The pods' template held the list of all peers, so any change of `replicas` was a roll, and a removed node is never ready. The list is now in a ConfigMap, so scaling restarts nobody. That took away a guard that had existed by accident, so the chart now refuses to drop a pod that is still ready. A fixed list of three peers would have been simpler, but `init` would then not have seen the data of a fourth node.
- *A stuck roll let any change through,* also with a second node down. I first wanted to admit only a true undo, by noting the earlier template's hash. Argo CD renders without the cluster, so it could not note it. The policy now asks what matters: the stuck node must be the only one that is down. Any change then replaces that node first, and goes on only once it is ready.
- *A refused rollback was half done,* as Helm had applied the edges before it reached the set.

| a way to refuse a rollback whole | why not |
| --- | --- |
| a `pre-rollback` Job that asks the API server | It needs an image with `kubectl` and rights on the set, and hangs when no pod can be scheduled, which is a common reason for a node to be down |
| a Job that runs `freezeframe status` | It would refuse the undoing of a stuck roll, and could not see the annotation of a repair |
| any hook | Helm has stored the new revision by then, and a revision of 4.0.0 has no such hook |
| **a policy on the Secret in which Helm stores the revision** | chosen. That is a rollback's first step |

That policy needs the set as its parameter, which is what failed the first time. Kubernetes' issue 130887 has since got a cause: an API server stops watching a built-in kind for good once no binding names it. So this policy and its binding are kept at an uninstall, and the test refuses a rollback after two reinstalls.
It cannot read the revision, which is compressed, so it also refuses a rollback that would change only the edges.

**Tests.** `TestNodesAreAddedAndRemovedWithoutARoll` and `TestARollThatIsStuckLetsNoChangeThroughWhileAnotherNodeIsDown` fail on the chart of 4.0.0. The step "upgrade with a node down" now also compares the edges and Helm's history.

**What is left.** A node that fails during a roll is a second fault, and shards then wait until one of the two is back. Before Kubernetes 1.30 only `helm upgrade` is guarded. With another storage driver than Helm's default, a refused rollback is half done as before.
