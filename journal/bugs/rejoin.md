# A rejoin at once left the frozen session's reports in storage

**How it showed.** Offline, `close()` and a new `Session` at once: 0 of 31 stored reports were delivered.

**Cause.** A session looked for stored reports only as it began, and the closing one stored them 5 s later.

**Fix.** A session that ends hands its entries, and those that it was delivering, to the page's live sessions.

**Test.** `web/client/test/rejoin.test.ts`.

**Cost.** None.
