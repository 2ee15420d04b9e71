# With many addresses, the browser client posted too late

**Found by** an independent test of the clients.

**How it showed.** Behind a proxy that opens WebSockets and passes no frame, a client with 16 addresses saved its first report after 200 s. Some 60 were late.

**Cause.** It tried every address's socket before its first post. The Go client stops after three.

**Fix.** So does the browser client.

**Test.** `mute_socket.test.ts`.
