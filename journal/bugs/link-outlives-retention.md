# A customer's link named an end that it did not reach

**How it showed.** An experiment's link got 404 when the retention had passed, long before its `expires_at`.

**Cause.** The view is a note, which expires with the retention. The end was worked out from `life` alone.

**Fix.** `life` is cut to the retention.

**Test.** `TestALinkPromisesNoMoreThanTheRetention`.

**Cost.** None.
