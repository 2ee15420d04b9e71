# OpenID Connect failed in the first of two tabs, and put the ticket in the proxy's log

**How it showed.** Behind nginx, two tabs went to the provider. The first came back refused and lost its ticket, and stayed at "Sign in" after the second had got in.
The link to the provider carried the page's fragment, which can be a customer's whole mail, so a proxy logged it. One of over 2 KiB was dropped.

**Cause.** One cookie held one attempt. The place to return to went through the server. A return from the provider told no other tab.

**Fix.** The cookie holds every attempt that fits. The place waits in the tab's session storage. The tab that returns tells the others.

**Test.** "tabs sign in by OpenID Connect side by side, and no request's address holds their tickets", in `web/console/test/signin.test.ts`.

**Cost.** None. A process of 2.0.0 reads the newest attempt of the same cookie.
