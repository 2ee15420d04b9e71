# A repeat of an erased session got 409

**Found by** an independent test of erasure.

**How it showed.** A backend counts each meeting's sessions from `s-1`. After an erasure the next meeting began, and a true repeat of the erased `s-1` got 409, which also kept the newcomers in its request out.

**Cause.** The room had a session of that id, so the repeat was taken for one that had been loaded again.

**Fix.** The stored session must also have the same participant and `joined_at`. Of a further lane's sessions the home knows only the ids, so from cluster version 8 it also keeps whether anything has been loaded again since the erasure, and which erased sessions' ids the same participant has used again. The second came from an independent test of the first fix, which still gave 409 without `joined_at`.

**Test.** `TestARepeatOfAnErasedSessionIsNoConflictWithTheNextMeetingsOfThatId`.

**What is left.** It is still 409 if the new session is in a further lane, and the room was loaded again, or an earlier release erased it.
