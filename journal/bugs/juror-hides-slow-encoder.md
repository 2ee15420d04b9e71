# One viewer's own fault hid a slow encoder from the list

**Found by** `TestEveryPageSaysWhatEverybodysVerdictSays` with `-meeting-seeds 1000`.

**How it showed.** 26 of 27 verdicts blamed a sender's device for seven seconds, and the room had no episode.

**Cause.** An even slide show hurts no single report, so the only witness who counted as hit was one whose downlink had failed before. That made the episode look like another's fault. It went to a jury of that one viewer, who blamed their own side.

**Fix.** Frames that the sender never made need no jury.

**Test.** That test's seed 307.

**Cost.** None.
