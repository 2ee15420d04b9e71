# A hang that began while all nodes were down went unnoticed

**Found by** a review of the fix for [hung gateways](hung-gateways.md).

**How it showed.** Only in a unit test. After a restart of all nodes, an edge that had frozen meanwhile added nothing to the margin.

**Cause.** A node kept on its disk only the gateways that already hung, so nobody knew where else to knock.

**Fix.** It keeps the ports of all gateways, and after a start it knocks at those that do not signal. It forgets them once a node answers that has run since they were written. That node may have heard their goodbyes, and the address of an edge that was retired would else count as hung after every rolling restart.

**What failed.** At first any node that had started earlier would do. An independent test started a node with an empty disk first, and the others forgot the hung edge on its word.

**Tests.** `TestAHangThatBeginsWhileAllNodesAreDownIsNoticed` and `TestANodeThatSleptThroughAGoodbyeTakesItForNoHang` in `internal/cluster/wayin`.

**Cost.** A node writes a small file whenever a gateway comes or goes. An edge that is retired while all nodes are down counts as hung for ten minutes if its address then neither answers nor refuses. That adds 12 s to the wait for crashed clients.
