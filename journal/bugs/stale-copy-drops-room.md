# A copy that was behind ruled out a room that a mail meant

**Found by** an independent test of the fix that answers mails while a shard is down.

**How it showed.** "Room 741 at about 17:46. Sorry, I mean 737" got a final verdict on 741. The only copy left of the other room's shard had been paused before that room began.

**Cause.** Any surviving copy could say that a word is no room.

**Fix.** It may no longer say so of an id that differs from the named room's only in its digits. Such a mail gets 503 again.

**Test.** `TestACopyThatMayBeBehindRulesOutNoIDLikeTheNamedRooms`.

**Cost.** Where rooms are numbered, a mail with another number is refused if that number's shard is down.

**What failed, or is left.** A new room whose id has another form is still overlooked in that state.
