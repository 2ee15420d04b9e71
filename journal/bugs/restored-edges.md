# After a restore, the allowance ran while no edge could serve

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment restored a cluster whose clients use an edge, and restarted the edge a minute after the nodes. Live rooms' verdicts had turned `final` without the clients' backlog, and then became `revised`. After a restart on the old disks they wait.

**Cause.** The number of edges to expect was only in the nodes' directories. And an old edge, which refuses everything, told the new nodes that it was well unless a client had just tried it.

**Fix.** A backup has the number, and the founders of the restored cluster expect as many. They also wait to hear from the gateways, as after a restart. An edge of the replaced cluster says that it turns clients away.

**Test.** `TestARestoredClusterWaitsForItsEdges` in `test/cluster`.

**Cost.** A backup that is restored without its edges, as for a trial, gives up on silent sessions only after 10 minutes of reports at the nodes, or a day without any. Rooms whose sessions have all ended are not held up.
