# Every mail got 503 while any shard was down

**Found by** asking in several forms about healthy rooms, on six nodes of which two were dead.

**How it showed.** "Anna, room 7731, around 20:14" was answered. All of 20 mails that said the same were refused or timed out after 5 s.

**Cause.** [Every word that may be another room's id](second-room-or-day.md) is looked up, and "the video" is such a word. Each belongs to some shard, and one without a majority refused the ticket.

**The first fix, since [undone](stale-copy-drops-room.md).** Any copy that was left of such a shard could say that it had no room with that id. Four mails in five have no such word to look up, and are still answered.

**Test.** `TestALostShardRefusesAMailOnlyIfItMayNameOneOfItsRooms` in `test/cluster`.

**Why it was undone.** A copy that is behind may not know of a new room, and the mail then got the verdict on another.

**What is left.** A mail is told "no episode" only after a search of the person's other rooms, and that needs every shard. I kept that refusal, as the trouble may have been in a room that is out of reach. The short form needs no search.
