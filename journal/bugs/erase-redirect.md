# A proxy's page passed for success

**How it showed.** Behind a proxy that redirects to a sign-in page, `erase` exited with 0 and had erased nothing. So did `member` and `settings`.

**Cause.** Go's client follows a redirect with a GET, and any 200 counted as done.

**Fix.** No redirect is followed, and no HTML is taken. A change must answer `done`, and a status, verdict, registration, ack or readiness must have its own field. Every release gives those.

**Test.** `TestAnErasureThatAProxyRedirectsDoesNotSucceed`, for each command and four kinds of proxy.

**Cost.** A `--url` that redirects, as from http to https, must be given as its target, which the error names.
