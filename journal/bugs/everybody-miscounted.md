# `everybody` was wrong, or stayed an estimate

**Found by** three independent tests on rooms of about 68,000.

**How it showed.**

| the fault | `everybody` |
| --- | --- |
| a relay hit 13,000 over 45 s, while people came and went | 10,000 for one victim, and 11,000 for another |
| a relay failed 10,000 in turn | 2,400 or 2,800 |
| a relay failed 119, and other rooms convicted it | an estimate for good |
| the host's provider failed, and was the viewer's too | an estimate for good |
| any, in a span that went on | an estimate until the span had closed |

**Cause.** It was the count of one shared episode in one slice, or of whichever incident the verdict named, and was sought only for a closed span. Its work took no loan of memory, and was tried again every 25 s whatever it had cost.

**Fix.** It is [the room's part of the fault's list](../quick-equals-exact.md#everybodys-count), once the watermark has passed the fault. It borrows from the tickets' memory. After an attempt in vain it waits from 2 to 32 s, and at least twice as long as that took.

**Tests.** `TestOneFaultHasOneCountOverItsWholeLength`, `TestEverybodyIsCountedThoughTheTicketsSpanGoesOn` and `TestACountThatFailsBacksOffAndBorrowsItsTicketsMemory`.

**Cost.** Each process that hears the room's tickets reads everybody once for a fault, [as `affected.csv` does](../exact-lists.md), and again every ten minutes while it is asked. A sender's count used to come from its incident for nothing.

An independent test of this fix found that `compared` also had those who joined in the seconds after the fault, which a list reads too. It now has only those who watched during it, or were hit (`TestEverybodyLeavesOutThoseWhoJoinJustAfterTheFault`).
