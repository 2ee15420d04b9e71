# diagnose refused the cluster's own export

**How it showed.** Another room's report was placed, by valid exchanges, past the last valid time. The export with `evidence=relays` had its vote, and could not be read.

**Cause.** An evidence line's `from` was checked as a time that a client sends. It is a corrected time: one such time plus the difference of two.

**Fix.** The reader takes every time that a placement can have. So exports that were made earlier open too.

**Test.** `TestAnExportWithEvidenceFromTheEndOfTimeCanBeRead` in `internal/query`. It costs nothing.
