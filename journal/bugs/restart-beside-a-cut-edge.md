# An edge that restarted took the place of one that was cut off

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment cut one of two edges off. The other was stopped with the nodes, or stayed down for over 2 minutes. Once it was back the allowance ran, and the first one's reports overturned finals.

**Cause.** The goodbye lowered the count to one, and the return filled that. A clean stop kept the earlier count only if none was left, and a goodbye's place was forgotten after 2 minutes.

**Fix.** A clean stop keeps the earlier count if every edge that was heard has just left. A goodbye keeps its place for as long as an edge is missing.

**Not chosen.** To let no edge of a new name replace a silent one. It cannot be told from the successor of one that died, and each such death would then pause the allowance for 10 minutes, not 2. By then the silent one has sent its clients elsewhere. Those that have no other way in are late: `TestAnEdgeOfANewNameReplacesNoneThatIsCutOff`, expected to fail.

**Tests.** `TestACleanStopRemembersOnlyTheEdgesThatItStopped` and `TestAnEdgesSlowRestartReplacesNoneThatIsCutOff` in `internal/ingest/presence`.

**Cost.** None seen.
