# Somebody who joins as a relay's fault ends is counted, but not listed

**Found by** the last independent record of a cluster under faults.

**How it showed.** A call joined in the last second of a relay's fault. Its viewer's verdict named that relay, and the incident counted 14 viewers, but `affected.csv` had 12.

**Cause.** It was not traced. The list goes by the time lost, which seems to leave out a session's first seconds, and the incident's count does not.

**Fix.** There is none, and none was tried.

**Test.** `TestACallThatJoinsAsAFaultEndsIsAmongTheAffected` is expected to fail.
