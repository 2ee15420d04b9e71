# A refusal took a straggler's margin away

**Found by** an independent test of the fixes for hung and overloaded gateways.

**How it showed.** A straggler lost 10 s at a hung edge, got one 429 from an overloaded one, and delivered at a third a second later. Five reports were late. Without the refused try none was.

**Cause.** A session that is being heard gets no margin, and a gateway that named it as waiting counted as hearing it.

**Fix.** A session keeps its margin until it delivers. A refusal is dated just before the tick, [as a connection is](introduced-client-late.md). So is a repeated registration, which had the same fault: an app that comes back often asks for a new token first.

**A second way.** Another independent test had the straggler repeat its failed post of one report, and send the rest half a second later. That first report ended the margin for the others. What known hangs add is now taken from nobody, as that is time in which the service was out of reach.

**Tests.** `TestAStragglerKeepsItsMarginUntilItDelivers` and `TestAStragglerKeepsWhatHungGatewaysCostItWhileItDeliversItsBacklog` in `internal/cluster/shard`.

**Cost.** While gateways hang, a client that stays in touch and withholds a report holds its room as long as a silent one does. The entries of earlier releases are replayed as before, so that no watermark goes back in an upgrade.
