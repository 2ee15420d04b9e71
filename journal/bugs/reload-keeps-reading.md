# A reload left a ticket with "No episode" though another reading had one

**Found by** an independent test of the console in Chromium.

**How it showed.** A ticket got a provisional verdict, and the agent reloaded the page while waiting. It became a final "No episode". The same text at the API was asked back, with an episode four minutes later.

**Cause.** The console asks the text again once such a verdict is final. It knew that the reading had been provisional only from its memory, which a reload, Back or a copied address does not have.

**Fix.** The address says so, as `early=1`. A time that the agent chose does not get that, so it is never read again.

**Test.** "a mail about just now gets its provisional verdict, and even after a reload is read again if that has no episode", in `web/console/test/figures.test.ts`.

**Cost.** None.
