# "The meeting room TV" gets a mail refused while another shard is down

**Found by** an independent test of mails on a cluster that had lost two of five nodes.

**How it showed.** A mail on a healthy room got 503 if it also said "I used the meeting room TV" or "the room size was small". That was so for 3 of 30 such asides.

**Cause.** A word after "room" may be a room's id, so it is looked up, and its shard had no majority.

**A limit, which P48 accepts.** "I was in meeting room Apollo" has the same form. A surviving copy that is behind holds the same whether such a word is no room or a new one, and trusting it [gave a final verdict on the wrong room](stale-copy-drops-room.md). Of the two, the refusal is kept. The short form of the ticket is answered.

**Test.** `TestAMailIsRefusedIfAndOnlyIfItMayNameARoomThatIsOutOfReach` holds it: the mail is refused if that word's shard is out of reach, and answered if another is.
