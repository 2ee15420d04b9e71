# A timeline had nobody watching where the verdict had six hit

**How it showed.** A past room was registered without `joined_at`, so its sessions joined long after their reports. Its timeline showed 0 watching, and did not say that it was an estimate.

**Cause.** A headcount read only the sessions whose stays overlapped its span.

**Fix.** For a headcount, a stay begins with the earliest report if that comes first. A room whose reports all come before its joins opens on those reports.

**Tests.** `TestATimelineCountsTheReportsThatAVerdictDoes`.

**Cost.** A headcount reads each session's ledger. A node of an earlier release does not know the question, and answers as before. The count of those present still goes by `joined_at`.
