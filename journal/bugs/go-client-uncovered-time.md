# The Go client let waking time pass for a sleep

**How it showed.** An experiment's app made no report for 95 s, or had ten reports refused as invalid, during the host's outage. It got a final "No episode" with full coverage.

**Cause.** The next report had the next `seq` and a `dur` of one second. The rules read the time between as a sleep, which excuses a freeze.

**Fix.** The client reads its clocks each second, also while it has no connection. An interval of over 90 s with more than 10 s awake is given up as one dropped report, and the counts that reach back over it are left out.
So is the time of refused reports, unless a correction follows within 100 ms.

**Missed at first.** An app's own `Dur` can leave time out too. We had spared that for apps that catch up after a stall, until an independent test of the clients got a final "No episode" for a stall of 16 s. Such an app's reports all end at the same moment, so they cover the stall no better. Over 3 s that a `Dur` leaves out are now given up.

**Test.** `TestWakingTimeThatNoReportCoversIsGivenUp`.

**Cost.** One more goroutine, which wakes once a second. A process that is stopped for over 90 s still looks like a sleep.
