# A formula behind a semicolon

**How it showed.** The relay id `x;=1+1;` was written as it is to `witnesses.csv`. A spreadsheet that splits on semicolons runs its middle.

**Cause.** Only the start of a cell was looked at.

**Fix.** A formula's sign gets an apostrophe after any comma, semicolon, bar, tab or line break too. Both writers, `witnesses.csv` and the sheet of `ask`, use `internal/lib/cell`.

**Not chosen.** Quoting every cell. Under another separator the quote is not at a cell's start, and so protects nothing.

**Test.** `TestNoSeparatorUncoversAFormula`.

**Cost.** A line of a ticket that starts with a dash comes back with an apostrophe before it.
