# A copy that was behind ruled out a room that a mail meant

**Found by** an independent test of the fix that answers mails while a shard is down.

**How it showed.** "Room 741 at about 17:46. Sorry, I mean 737" got a final verdict on 741. The only copy left of the other room's shard had been paused before that room began.

**Cause.** Any surviving copy could say that a word is no room.

**The first fix** forbade that only for an id that differs from the named room's in its digits, or that the mail calls a room. A new room was still overlooked in "See form12". The copy holds the same whether `form12` is no room or one that began after its last entry, and it cannot know that it is behind.

**Fix.** Only a shard's majority rules out a word. A mail that may name a room on a shard without one gets 503, which P48 now accepts. The comparison of ids' forms is gone.

**Cost.** Of the test data's 3,100 or so tickets that call something a room, 2,525 have no other word to look up. The others are refused if such a word's shard is down. Most of those words are names such as Jean-Luc, and nouns such as "class".

**Not chosen.** A surviving copy could still have ruled out common nouns. But "the standup" can be a room, and a refusal costs only time.

**Tests.** `TestAMailIsRefusedIfAndOnlyIfItMayNameARoomThatIsOutOfReach` in `internal/query`, and `TestALostShardRefusesAMailOnlyIfItMayNameOneOfItsRooms` in `test/cluster`.
