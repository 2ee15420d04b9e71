# Every mail got 503 while any shard was down

**Found by** asking in several forms about healthy rooms, on six nodes of which two were dead.

**How it showed.** "Anna, room 7731, around 20:14" was answered. All of 20 mails that said the same were refused or timed out after 5 s.

**Cause.** [Every word that may be another room's id](second-room-or-day.md) is looked up, and "the video" is such a word. Each belongs to some shard, and one without a majority refused the ticket.

**Fix.** Any copy that is left of such a shard can say that it has no room with that id. If it does have one, the mail is still refused, as it may mean that room.

**Test.** `TestALostShardRefusesAMailOnlyIfItMentionsOneOfItsRooms` in `test/cluster`.

**Cost.** A copy that is behind may not know of a new room. The mail then gets the exact verdict on the room that it names, where it might have been asked back.

**What is left.** A mail is told "no episode" only after a search of the person's other rooms, and that needs every shard. I kept that refusal, as the trouble may have been in a room that is out of reach. The short form needs no search.
