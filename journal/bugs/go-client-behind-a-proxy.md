# A Go client that had to post could stop for good, or start late

An experiment found both, behind a proxy that passes no WebSocket.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `RenewToken` once returned an error page, and nothing more was saved | A token with a line break fails before it is sent, so no server refused it and it was never renewed | It is not taken | `TestAnErrorPageIsNotPostedAsAToken` |
| With 12 URLs the first post came after 155 s, and reports were late | Every URL's socket had to fail first | Three are enough | `TestAPostDoesNotWaitForTheSocketsOfManyURLs` |

**Cost.** A client whose first four URLs are down posts for a minute before it tries a socket again.
