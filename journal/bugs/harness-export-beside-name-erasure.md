# The harness took an export that an erasure broke off for a slow recovery

**Found by** the fault harness, with `--seed 34 --faults 14`.

**How it showed.** Nine of 3,508 checks of `overload` broke. All nine were exports that ended early, 11 and 15 s after `slow-disks` had ended.

**Cause.** The check was wrong. Each export ran beside the erasure of a name in its room, and [must then break off](export-outlives-erasure.md), as it holds that name. The checker knew this only of a whole room's erasure. The same happens with no fault, 4 s into that record, but only the seconds after a fault demand that every call succeeds.

**Fix.** The checker lets an export break off while a name of the same room is being erased, and at no other time. The same record then breaks no check.

**Test.** `TestAnExportMayBreakOffOnlyWhileANameOfItsRoomIsErased`.

**Cost.** An export that breaks off for another reason within such an erasure, which lasts about 0.1 s, goes unnoticed.
