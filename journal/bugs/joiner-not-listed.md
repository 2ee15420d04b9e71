# Somebody who joins as a relay's fault ends is counted, but not listed

**Found by** the last independent record of a cluster under faults.

**How it showed.** A call joined in the last second of a relay's fault. Its viewer's verdict named that relay, and the incident counted 14 viewers, but `affected.csv` had 12.

**Cause.** The list went by the windows' marks, and wanted half a second of them after trimming. The incident's count had no such least time.

**Fix.** The list now comes from [the verdicts' reader](../one-reader.md). What a session loses in its first or last two reports counts whenever a shared fault accounts for it, however little it is.

**Test.** `TestACallThatJoinsAsAFaultEndsIsAmongTheAffected`.
