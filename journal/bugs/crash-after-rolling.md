# A crash after a rolling restart waited for a vouch

One node had been dead for minutes. The other two were restarted in turn, and a crash within the next minute stopped their shards.

**Cause.** Each process counted the dead node's silence from its own start, and the second restart dropped the first node's anchor.

**Fix.** A process that inherits an anchor, or is vouched for, takes the absent voter as long silent until it hears it. So it anchors itself again at once.

**Tests.** `TestACrashNeedsNoOperatorAfterARollingRestartWithAPeerLongDead`.

**Cost.** None.
