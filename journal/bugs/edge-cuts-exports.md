# An edge with its own keys cut off every export

**Found by** an independent test that gave an edge the file which the manual tells operators to give it.

**How it showed.** A recording came with status 200 and ended early, at an edge only.

**Cause.** Nodes serve an edge only a list of calls. An export asks the room's home as it goes whether the room has been erased, and that call was not on the list.
No test saw it: the fault harness, the console's rig and several tests of the node gave their edges the nodes' secret, and the tests that did give the right one asked for no export.

**Fix.** The call is on the list, and those rigs give their edges an edge's secret. The tests of the node that erase through a remote router keep the nodes' secret, as they stand for a node.

**Test.** `TestAnEdgeServesEveryRouteButTheOperators` takes its routes from the API's description, so a new route is tried at an edge without anybody thinking of it. It failed on `recording` alone.

**What else I considered.** A new call that answers only "erased or not" would give a hostile edge less. But edges of 4.0.0 make the old call during a rolling upgrade, and it tells them no name.
