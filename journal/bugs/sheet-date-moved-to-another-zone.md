# A sheet's bare date was moved into the customer's zone, and the name Na was dropped

**Found by** an independent test of the connectors.

**How it showed.** With dates in UTC and a customer in Los Angeles, "today" got the next day's verdict. Na Li got Wei Li's.

**Cause.** The date was rebuilt in the row's zone. "Na" passed for "n/a".

**Fix.** The date stays in the sheet's zone, and a day that counts from it is refused if the row's clocks differ. Na is kept.

**Test.** `TestABareDateInAnotherZoneSettlesNoDayThatCountsFromIt` and `TestANameThatLooksLikeAnEmptyCellIsKept`.

**Cost.** Such rows need a time of day. A real time of 00:00 is still taken for a bare date.
