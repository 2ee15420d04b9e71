# A link made during an erasure kept the name

**How it showed.** In 9 of 10 erasures, a verdict that was issued or shared meanwhile still gave the name.

**Cause.** The verdict was judged before the erasure, and its note stored after it.

**Fix.** A home lane counts the erasures of names that have ended. A note carries the count from its ticket's first round, and a stale one is refused with 503.
An erasure ends at the home, after the further lanes, as a ticket can read the name there until then. For the same reason a first round that asked all lanes at once is asked again if the count has moved since the process last heard it.

**Test.** `TestALinkMadeDuringAnErasureDoesNotKeepTheName`, `TestANoteIsStoredOnlyIfNoErasureHasEndedSinceItWasRead`, `TestNothingErasedComesBack`.

**Not done.** Reading the count before each ticket is simpler, and costs every ticket a round.

**Cost.** One more command for the erasure of a name. It needs cluster version 3.
