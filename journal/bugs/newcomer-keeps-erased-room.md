# After a false vouch, a newcomer kept an erased meeting

**Found by** two independent tests of vouching.

**How it showed.** A false vouch brought an erased room back, and one person joined it. The repeated erasure then took only the earlier meeting's names. If the lost entries had also made a later room of that id, the erased sessions were served in that room: 3 of 3 rooms.

**Cause.** An erasure could take only whole lanes, and the newcomer's acknowledged reports were in the same one.

**Fix.** The erased meeting is [sifted out by the slot](../sifting-by-the-slot.md). That is done by the repeat, and by a home that takes a later room's id. A tester proposed that only a home which was made anew may take that id. The old home would then have been erased with its newcomer, so I did not take that.

**Test.** `TestAMeetingThatAFalseVouchRevivedGoesThoughALaterOneHasJoinedIt`, `TestANewcomerKeepsNoErasedRoomThatALaterOnesLaneProves` and `TestARoomThatIsSiftedShowsWhatOneThatWasErasedInTimeDoes`.

**Cost.** One comparison when a lane lists its blocks. The room's issued verdicts and links go, as with the erasure of a name.
