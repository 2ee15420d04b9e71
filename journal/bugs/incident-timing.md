# A final incident depended on how the reports were batched

**How it showed.** The same reports gave a final incident if they came in two parts, and none if they came at once or went to `diagnose`.

**Cause.** Shards judge only the slices that their notes make suspect. Later reports could take a note back, and a slice that was judged for another reason could have an incident that no note would have led to.

**Fix.** No report takes a note back. `JudgeCase` itself applies the notes' test to the fault's own witnesses, so every incident is in a noted slice, and judging more slices finds no more. The notes change at cluster version 3.

**Tests.** `TestIncidentsDoNotDependOnHowTheReportsAreBatched`, `TestASliceThatIsJudgedByChanceHasNoIncidentThatDiagnoseLacks`, `TestBeforeVersion3AShardKeepsIncidentsAsRelease2Does`.

**Cost.** Two more rounds for each sender's incident, which read up to 24 sessions. A question that has every lane test all its reports was dropped: it would read a keynote whole.
