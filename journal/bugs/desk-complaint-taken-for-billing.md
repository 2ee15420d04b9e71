# A complaint was taken for a question on billing

**Who found it.** An independent test of the desk.

**How it showed.** "The paid webinar kept freezing" and "No sound from Bill" got no note. Nor did a complaint with a bank in its signature.

**Cause.** Any word of business in a clause outweighed the trouble in it.

**Fix.** A fault is business only if it is said of a thing of business, as in "freeze my subscription". A ticket is passed over only if nothing else in it may tell of a call that went wrong. Signatures do not count.

**Test.** `TestAComplaintWithAWordOfBusinessGetsItsNote` and `TestTopics`.

**Cost.** A ticket on billing with a stray word such as "stuck" gets a needless note, if it also gives a time at which its writer was in a room.

## Complaints in other words

An independent test of the help desks wrote "I couldn't see the teacher at 21:19. I would like a refund", and 15 more like it, which got no note. One word of business outweighed any complaint that the lists did not know.

Now the complaint need not be known. A ticket is not business if a clause or a sentence has no such word, and speaks of picture, sound, seeing or hearing, or gives a time and says more than that somebody was there. `TestTopics` has the cases.
It costs a needless note on some billing tickets that give a time at which their writer was in a room.

At first I also took "could not see" with a time for a certain complaint. A test of that fix opened a chat with "I have not seen a link for the webinar at 21:47", which then hid the real complaint that followed. Such words now get a note only if they lead to a verdict.
