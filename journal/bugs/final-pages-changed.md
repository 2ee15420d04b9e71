# A final summary or list changed

**Found by** two independent tests, of the record of answers and of expiry.

**How it showed.** For about a minute before they expired, a summary and `affected.csv` were still `final`, with another blame or other people. And a background tab's report on a minute, which came within the allowance, added to a summary that was final.

**Cause.** Once the other rooms' votes had expired, the search judged the room alone, and the status did not heed that. The status also closed 40 s after the span, though a toll reads reports that end up to 69 s after it.

**Fix.** Like a verdict, both pages are then refused as expired. They are final only once the watermark has passed all that they read.

**Test.** `TestASummaryAndAListAreRefusedOnceTheOtherRoomsHaveExpired` and `TestASummaryIsNotFinalWhileALongReportOnItCanStillBeInTime`.

**Cost.** They turn final 29 s later.
