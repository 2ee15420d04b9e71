# `ask` passed over dates that it could not read, a surname, and a row's later lines

**How it showed.** An experiment's sheets got final verdicts on the wrong day or person: with `04-01-27 09:00` under "Creation date", with Anna under "Name" and Smith under "Surname",
and with a subject `27" screen` beside a text whose second line corrected its time.

**Cause.** A column stopped the run only if its cells were dates in a known form. One column gave the writer's name. After a bare quotation mark, only the row's first line was read.

**Fix.** Under a heading that speaks of a time, any cells that could be one stop the run, and more forms do so under any heading. Columns of first names and surnames are joined to the name,
and others like them stop the run. A bare quotation mark stands for itself, and the rest of its row is read as strictly as any other.

**Not chosen.** Lazy quoting for the whole row. A cell that is never closed would swallow the rows below it.

**Test.** `TestASheetsDatesAndZonesAreUsedOrAskedAbout`, `TestARowIsAskedWithAllItsNamesAndLines`.

**Cost.** More sheets need a `--column`. A row with 200 bare quotation marks, or with one beside a badly quoted cell, gets no verdict.

**A second experiment** found that the fix took half a name, where it knew only one of two headings such as Prénom and Nom. That now stops the run.
It also joined the requester's names to a chosen column of affected users, which it no longer does: `TestTheRequestersNameIsNotJoinedToAnAffectedUsers`.
