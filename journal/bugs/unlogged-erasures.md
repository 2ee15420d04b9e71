# A restore misses the erasures that got 404 before 3.1.0

**Found by** a review of what earlier releases logged.

**How it showed.** A room has expired, so its erasure gets 404. An older backup still has the room, and a restore of that serves it.

**Cause.** It was believed that none of those releases had logged the ids of such a request. But 1.0.0 and 2.0.0 did, and a restore passed over the entries for their outcome.

**Fix.** It repeats them if they have all their ids.

**Test.** `TestARestoreRepeatsAnErasureThatGot404UpToRelease2`, whose entries are as a 2.0.0 node wrote them.

**Cost.** None.

**What no fix can do.** In 3.0.0, the erasures of two different rooms leave the same entry, so a restore would have to erase both or neither. It erases neither, as `TestRelease3LoggedTheSameForEveryErasureThatGot404` shows. That is an accepted limit, and the manual has the operator repeat those.

A room in which an earlier release's restore has mixed an erased meeting with a later one still loses only the earlier one's names, and the log gives its id. Parting the two was not tried again.
