# The desk dropped plain complaints, and noted tickets on a password

**Found by** an independent test of the ticket reader's fixes, before their release.

**How it showed.** "The livestream is laggy" and "Se está congelando" got no note. "I forgot my password and can't get in" got one.

**Cause.** The desk's stems had been replaced by the cluster's words. Those are strict because they can lead to an all-clear, and the desk must be generous. A failed join was always of a call.

**Fix.** The desk takes both lists. Beside a password, a failed join or a sign-out counts only if its clause names the meeting or its media.

**Test.** `TestTopics`. All 49 complaints among the tester's 67 wordings are trouble.

**Cost.** Three of the 18 others get a needless note, such as "Why was there a delay? I still have no refund".
