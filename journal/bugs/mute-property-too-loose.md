# The property test of mutes excused too much

**Who found it.** A review of the test against what it was meant to show.

**How it showed.** It left out undecidable tickets, and excused any loss within a second of a switch or four after it.

**Cause.** It had been written to fit the rules' own margins.

**Fix.** It judges every ticket. Its one excuse is the report in which a tile was hidden, which cannot tell when that was. That showed two bugs. Speech that came in part was excused by a mute's margin, and a muted host's repaired loss was put down to their relay.

**Test.** `TestSwitchesNeitherMoveTheBlameNorHideALoss`, `TestSpeechThatCameInPartIsLostHoweverNearAMute`, `TestARepairedLossOfAMutedHostBlamesNoRelay`.

**Cost.** None at run time for the test. Its two fixes were not timed by themselves.

**What is left.** With `-switch-seeds 100`, eleven rooms of 1,400 still broke it. Most [hid a loss in the wait for a key frame](loss-in-the-key-frame-wait.md), and that page has the four that remain.
