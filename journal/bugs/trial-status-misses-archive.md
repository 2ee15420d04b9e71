# A trial that could not read its archive was called well

An independent test of the operator's tools rehearsed a thin backup on nodes whose archive was not mounted. Every ticket got 503, while `status` exited with 0. That breaks P85.

**Cause.** Only the archiver's rounds note what the archive lacks, and a trial ran none, as it must not write.

**Fix.** A trial runs read-only rounds, which do only the survey. The first comes within 2 s.

**Test.** `TestAReadOnlyRoundTellsWhatTheArchiveLacksAndChangesNothing`.

**Cost.** Each copy of a trial lists its folder once an hour at the default `--keep-local`, and every 2 s while that fails.
