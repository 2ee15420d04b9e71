# A ticket did not fetch the gathered reports of a client with a slow clock

**Found by** an independent test of the core.

**How it showed.** A live client had no time exchanges, a clock 2.9 s slow, and nine reports gathered. A ticket on its last ten seconds was `inconclusive` at once.

**Cause.** A session whose newest report is over 11.5 s old is taken to be cut off, and that age did not allow for the report's own error.

**Fix.** Both limits of that age are widened by the error.

**Test.** `TestATicketAllowsForTheClockOfAClientWithoutTimeExchanges`.

**Cost.** An undecided ticket on such a client waits its 190 ms more often.
