# One address's `Retry-After` kept a client from all the others

**Found by** an independent test of the clients.

**How it showed.** One of two sites answered 503 with `Retry-After: 3600`. A Go client that began there slept for five minutes, 495 reports were late, and a final was revised.

**Cause.** All three clients took the wait for their own, and not for that address's.

**Fix.** The address is left out for as long as it has asked. The client as a whole waits up to 5 s of that, since the other servers may be as overloaded.

**Tests.** `TestALongWaitKeepsAClientOnlyFromTheServerThatAskedForIt`, `TestASiteThatAsksForAnHoursWaitKeepsTheClientFromNoOther` and the browser client's `delivery.test.ts`. The Kotlin client has the same change, and no test of it.

**Cost.** The browser client passed its budget of 14,000 gzipped bytes by 62, and now has 14 KiB.
