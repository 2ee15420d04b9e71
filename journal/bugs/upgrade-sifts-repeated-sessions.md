# The upgrade deleted sessions that were registered again after a vouch

**Found by** an independent test of [the mending of older vouches](vouch-long-before-the-upgrade.md), which had caused it. No release has it.

**How it showed.** Under 5.0.0 a vouch lost a large room's home, and the backend registered its sessions again. As the upgrade completed, they and their acknowledged reports were deleted, and the room got a tombstone.

**Cause.** A home that takes a lost room's id sifts out the sessions that it had before that room began. That went by `joined_at`, which a repeated session keeps. In the first test, everybody had joined in the same millisecond.

**Fix.** Only a session that this home registered before then is of an earlier room.

**Test.** `TestAVouchLongBeforeTheUpgradeIsMendedWithIt`, whose host now joins before the further lane begins.
