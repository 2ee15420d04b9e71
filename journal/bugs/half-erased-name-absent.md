# A ticket was told that somebody was absent whose name was half erased

**Found by** a fault run with racing erasures.

**How it showed.** While a name was being erased, a ticket was told that the person had only been there at another time.

**Cause.** A search by name finds only the sessions that still bear it. A ticket with a room already went on to read all the person's sessions, but one without did not.

**Fix.** Before it says that somebody was in no room, it looks them up by id. If they were there, it asks for the id. It does not give the room, as that would tie the name to it again.

**Test.** `TestATicketIsNotToldThatSomebodyWasAbsentWhoseNameIsHalfErased`.

**Cost.** One more search for such a refusal.
