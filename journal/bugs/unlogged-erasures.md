# A restore misses the erasures that got 404 before 3.1.0

**Found by** a review of what earlier releases logged.

**How it showed.** A room has expired, so its erasure gets 404. An older backup still has the room, and a restore of that serves it.

**Cause.** Those releases logged neither the id nor its hash for such a request, as it may have been a mistyped name.

**Why no fix is possible.** The erasures of two different rooms leave the same entry, so a restore would have to erase both or neither. The manual has the operator repeat them.

A room in which an earlier release's restore has mixed an erased meeting with a later one still loses only the earlier one's names, and the log gives its id. Parting the two was not tried again.
