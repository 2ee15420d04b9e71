# A brief shared fault was missing from a tiny room's episodes

**How it showed.** Tickets said that all three viewers had lost the host to the relay, and the room listed no shared episode. The host's own ticket could miss it too.

**Cause.** One viewer of three is enough for a spike, so their long trouble and the shared fault within it were one episode, which was judged as that viewer's.
In another room, a second of lost speech was dropped as a possible pause, though other rooms had convicted the relay.

**Fix.** `episode/peaks.go` makes an episode of the stretch in which several were hit, if the rest is 2.5 s or more. A pause does not outweigh other rooms.

**Tests.** `TestABriefSharedFaultIsListedThoughOneViewersOwnSurroundsIt`, and the script `shared_lists`.

**Cost.** One more probe in such a room, in the same round.
