# A final summary or list changed

**Found by** two independent tests, of the record of answers and of expiry.

**How it showed.** For about a minute before they expired, a summary and `affected.csv` were still `final`, with another blame or other people. And a background tab's report on a minute, which came within the allowance, added to a summary that was final.

**Cause.** Once the other rooms' votes had expired, the search judged the room alone, and the status did not heed that. The status also closed 40 s after the span, though a toll reads reports that end up to 69 s after it.

**Fix.** Like a verdict, both pages are then refused as expired. They are final only once the watermark has passed all that they read.

**Test.** `TestASummaryAndAListAreRefusedOnceTheOtherRoomsHaveExpired` and `TestASummaryIsNotFinalWhileALongReportOnItCanStillBeInTime`.

**Two more.** An independent test of that fix found two older ways. A summary with no `from` lost its first minutes as they neared expiry, and now has `cut_from` and is `revised` (`TestAWholeEventsSummarySaysThatItsFirstMinutesAreExpiring`). And a relay's list lost the rows of a room that had only a sender on the relay, when late reports cleared it (`TestAListIsRevisedWithARoomThatHasOnlyASenderOnTheRelay`).

**Erased rooms, and cohorts.** If such a room was erased, or the incident was a cohort's, the rows still went and the list stayed `final`. Now the marks of an erased room among the votes that a list searches revise it. A revised room also revises a cohort's list if one of its senders has the tag (`TestAListIsRevisedByEachRoomThatItsFaultCouldReachThroughASender`). The votes name no cohort for those who only send, so the erasure of any room that had such a sender at the time revises a cohort's list, though its rows may be the same.

**Cost.** They turn final 29 s later.
