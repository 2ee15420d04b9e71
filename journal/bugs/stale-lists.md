# A process with an old map listed part of the incidents and relays

**How it showed.** It asked only the shards that it knew of, and gave no error.

**Cause.** Neither answer said how many shards there are.

**Fix.** After reading a list, the process asks the shards for that number, and refuses with 503 if it has missed any. Release 2.0.0 answers that question too.

**Tests.** `TestAProcessWithAnOldMapListsAllIncidentsOrNone`.

**Cost.** One more round for each list.
