# A relay's incident counted more viewers than there were

**Found by** an independent check of incidents against the planted faults.

**How it showed.** A relay failed 50 calls of two, whose timers fired up to 100 ms late. Its incident said "108 of 108 viewers".

**Cause.** Votes count reports by the second, and an uneven timer sometimes puts two of a session's into one. Each room gave its largest second, so every such double added up.

**Fix.** An incident takes each room's median second. The rules still weigh a room by its worst, so no verdict changes.

**Test.** `TestARelaysIncidentCountsPeopleWhoseTimersAreUneven`.

**Cost.** Somebody who was hit for under half of their room's trouble may not be counted. `affected.csv` has them.

**What failed, or is left.** Clients that report twice a second are still counted twice, as the stored votes of two of them are those of four who report once. The project's own clients report once a second. `TestARelaysIncidentCountsPeopleWhoReportTwiceASecond` is expected to fail.
