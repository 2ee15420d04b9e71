# A tiny room's list can lack a brief shared fault (open)

**How it shows.** All three viewers of a room get the verdict "relay", and the room's list of shared episodes has none then. Two rooms of the simulator's fleets show it in six seeds. The verdicts and the relay's incident are right.

**Cause.** One viewer of three is a third of the audience, which is enough for an episode of the audience's. That viewer's own long trouble and the relay's brief fault become one episode, which is judged as that viewer's, and so is not listed.

**Fix.** None yet. An audience's episode would have to be split where the share of those hit rises, as a viewer's is. That changes senders' verdicts too.

**Test.** `TestABriefSharedFaultIsListedThoughOneViewersOwnSurroundsIt` is expected to fail.
