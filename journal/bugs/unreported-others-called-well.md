# Others who had not reported were said to have shared no trouble

**Found by** an independent test of what agents are told.

**How it showed.** "No trouble was shared by the 5 others" was said of 60 s of which they had reported one.

**Cause.** Only a gap with no report at all was worded as unknown.

**Fix.** A second counts as known if too few are missing to have shared a trouble. Unless nearly all seconds are, the sentence says how many.

**Test.** `TestAVerdictAnswersTheComplaintFirst`.

**Cost.** None.
