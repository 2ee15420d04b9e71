# A fault of over an hour was said to have ended

**How it showed.** A relay lost packets for 133 minutes. Its incident ended after 64, the webhook was told so, and no other opened.

**Cause.** A case followed its fault for at most 128 slices, and every later slice took it for an earlier one's.

**Fix.** An incident may last 256 slices, and every 128th is a line. A fault that has been blamed for 128 slices before a line, and beyond it, ends there and opens anew. Both sides tell that from the same parts.
A relay's votes are now also read backwards, where a case walks further back than its baseline.

**Tests.** `TestAFaultThatOutlastsTheLongestIncidentGoesOnAsAnother`, `TestAFaultThatIsRenewedHasTheIncidentsOfDiagnose`.

**Left.** A room's fault whose later slices blame nobody, for want of a baseline, is cut off after 128 minutes. Tickets on those slices blame nobody either.

**Cost.** A slice at a line that continues a fault judges up to 128 earlier ones. The longest incident takes twice as long to judge.
