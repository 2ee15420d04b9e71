# The upgrade's tests began to fail at a certain hour

**Found by** the tests themselves.

**How it showed.** Every test that converts a stored cluster failed with "the session's token has expired", on commits that had passed an hour before.

**Cause.** Each fixture holds a token that its release issued, with the usual life of a day.

**Fix.** The test gives that token a new expiry, by the documented format. It first shows that its own signature of the stored bytes is the release's.

**Test.** `TestAClusterOfEveryReleaseIsConverted`.

**Cost.** None.

**What failed, or is left.** Writing the fixtures again with a longer life would only move the hour by a year.

## A test failed when a minute turned

`TestErasuresAreRepeatedAfterARestore` opened one room twice, each time at the start of the minute ten minutes ago. If a minute began in between, the second registration was rightly refused for its other `joined_at`. That failed two runs on crowded cores. It now gives the first time again.

To look for more of the kind, the tests were built with an overlay that shifts `time.Now`. Those that write a time into a ticket ran with rooms that opened on the hour, on the half hour and a minute before the hour.
The tests of processes and of nodes ran across midnight, and ten other packages with real clocks also on a day of 2028. None failed.
