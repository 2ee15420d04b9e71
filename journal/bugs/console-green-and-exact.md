# The console drew missing time green, and an estimate as exact

**Found by** an independent test of the console.

**How it showed.** A person's row was green in a step of 30 s that lacked 26 s of their reports. An `estimated` summary had plain figures. A summary of two minutes quoted all that a provider's longer fault had cost.

**Cause.** A step with any report and no loss was fine, and nothing said how much of it was reported on. The summary's page never read `estimated`.

**Fix.** A person's timeline has `missing_ms`, found as a verdict finds it, and such a step is hatched. An estimated summary says so and marks each figure. A provider's cost says when it reaches beyond the summary.

**Test.** `TestAPersonsRowIsNeverWellWithoutReportsOrAConnection`, and the console's `unknown.test.ts` and `summary.test.ts`.

**Cost.** None.
