# A final was refused while its ticket still had time

**Found by** four tests of nodes under the race detector.

**How it showed.** On a busy machine, verdicts failed with "no copy of shard 0 answered in time".

**Cause.** [A final had come to wait for its incident](verdict-lacks-incident.md), but the look-up that tickets share gave up after one second, however long they could wait.

**Fix.** It lasts for 10 s, like a shared search, and each ticket's own deadline ends its wait. A verdict on an open room still waits for only a second.

**Test.** `TestVerdictsDependOnTheReportsAlone` showed it, but only on a busy machine. `TestALookUpOfIncidentsOutlastsAStallWhileItsTicketHasTime` forces it with a link that stalls for 1.3 s, and `TestAFinalWaitsForItsIncidentAsLongAsItsTicketCan` checks the ticket's own wait.

**Cost.** None was measured.

**What failed, or is left.** I took the first two failures for the machine's load, and had one test repeat its tickets. That is undone.
