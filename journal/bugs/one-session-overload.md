# One token's posts passed for an overload

**How it showed.** One session's gzipped or stalled posts filled the process's budget for bodies. Large registrations got 429, and each refusal paused the lateness allowance, so other rooms stayed provisional.

**The cause.** A session could have 64 bodies of 32 MiB open, against 256 MiB for everyone.

**The fix.** A session's large bodies share 32 MiB, and have a rate, which also bounds the time spent inflating them. Beyond either it gets `rate_limited`, which pauses nothing. Registrations have a budget of their own.

**Tests.** `TestOneSessionsLargePostsDoNotPauseTheAllowance`, `TestOneSessionsStalledPostsDoNotRefuseEveryLargeBody`, and those on a session's bodies in `httpapi/bounds_test.go`.

**Cost.** Bodies may take 512 MiB in all. Five sessions that act together can still fill the half of the posts' budget that is for backlogs, and that counts as an overload.

No rule on bodies can tell those five from five honest clients with backlogs on slow links: until a body has ended, both are the same bytes at the same pace.
An honest client that is refused must pause the allowance, so they do too. That delays final verdicts, and makes none wrong.
