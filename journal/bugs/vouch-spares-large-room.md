# After a vouch, a large room's erasure took early registrations for a later meeting

**Found by** an independent test of the fixes to vouches.

**How it showed.** A room of 1,100 had two sessions that were registered ahead. After the vouch it was served for good, with one of their names.

**Cause.** The repeat spares a room in which a later meeting has begun, and knew the early registrations by their `joined_at`. A room of over 1,000 is logged with only the latest of those.

**Fix.** The room's home knows when it last took a registration. If that was before the erasure, there is no later meeting, and the room goes without a look at its sessions. Otherwise every name goes that may be from before the erasure, and each lane spares those that were registered since.

**Test.** `TestALostErasureOfALargeRoomTakesNobodyWhoWasRegisteredAheadForALaterMeeting`.

**Cost.** None.

**Not taken.** Counting every session up to the latest `joined_at` as erased would destroy the reports of a real later meeting.
