# A node crashed just when it needed a vouch

**Found by** an independent test of the vouch on real processes, before the release.

**How it showed.** One node was dead, and a second was restarted, which anchored it to the third. Then the third went and the first came back. The second node ended with a panic, so `status` could not print the command with `--stopped`.

**Cause.** The reason for which a copy is not ready had gained the name of its anchor's holder. That was looked up in the testimony of a recovery, and a copy that is stranded while it runs has none. The simulation played this very scene, but never asked a copy whether it was ready. The test on real processes had always restarted the vouched node first.

**Fix.** A copy that is not recovering has no testimony.

**Tests.** `TestACopyThatWaitsForItsHolderSaysWhichVouchToGive`. The simulation now also asks every copy in every tick whether it is ready and what it waits for, so all its scenes cover those answers.

**Cost.** None.
