# A complaint that was lost or misread got an all-clear

**Found by** an independent test of what agents are told.

**How it showed.** "Stuck in the waiting room" was a freeze. An answer with only the time lost the complaint that it quoted, and so did choosing a time in the console. "The teacher couldn't hear a word I said" had the teacher's microphone looked at.

**Cause.** Phrases counted wherever they stood, older mails were not read, and a choice had no complaint. The reply named its time only on a mail's first answer.

**Fix.** A word such as "stuck" is a freeze only if it is said of the picture or the call and leads nowhere else. Who did not hear whom decides between `no-sound` and `not-heard`. A thread's first mail and each choice keep the complaint. Every reply with no episode names its time, and an all-clear says what was sought.

**Test.** `TestOnlyAFreezeGetsAnAllClear`, `TestAnAnswerWithOnlyTheTimeKeepsTheComplaintThatItQuotes`, `TestTheChoicesOfAQuestionBackKeepTheComplaint`, `TestEveryAllClearSaysWhatWasLookedAt`, and `unused/complaints.jsonl`.

**Cost.** About 20 of 5,575 labelled tickets on a freeze now also have the complaint `other`. An exact question names its time in UTC.
