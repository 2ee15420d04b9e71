# One ticket crashed the desk, again at each start

**Found by** an independent test of the ticket reader's fixes, before their release.

**How it showed.** "Tom could see the host but Anna couldn't." ended the desk, and stayed in its queue. A node closed the connection, and `diagnose` lost its other answers.

**Cause.** A new test of the word after "couldn't" indexed past the last token.

**Fix.** It uses the accessor that gives an empty token there, as its neighbours do.

**Test.** `TestNoTextPanicsTheReader` reads every beginning and end of some mails, and 3,000 seeded texts from the vocabulary. `FuzzReader` found nothing in 100 s, which on a busy machine were only 38,881 texts. Nor did 15,000 such texts in `diagnose`, of which half reached a verdict.

**Cost.** None.
