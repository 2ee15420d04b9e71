# A copy that was behind ruled out a room that a mail meant

**Found by** an independent test of the fix that answers mails while a shard is down.

**How it showed.** "Room 741 at about 17:46. Sorry, I mean 737" got a final verdict on 741. The only copy left of the other room's shard had been paused before that room began.

**Cause.** Any surviving copy could say that a word is no room.

**Fix.** It may no longer say so of an id that differs from the named room's only in its digits, or that the mail itself calls a room. Such a mail gets 503 again.

**Tests.** `TestACopyThatMayBeBehindRulesOutNoIDLikeTheNamedRooms` and `TestACopyThatMayBeBehindRulesOutNoIDThatTheMailCallsARoom` in `internal/query`.

**Cost.** Where rooms are numbered, a mail with another number is refused if that number's shard is down.

**What failed, or is left.** A new room is still overlooked in that state if its id has another form and nothing calls it a room, as in "See form12": `TestACopyThatMayBeBehindRulesOutNoIDOfAnotherForm` is expected to fail. The copy holds the same whether `form12` is no room or one that began after its last entry, and it cannot know that it is behind. `TestALostShardRefusesAMailOnlyIfItMentionsOneOfItsRooms` demands an answer in the first case.

I counted what it would cost to trust no such copy on any word that looks like an id. Of the test data's 2,431 tickets that name a room, 354 could then be refused, against 218 that have a second id of the same form. Most of those words are names such as Jean-Luc, people's ids and files.
