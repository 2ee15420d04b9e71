# One late stay revised every later final of its room

**Found by** an independent test of the core.

**How it showed.** A stay of 20 s was registered an hour late, with its `left_at`. A final on a time 55 minutes after it became `revised`, with the same digest and the words "1 report came late".

**Cause.** A late session counted from its joining to the moment of its registration, whatever was known of its end. The sentence called sessions reports.

**Fix.** It counts only for spans that its stay may reach, by its last report or its `left_at`. The sentence says "1 registration came late".

**Test.** `TestALateSessionIsLateOnlyForItsOwnStay`.

**Cost.** A late session with no end yet still counts for all later time, so a verdict can go from `revised` back to `final`, with the same digest, once its end is known. The fault harness allows that only if such a session's last report came in between.
Counting only the time that a session has shown would never go back, but would leave `final` a verdict whose silent witness was registered late.
