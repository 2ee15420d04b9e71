# A relay's incident counted more viewers than there were

**Found by** an independent check of incidents against the planted faults.

**How it showed.** A relay failed 50 calls of two, whose timers fired up to 100 ms late. Its incident said "108 of 108 viewers".

**Cause.** Votes count reports by the second, and an uneven timer sometimes puts two of a session's into one. Each room gave its largest second, so every such double added up.

**Fix.** An incident takes each room's largest count that held for three seconds, or its median if that is more. The rules still weigh a room by its worst, so no verdict changes.

**Tests.** `TestARelaysIncidentCountsPeopleWhoseTimersAreUneven` and `TestARelaysIncidentCountsThoseWhoGaveUp`.

**Cost.** Somebody who was hit for under three seconds may not be counted. `affected.csv` has them.

**What failed, or is left.** I first took the median alone. An independent test showed that it counted 90 of 200 when most gave up and left. Clients that report twice a second are still counted twice, as the stored votes of two of them are those of four who report once. The project's own clients report once a second. `TestARelaysIncidentCountsPeopleWhoReportTwiceASecond` is expected to fail.
