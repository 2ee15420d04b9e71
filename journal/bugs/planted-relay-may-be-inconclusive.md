# The harness let a planted relay be `inconclusive`

**Found by** a run of the mutants.

**How it showed.** The check `other-rooms` missed the mutant `control-always-echoed`.

**Cause.** The check had been loosened to fit rules that doubted a failed relay whenever many rooms elsewhere were hit.

**Fix.** Those rules [are mended](failed-relay-doubted.md), so the exception is gone. A planted relay must be blamed again.

**Test.** That mutant is caught by `other-rooms`. So are `name-kept-in-resting-lanes`, `owner-ignores-notices` and `welcome-confirms-too-much` by theirs.

**Cost.** None.

**What failed, or is left.** In two runs of 14 faults on new seeds, no verdict had needed the exception.
