# Only `init` founds a cluster

## The problem

Three nodes that restarted before their volumes were mounted founded a new cluster. It was ready, called saved rooms unknown, and acknowledged reports that vanished with the mount. The Go client ended its session there, `backup` replaced the good file, and a `--restore` left on the command line served an erased name.
Removed founders that came back empty did the same beside the real cluster, and took an edge with them.

[An earlier entry](bugs/founders-of-a-grown-cluster.md) had already shown that no rule can mend this: a first start and a lost disk give a node the same flags, files and messages. It turned down a command because deployments would need a new step. That was the wrong trade. What it built instead was a wait of 1.2 s, a file beside the directory that the shipped systemd unit could not write, and five rows of cases for `--restore`.

## Options

| option | why, or why not |
| --- | --- |
| a flag on the first start | It stays on the command line, and is then the same as today |
| a marker file that the operator puts in the directory | It is a step on every machine, and provisioning scripts would write it on every boot |
| `init` makes one node a cluster, and the others join | It needs no protocol. But the cluster first runs with one copy, a restore must fit on one node and is then copied twice, and two calls at two nodes found two clusters |
| `init` runs a commit in two phases | Chosen. `membership/found.go` says why it works |

Only the last was built. Two phases block while the coordinator is away, which costs nothing here, as `init` needs every peer anyway.

## Decisions within it

- **Plant before the commit.** Planting after it would need no undoing. But a backup that does not open, or lacks its archive, would then leave a founded cluster that cannot start. So a founder must be able to uproot, and the promise on its disk is what marks the files as safe to delete. Data with neither a map nor a promise makes `init` refuse.
- **A promise ends only by the coordinator's word**, not by a timeout or a higher ballot. With peers lists that overlap, a node that changed its mind could be counted by two clusters.
- **The backup is uploaded**, so it need not be copied to each founder first. It lies in a file without a name on the coordinator's disk, which a crash cannot leave behind. That disk must hold it once more.
- **The erasures travel in the first map.** A file on each founder was the other design. It needs rules for a leader that lacks the file and for deleting it, where the map is replicated already and the one commit that drops them also lets the cluster serve. The price is a limit of 16 MiB.
- **`--no-erasures` must be typed.** The safe choice needs files that only the operator has, so there is no safe default.

## Telling clusters apart

An operator can still run `init` by mistake, so its harm is bounded too.

- A token names the cluster's origin, which a restore inherits. The cluster's own id would have been simpler, and would have refused every client after a restore. The refusal is 503, on which all released clients keep their reports.
- A backup names its cluster. Going by the origin was too loose here: a cluster restored from Monday's file would replace Tuesday's, which holds what it lacks.
- Nodes that are left over from a restore stop once a member's address answers for a later cluster of their origin. Refusing the restore while any old member answers was the first plan. It would have ended trial restores beside a running cluster, and does nothing about nodes that come back later. Having the new cluster stop the old one would let a trial stop production. So on other addresses, `init` only names the old members that answer.
- That alone still let a vouch through, as the vouch gave members only the status's second to answer, and a slow stranger passed for a dead member. It now waits until each answers or its connection fails, which takes about 3 s beside one that hangs. A restored cluster behind a partition still looks dead, and stops the old one only once they meet.

## A wrong guess

`DIR.peers` seemed to serve only founding. It also told a lone founder, on a disk from before it was joined, [whom to ask](bugs/old-founder.md) for a later map. Away from loopback the command line does that, and the refusal of the first joiner that makes sure of it has stayed.
Loopback was first left exempt, so that `up --nodes 1` could grow with no restart. That kept a loss: on its old disk such a founder acknowledged alone. Nothing on that disk can show that it is old, and waiting to be polled fails while the others are down.
So the refusal now holds on every address. It costs one restart, which the refusal spells out.

## Tests

`membership/found_test.go` has calls at once, a founding that breaks off, and power cuts at random moments. `test/cluster/init_test.go` has both of the cases above with real processes. The fault harness has `unmounted-all`, `unmounted-some` and `swapped-disks`.
Its `foreign-node` now founds the stranger out of the members' sight, because an empty node that they poll joins them.

## A test that hung

`internal/cluster/membership` once ran into the race step's limit of 40 minutes. Only the end of the goroutine dump was kept: two nodes were still dialling a third, and 750,000 goroutines had been started, which is what two nodes without a cluster start in that time.
So a node had been killed before `init`, and the kill had not returned. Some minutes of repeats on a loaded machine did not show it again. We suspected the peer server's `Close`, the log's writer and a stalled restore, and reading cleared the first two.
The cause that fits is in Pebble's `MemFS`: `Lock` takes a read lock and calls `Create`, which takes it again, and a `CrashClone` in between waits for good. `TestInitNeedsEveryPeerToAnswer` cuts a node's power just as it locks its directory.
`TestPowerCanBeCutWhileANodeLocksItsDirectory` deadlocked in five runs of five until the tests' disk kept the two apart.
