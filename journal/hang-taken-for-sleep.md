# The browser client took a hang for a sleep

**How it showed.** A page hung for 12 s while packets went on arriving. The verdict found no episode.

**Cause.** Any visible interval of over 10 s counted as a sleep. Its counters were dropped, and the rules excuse a freeze that began in a sleep.

**Fix.** An interval of up to 90 s is kept if packets flowed in it at half their recent median rate or more, which a sleeping device cannot show. The peak was tried first, and one burst then hid a hang.

**Tests.** "a page that hangs while packets arrive" and "a short sleep" in `web/client/test/session.test.ts`.

**Cost.** None. A hang in which the network stack stops too gives the same counters as a sleep, and is still taken for one. So may one that begins during `getStats()`.
