# An operator's look-up was logged as the newest agent's

**Found by** an independent test of what the system tells its users.

**How it showed.** After `keys add agent kim`, the operator's `ask` with `--keys` was in the audit log as `key:kim`.

**Cause.** A command that had the whole keys file took each role's newest key.

**Fix.** It takes the key named `first`, which the file was made with and which is nobody's own.

**What is left.** Once that key is removed, nothing in the file tells a rotated key from a person's. The newest is then taken as before, and the manual says to give `FREEZEFRAME_KEY`.

**Test.** `TestACommandDoesNotPresentAKeyThatWasAddedForOnePerson`.
