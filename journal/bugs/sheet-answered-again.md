# `ask` on its own output asked other tickets

**How it showed.** An experiment ran `ask` on a sheet that it had answered. Rows that had been asked back got final verdicts on another room or person, and the participant `@tom:example.org` was no longer found.

**Cause.** The output has an apostrophe before a formula's sign, also at the start of a line within a cell. It was read back as text, so `'-- ` began no signature, and a forward's divider was none.

**Fix.** Every cell is read without those apostrophes (`cell.Plain`), in any sheet, so a sheet and its answered copy give the same tickets. That also mends the exports of desks that guard formulas in the same way.

**Not chosen.** Taking them out only in an answered sheet. An apostrophe that the first sheet had already would then be lost in the second run alone.

**Test.** `TestAnAnsweredSheetAsksTheSameTicketsAgain`.

**Cost.** An id that really begins with an apostrophe and a formula's sign cannot be given in a sheet.
