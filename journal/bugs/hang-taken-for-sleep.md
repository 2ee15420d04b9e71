# The browser client took a hang for a sleep

**How it showed.** A page hung for 12 s while packets went on arriving. The verdict found no episode.

| cause | fix |
| --- | --- |
| Any visible interval of over 10 s counted as a sleep. Its counters were dropped, and the rules excuse a freeze that began in a sleep | An interval of up to 90 s is kept if packets flowed in it at half their recent median rate or more, or [something else shows the call going on](outage-in-a-hang.md), which a sleeping device cannot show. The peak was tried first, and one burst then hid a hang |
| An interval ended before `getStats()` was called. A hang during the call put its counts into the second before, or let the timeout win. The long interval then had no packets, and was a sleep | A late answer is read again, up to three times, and the interval ends at the reading that is kept. The stats' own timestamps were not used, as browsers take them from different clocks |
| A renderer that had been stopped for 10 s answered before it took in the packets that waited. 435 of them fell in the next report | After a stall of over a second, the reading waits a second |
| With no answer from `getStats()`, or on closing a hung page, the report listed no tracks. The rules read that as time away, and gave "no episode" | The tracks are listed with no counts, which gives `no-counters` |

**Tests.** "a page that hangs while packets arrive" and "a short sleep" in `web/client/test/session.test.ts`, and all of `hang.test.ts`.

**Cost.** One more `getStats()` after a late one, and a stall's report comes a second later. A hang in which the network stack stops too gives the same counters as a sleep, and is still taken for one.
So is a hang of over 10 s that ends with the page's closing, as no counters can be read then.
