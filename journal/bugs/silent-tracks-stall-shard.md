# One viewer's silent tracks stalled a shard for 70 s

**Found by** an independent test of the write path.

**How it showed.** In a room of 250 sessions with many muted tracks, 1,000 reports of 256 silent tracks stopped all three copies of the shard.

**Cause.** For each silent track, `Apply` went through every session and each of its sent tracks, and through the report's own tracks again.

**Fix.** The sender is looked up in the roster once for each report, a long layout's muted tracks are a set, and a report's tracks are read once. The outcome is exactly as before, as copies of two releases apply one log, and a note of trouble that only one of them made would part their serial numbers for good.

**Test.** `TestTheWorkOfAReportDoesNotGrowWithItsRoom`. On the old code its 97 reports took 264 ms of CPU among 2 sessions, and 8 s among 250.

**What is left.** One participant with 250 live sessions can still cost a report 65,000 look-ups.
