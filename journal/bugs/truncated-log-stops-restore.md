# A restore refused audit logs that had been truncated under their writer

**Found by** an independent test of erasure.

**How it showed.** Logs on standard output were rotated by copying and truncating. `init --restore` then said that their first line was too long.

**Cause.** A process that does not append goes on at its old offset, so the file begins with zeros.

**Fix.** The reader skips them.

**Test.** `TestALogThatWasTruncatedUnderItsWriterIsRead`.

**Cost.** None.
