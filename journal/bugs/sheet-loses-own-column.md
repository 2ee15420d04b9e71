# A refresh overwrote the agent's own column

**Found by** an independent test of [the fix that caused it](sheet-refresh-edited.md).

**How it showed.** A column named `incident` at the right of an answered sheet lost its cells. Below a title, a header with `custom_360012345` was taken for a ticket.

**Cause.** The last column of each name counted as ours, and any five digits as a ticket's id.

**Fix.** The first such column behind `verdict` is ours, and digits after an underscore are no id.

**Test.** `TestARefreshKeepsTheAgentsOwnColumnBehindItsAnswers`, `TestTheHeaderIsFoundAboveAnyTicketsAndBelowAnyTitle`.

**Cost.** None.

**What failed.** That fix was one more guess, and the next independent test lost cells in three other layouts, such as an export with its own `verdict,reply,incident`. Now a doubled heading is ours only if all our columns stand side by side, or if its twin stands before them. The sheet is otherwise refused with that heading's name. `TestARefreshTakesNoColumnOfTheAgentsThatHasTheHeadingOfOneOfItsOwn` tries each heading in each place.
