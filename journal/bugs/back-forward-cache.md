# A page in the back-forward cache kept its reports

**How it showed.** In Chromium, behind a proxy that lets no WebSocket through, a page was left for another and the tab then closed. Its last reports never arrived.

**Cause.** Only a page that ends made a last post. One that went into the cache relied on the socket, and on a later session in that tab.

**Fix.** It posts a copy of what is not acknowledged, and keeps it in case it returns.

**Test.** `web/client/test/bfcache.test.ts`. In Chromium 25 of 25 reports then arrived, where 23 had.

**Cost.** One post, which may hold duplicates.
