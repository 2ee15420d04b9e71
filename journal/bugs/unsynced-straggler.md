# A straggler with a slow clock and no exchange yet is late

**Found by** an independent test of the clients. It is fixed in our three clients, and open for others.

**How it shows.** A listener whose clock is five minutes slow cannot reach the service for her first 40 s. Of her 55 reports, 44 are late within the allowance, and another person's final verdict becomes `revised`.

**Cause.** A report without exchanges is placed by one at most 8 s after it, and otherwise by the device's clock. The clients fixed a report's exchanges when they made it.

**Fix.** A client asks for the time with its Hello, or by an empty post before a backlog. If the answer shows its clock to be over 3 s off, it adds the exchange to the reports that it made on that clock and has never sent. None of the listener's reports is now late, and her verdict is right.

**What failed.** I had the server look 60 s ahead for an exchange. That passes the scene above, but no outage of over a minute. Every report without exchanges would stay movable for 60 s, though only the last 10 s behind a watermark are safe to change. And `diagnose` would place stored reports otherwise than the cluster did.

**Tests.** `TestReportsThatWereMadeOfflineGetTheFirstExchangeOfTheirClock` in `client`, `web/client/test/dating.test.ts`, and `onlyUnsentReportsOfTheSameClockGetItsFirstExchange` in Kotlin. `TestAStragglerWithASlowClockIsLateOnlyUntilItsFirstExchange` has what is left: it sends the reports bare, as another client may, and [the server cannot tell them from late ones](../right-before-quick.md#a-slow-clocks-bare-backlog). Ours also do if the clock stepped again before they got through, or if a hidden page has already tried to post them.

**Cost.** The browser client grew by 261 bytes gzipped, so the bound on its size went from 13,500 to 14,000.
