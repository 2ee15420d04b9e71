# Restarted nodes forgot hung gateways, and a cut-off node imagined them

**Found by** a reading of the [margin for hung gateways](hung-gateways.md). Both were then shown on real processes.

**How it showed.** Two edges hung, and the nodes were restarted one by one. A straggler that then tried both had four late reports. And after one node of three had been cut off for 20 s, beside four edges, a silent session held its room for 90 s in place of 25.

**Cause.** The nodes passed on how many gateways hang, and not which. A new node did not know where to knock. One that was cut off found every port dead, and the others believed its count when it came back.

**Fix.** A node counts only what its own knocks find. From the other nodes, and from a file for when all restart together, it learns merely where to knock. The shard remembers a count that has fallen, so a new leader need not. Nothing is late in the first scene now. In the second the room is held for 32 s, as the cut-off node's own port did hang.

**Tests.** `TestRestartsMakeNoNodeForgetWhichGatewaysHang` and `TestANodeThatWasCutOffConvincesNoOtherThatTheGatewaysHang` in `internal/cluster/wayin`, and `TestTheMarginOutlastsTheHangsForAClientThatIsStillOnItsWay` in `internal/cluster/shard`.

**Cost.** A node writes one small file whenever the set of hung gateways changes.

**What is left.** Nobody knocks at a gateway that begins to hang while all the nodes are down.
