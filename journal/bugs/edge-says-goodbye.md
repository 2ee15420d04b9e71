# Reports were late if their only gateway was stopped in good order

**Found by** an independent check of clients' requests against the promises.

**How it showed.** An edge was stopped with SIGTERM for a minute. A client that knew no other had 42 late reports, and a final was overturned. After SIGKILL none was late.

**Cause.** A gateway that stopped told every shard that it had no clients, so their allowance ran on, whether or not they had found another.

**Fix.** Its last word is that it is shut. It goes to every shard, so that sessions which have yet to be heard are awaited too. The shards then treat it as one that has died, until it is back or has lapsed.

**Test.** `TestAGatewayThatStopsHasEveryShardWaitForItsClients`. `TestAGatewaysFailureDelaysOnlyTheRoomsOfItsSessions` used to require that a stopped edge's silent client is not awaited, which was this bug. It now requires of that room what it does of a hung edge's.

**Cost.** After a gateway has gone for good, a room with a client that crashed there, or with a session that never comes, is final up to two minutes later.
