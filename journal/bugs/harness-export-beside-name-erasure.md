# The harness took an export that an erasure broke off for a slow recovery

**Found by** the fault harness, with `--seed 34 --faults 14`.

**How it showed.** Nine of 3,508 checks of `overload` broke. All nine were exports that ended early, 11 and 15 s after `slow-disks` had ended.

**Cause.** The check was wrong. Each export ran beside the erasure of a name in its room, and [must then break off](export-outlives-erasure.md), as it holds that name. The checker knew this only of a whole room's erasure. The same happens with no fault, 4 s into that record, but only the seconds after a fault demand that every call succeeds.

**Fix.** The checker lets an export break off while a name of the same room is being erased, and at no other time. The same record then breaks no check.

**Test.** `TestAnExportMayBreakOffOnlyWhileANameOfItsRoomIsErased`.

**Cost.** An export that breaks off for another reason within such an erasure goes unnoticed. That lasts from its first attempt until one succeeds or gets 404, which is about 0.1 s unless a fault delays it. At first a 404 did not end it, as an independent check of the change found.

**The same seed again.** No export was counted. But beside other work, at a load of over 100, 25 calls after `slow-disks` and 2 tickets during `one-way` were refused or late. Those checks need idle cores.

On 11 cores of its own, `11198319` kept all 3,452 checks of `overload` and all 923 of `prompt`. But it broke one of 15,723 checks of `timelines`: before any fault, the episodes in a timeline of a keynote differed from those of the replay. Whether the service or the checker is wrong was not found out.
