# After a full disk, `erase again` made no erasure, or missed one

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An experiment filled the audit logs' disk. An erasure that was made meanwhile got 200 and had no entry, so a restore brought its room back for good.
After one that was made once there was room again, `erase again` stopped before its first erasure.

**Cause.** A failed write counted as a finished one. It also left half a line, to which the next entry was added, and one unreadable line ended the command.

**Fix.** An erasure is audited before it is answered, and gets 503 if the entry is given up. The log ends a torn line before its next entry, and starts a new file if its own was moved away.
`erase again` parts the entries that share a line, as older logs have them. It makes every erasure that it can read before it fails for the rest.

**Tests.** `TestAnErasureFailsWhoseAuditEntryIsLost`, `TestAFullDiskSpoilsNoLaterEntryAndLosesNoErasureInSilence`, `TestALogThatWasMovedAwayIsStartedAgain`, `TestEraseAgainReadsPastWhatAFullDiskHasTorn`.

**Not chosen.** Keeping the entry in memory until there is room: the restore that needs it follows a crash.

**Cost.** A process whose audit log is broken still erases, but no erasure succeeds there.
