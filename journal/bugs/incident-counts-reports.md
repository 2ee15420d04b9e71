# A relay's incident counted more viewers than there were

**Found by** an independent check of incidents against the planted faults.

**How it showed.** A relay failed 50 calls of two, whose timers fired up to 100 ms late. Its incident said "108 of 108 viewers".

**Cause.** Votes count reports by the second, and an uneven timer sometimes puts two of a session's into one. Each room gave its largest second, so every such double added up.

**Fix.** An incident takes each room's largest count that held for three seconds, or its median if that is more. The rules still weigh a room by its worst, so no verdict changes.

**Tests.** `TestARelaysIncidentCountsPeopleWhoseTimersAreUneven` and `TestARelaysIncidentCountsThoseWhoGaveUp`.

**Cost.** Somebody who was hit for under three seconds may not be counted. `affected.csv` has them.

**What failed, or is left.** I first took the median alone. An independent test showed that it counted 90 of 200 when most gave up and left.

**Sessions, not reports.** That left a client which reports twice a second counted twice, and one which reports every 3 s counted in a third of the seconds. The stored counts cannot be corrected afterwards, so the vote itself changed.
A report now votes in each second whose middle lies in its interval. A session's intervals adjoin, so it has one vote a second, and a report of one second votes where it did.

- To remember each session's last second would make votes depend on the order of its reports. To weigh a vote by its length would need a new stored format.
- Copies of release 4.0.0 apply the same log, so a shard changes over at the entry that gives it cluster version 7. Earlier votes stay as they are. `TestVotesCountSessionsFromClusterVersion7` shows both sides, and a restart.
- Counting a healthy report took 18.6 ns of CPU in place of 14.8, as the best of seven runs of ten million on a busy machine.
- Of a client that reports twice a second, only every second report votes. In 492 simulated faults that were due an incident, one lost it: it had three viewers, and had been found only with the doubled counts.
- A report with no vote can still leave a cohort's mark. If it comes late and alone, a search of cohorts that is already cached does not see it.

The tests are `TestARelaysIncidentCountsPeopleWhoReportTwiceASecond` and `TestARelaysIncidentCountsPeopleWhoReportEveryFewSeconds`.
