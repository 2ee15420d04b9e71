# A ticket with no room read only a person's newest 100 stays

**How it showed.** An experiment's viewer rejoined 110 times after a freeze at 08:14. "u-110 around 8:14" got a final "No episode" on 20:14.

**Cause.** The search by id took one page, and ignored that there were more.

**Fix.** It reads up to 20 pages, and beyond that refuses the ticket. So does the look for a second room.

**Test.** `TestATicketWithNoRoomReadsAllOfAPersonsStaysOrRefuses`.

**Cost.** One more search for each 100 stays.
