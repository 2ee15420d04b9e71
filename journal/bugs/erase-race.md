# A link made during an erasure kept the name

**How it showed.** In 9 of 10 erasures, a verdict that was issued or shared meanwhile still gave the name.

**Cause.** The verdict was judged before the erasure, and its note stored after it.

**Fix.** A home lane counts the erasures of names that have ended. A note carries the count from its ticket's first round, and a stale one is refused with 503.
An erasure ends at the home, after the further lanes, as a ticket can read the name there until then. For the same reason a first round that asked all lanes at once is asked again if the count has moved since the process last heard it.

**Test.** `TestALinkMadeDuringAnErasureDoesNotKeepTheName`, `TestANoteIsStoredOnlyIfNoErasureHasEndedSinceItWasRead`, `TestNothingErasedComesBack`.

**Not done.** Reading the count before each ticket is simpler, and costs every ticket a round.

**Cost.** One more command for the erasure of a name. It needs cluster version 3.

## A note that outlived the session that it named

A note lasts for the retention from when it was stored. In a room id that stays in use, a verdict that was issued on a session's last day gave the name for a whole retention more, and no erasure could find the person there.
A note now lists the participants whose names its ticket read, and the shard keeps a key for each, by a hash of the id. `erase name` and `erase person` look there too. The tests are `TestANoteKeepsItsLifeAndStaysWithinAnErasuresReach` and those in `internal/server/node/quoted_test.go`.
It costs a small key for each such person and room. Letting the note expire with the session needs no key, but would cut short the life of links.

A note from before cluster version 3 lists nobody, so the sweep reads it for the id. A customer's link of that age has a name and no id, and once its session has expired nothing says whose it is.
So any erasure of a name in its room, or of a person, removes it then. That can end another customer's link early, for one retention after the upgrade, during which `erase person` also reads all such notes.
The tests are `TestErasingANameReachesANoteOfRelease2` and `TestASweepRemovesTheUnlistedNotesThatMayHaveAName`.
