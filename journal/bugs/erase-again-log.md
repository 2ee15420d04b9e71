# `erase again` passed over erasures in the process's log

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An audit entry that its file refused goes to the process's log. `erase again` was given that log, found no erasure, and succeeded.

**Cause.** The entry is quoted there, and only plain ones were looked for.

**Fix.** It unquotes, as often as a collector of logs has quoted. A line that is about an erasure and cannot be read is an error with its position.

**Test.** `TestEraseAgainFindsAnEntryThatWentToTheProcessLog`, `TestEraseAgainReadsAnEntryHoweverItIsWrapped`.

**Cost.** None.
