# No fallback behind a proxy that opens the WebSocket and passes no frame

**How it showed.** The browser client saved 0 of 300 reports. The Go client had the same fault, and also never posted if the proxy dropped the handshake.

**Cause.** Both fell back to JSON only if the handshake was refused.

**Fix.** Once every address has failed with neither an ack nor a server's refusal, a post is tried. The first fix still took a proxy's 501 or 502 for a server's refusal; only an answer with `Retry-After` counts as one now.

**Tests.** `web/client/test/mute_socket.test.ts`, and `TestReportsArePostedWhereAProxyBreaksTheSocket` in `client`.

**Cost.** Behind such a proxy reports come about every 15 s. After an outage of all addresses, a Go client may post for a minute before it returns to the socket.
