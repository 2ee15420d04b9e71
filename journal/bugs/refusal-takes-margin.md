# A refusal took a straggler's margin away

**Found by** an independent test of the fixes for hung and overloaded gateways.

**How it showed.** A straggler lost 10 s at a hung edge, got one 429 from an overloaded one, and delivered at a third a second later. Five reports were late. Without the refused try none was.

**Cause.** A session that is being heard gets no margin, and a gateway that named it as waiting counted as hearing it.

**Fix.** Only reports end the margin. A refusal is dated just before the tick, [as a connection is](introduced-client-late.md). So is a repeated registration, which had the same fault: an app that comes back often asks for a new token first.

**Test.** `TestAStragglerKeepsItsMarginUntilItDelivers` in `internal/cluster/shard`.

**Cost.** None. The entries of earlier releases are replayed as before, so that no watermark goes back in an upgrade.
