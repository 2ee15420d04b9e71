# A loss late in a long report was "no episode"

**How it showed.** An experiment's viewer kept a dialog open for 80 s in Chromium, and the host's uplink failed near its end. The ticket on that time was a final "no episode".

**Cause.** A lone report's loss is placed in the middle of its interval, which missed the span. The span then counted as reported, and healthy.

**Fix.** A long report that books a loss and lies partly in the span makes the verdict `inconclusive`.

**Test.** The case `fault-late-in-a-long-report`.

**Cost.** So is a ticket on a healthy part of such a report.
