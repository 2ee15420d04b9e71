# A crashed session's last reports were exported past the retention

**How it showed.** An experiment let viewers without time exchanges crash in a room that stayed in use. Eight reports of each were still in the recording at four times the retention.

**Cause.** Reports that a missing neighbour could move wait in the lane's state, and only blocks expire.

**Fix.** An export leaves them out once they and their session's joining are past the retention. A ticket on that time was refused already.

**Test.** `TestReportsThatWaitForANeighbourAreNotExportedPastTheRetention`. **Cost.** None. Their bytes stay until the session goes, 26 hours later.
