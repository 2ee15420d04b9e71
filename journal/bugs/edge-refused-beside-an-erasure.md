# A registration at an edge got 403 beside an erasure

**Found by** the fault harness, once its edges had their own keys file: one of 29,738 checks of refusals.

**How it showed.** A registration that raced with an erasure got "an edge may not do this".

**Cause.** If an erasure comes between a room's home and a further lane, the registration tells the home of the sessions that the lane has kept out. That command has the kind of an erasure, which an edge may not propose. So the caller was refused, and the home lacked those tombstones.

**Fix.** An edge may propose that command if it only leaves the tombstones of single sessions. A kind of its own would be cleaner, but would have to wait for the cluster version.

**Test.** `TestAnEdgesSecretGivesNoOperatorsRights`.

**Cost.** An edge that is taken over can leave such tombstones. They remove nothing that is stored, and only keep registrations out of a room or a name that an operator has erased.

**Why a command of its own would not help.** It would have to take the edge's word on which sessions a lane kept out, just as this one does. And it gives an edge nothing that a registration does not. A tombstone keeps one session id of one participant out of one room, or takes its name. An edge can register that id first, for another participant or without a name, with the same effect and with no erasure at all. If the room is erased, registering it with an earlier `joined_at` leaves the very same tombstone.
