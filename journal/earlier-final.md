# Stored finals kept erased names, went missing, and were never compared

**How it showed.** An erased name came back in `earlier`. A final that was given after an erasure, or during an outage, was not stored. Two finals with different digests could both be given.

**Cause.** Finals were stored in the background, with one try, and with no regard to erasures meanwhile. A cache of what had been stored outlived the notes. Only a revised verdict looked at the stored one, and gave up after 300 ms.

**Fix.** Every verdict that is past its room's watermark reads the [stored final](../docs/erasure.md#stored-finals) and is held to it. A new final is stored before it is given, under the guard on notes. A second note without the sentence outlasts the erasure of a name. The cache is gone.

**Test.** `TestAnErasedNameDoesNotComeBackAsAnEarlierFinal`, `TestAFinalThatFollowsAnErasureIsShownWhenItIsOverturned`, and `internal/server/httpapi/finals_test.go`.

A provisional verdict can be overtaken by another ticket's final. Refusing it gave 503 with no fault, so it is first judged once more.

**What remains.** If the write takes over 0.7 s, the final is given and the process goes on trying. Should it die before the shard takes writes, that final is lost: `TestAFinalOutlivesAProcessThatDiesWhileNothingCanBeStored` is marked as a known bug.
Answering `provisional` meanwhile would break the contract, as the watermark has passed. Refusing would stop all tickets on a shard whose disks are full, though all their evidence is in reach.

**Cost.** A final costs one more read. The first on a question also waits for a commit and reads once more, and during an election for up to 0.7 s.
