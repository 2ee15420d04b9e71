# `ask` passed over a sheet's dates and zones

**How it showed.** Under a heading that `ask` did not know, "yesterday" counted from now. Dates that a spreadsheet had swapped, and dates filled up with `00:00:00`, moved tickets to other days.

**Cause.** A column was used if its heading was listed, and otherwise ignored. Any time that parsed was believed.

**Fix.** A column of dates or zones that is not used stops the run, with the flags that settle it. A heading that ends in UTC is read in UTC. Dotted dates beside month-first ones stop it too. A time of writing in the future, or at 00:00:00, costs its row the verdict.

A second search found more that was passed over: days with no year, zones in words, a zone in a title row or in the chosen heading, and an "Affected user" beside the requester. Each now counts or stops the run.

**Test.** `TestASheetsDatesAndZonesAreUsedOrAskedAbout`.

**Cost.** Some sheets need a `--column`. A ticket that was really written at 00:00:00 has to be asked by itself.
