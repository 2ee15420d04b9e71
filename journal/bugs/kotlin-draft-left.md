# An app that was killed during a write left a token on the disk

**How it showed.** On a busy machine, the test that kills a Kotlin app in the background waited in vain for its files to go. It kills the app as the fourth report arrives, which is just when that report is being stored.

**Cause.** The client writes `unsent.draft` and then renames it. A kill in between left the draft, with the session's token and reports. Only the next write replaced it, so it could outlive the hour for which reports are kept. The file of the write before was whole, and was delivered.

**Fix.** Whenever a session looks for stored reports, it removes the draft. All writes run on the same thread, so none is under way then.

**Test.** `TestReportsOutliveAnAppThatIsKilledInTheBackground` now always plants a draft.
