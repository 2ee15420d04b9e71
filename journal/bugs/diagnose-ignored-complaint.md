# `diagnose` ignored an exact ticket's `complaint`

**Found by** a review of this round's fixes.

**How it showed.** An exact ticket with `"complaint": "echo"` was answered as one on a freeze, unlike in the cluster.

**Cause.** A ticket file's line had no such field.

**Fix.** It has, and is checked as the API's parameter is.

**Test.** `TestDiagnoseAnswersAnExactTicketsComplaint`.

**Cost.** None.
