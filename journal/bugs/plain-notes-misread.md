# Plain notes were asked back or misread

**Found by** an independent test of what agents are told, and model-labelled tickets.

**How it showed.** "Back in at 20:20, eight minutes later" was 20:28. A range inside one minute was widened, 240p was a time, "black screen" needed one, and "could not join" named nobody. A definition list in HTML was one name, and a picture made a mail too long. A question on yesterday said that reports were awaited.

**Cause.** Each was a gap in one reader. The limit on a ticket counted its markup, and any open minute before the writing made a question provisional.

**Fix.** A length that only glosses a time is asked back. HTML's blocks are lines, and the limit counts the text, within 224 KiB of markup. A question on a person or an earlier day is provisional only while its own time is open.

**Test.** `TestPlainNotesAreAnswered`, `TestNoReportOfTheLastMinutesSettlesAQuestionOnAnEarlierDay` and `unused/complaints.jsonl`.

**Cost.** None.
