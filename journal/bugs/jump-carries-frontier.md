# A clock's jump ahead carried the frontier past reports that were owed

**How it showed.** It was suspected from the code, and a test confirmed it. A straggler's batch ended just after its clock had stepped a minute ahead, with no exchange yet. The watermark went a minute on, so the rest of its reports would be late.

**Cause.** A jump of over 6 s is placed as a sleep. The first report after it could move the frontier only 2 s further, but the second was bounded by the first one's place.

**Fix.** From cluster version 3, such reports account only for their `dur`s from the last exchange. The next exchange tells a sleep from a step. After a minute without one, the client's own clock counts, as it does for placing.

**A second try.** An experiment then showed the same where no exchange lay just before the jump. A session that has made none is now bounded by its clock from before the jump. A run that follows a hole is bounded by the run before, with a second for each missing report.

**A third.** An experiment showed the same for a clock that is fast from the start, as `joined_at` bounded only the first report. From cluster version 4 it bounds the first minute's, until an exchange places them.

**A fourth.** An experiment showed that a dropped seq 0 undid that, and so did any dropped seq in that minute. The bound now goes across them, and those before the first saved report count at its pace.

**Tests.** `TestDroppedSeqsLetNoFastClockMoveTheWatermarkPastItsReports`, `TestAFastClockWithNoExchangeYetMovesNoWatermarkPastItsReports`, `TestAJumpAheadMovesNoWatermarkUntilAnExchangeConfirmsIt` and `TestAJumpAheadWithNoExchangeJustBeforeItMovesNoWatermark` in `internal/lane`.

**Cost.** A device that wakes holds its room until its first exchange, which both clients make at once.
