# An issued verdict went with its idle room

**How it showed.** An experiment issued a verdict 60 s after a call, under a retention of 200 s. It was gone at the age of 140 s. At the default, one that is issued on a call's sixth day lasted a day.

**Cause.** A room is unknown once its lane has not changed for the retention, and storing a note was no change.

**Fix.** From cluster version 3, issuing a verdict counts as a use of the room. Its reports and names expire as before. Stored finals and customers' links still end with the room.

**Test.** `TestAnIssuedVerdictOnAnIdleRoomLastsForTheRetention`.

**Cost.** Such a room answers `expired`, not `unknown_room`, until the verdict goes. The ids of its sessions stay on the disks until the room's next clearing out.
