# A chat got its only note before the complaint was typed

**Found by** an independent test of the help desks.

**How it showed.** A customer wrote "This is about the 21:01 class", and 20 s later "The video froze at 21:21". The desk gave a final note on a stutter at 21:02, and never read the second message.

**Cause.** A final verdict ended the ticket, though the words that it judged were not final.

**Fix.** A chat's entry says whether a further message could still change those words. If so, a change to the chat opens it again, and a different answer is the second note.

**Test.** `TestAChatThatGoesOnAfterItsNoteGetsASecondIfItsVerdictChanges`.

**Cost.** A note is itself a change, so each chat is read once more at the next sweep. The cluster is asked again only if there are new words. The queue's entries have two more fields.

**What failed, or is left.** I first meant to keep each chat open for five minutes. That would have filled a small queue with finished tickets, and holding the second note until then would have delayed every final that differs. A correction that comes after the second note gets no third.

A test of the fix added "It also froze yesterday" after a right note. The whole was then asked back, and the second note took the verdict back. Such a question now gets a note only if it asks which episode is meant, and that says that the first note stands: `TestAnAsideTakesNoVerdictBack`.
