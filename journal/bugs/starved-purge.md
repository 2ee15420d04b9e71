# Readers kept a purge, and so every commit, waiting

**How it showed.** With eight readers that each took a few milliseconds, a commit waited for over 15 s.

**Cause.** A purge ends by reopening the catalog. It waited under the write lock for a moment with no reader, and let new readers in meanwhile.

**Fix.** New scans are held back while those under way end. Single reads pass, as a scan's visit makes them. If the scans outlast 20 ms, the purge lets go of the write lock, waits for them, and tries again with twice the patience, up to a second.

**Not chosen.** A writer's lock that bars all new readers: a visit that reads again would deadlock, and one long sweep would stop every ticket.

**Tests.** `TestReadersThatOverlapDoNotStopCommits`, `TestALongScanHoldsUpOnlyThePurge`.

**Cost.** At the end of a purge, a scan can wait for as long as others take, and at most a second at a time.
