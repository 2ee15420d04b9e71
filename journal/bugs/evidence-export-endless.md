# An export with evidence did not end

**How it showed.** After one post of 1,000 reports, each with a relay and a time of its own, the room's export with `evidence=relays` ran for over a minute.

**Cause.** It asked about every relay that the room named in every period that it used: two million questions.

**Fix.** A relay is asked about only in the room's periods that one verdict can span together with a report that names it. Beyond the 1,024 relays that are named most, only around those reports. So the work grows with the export's own size. That post's export now takes 4 s.

**Test.** `TestAnExportWithEvidenceAsksAFewQuestionsForEachReport` in `internal/query` counts the questions.

**Cost.** In a room that names over 1,024 relays, a verdict on a long episode that asks about one of the rarest may read more than the export has.
