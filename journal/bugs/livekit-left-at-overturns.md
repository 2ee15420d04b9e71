# The LiveKit recipe revised finals, and one dead server stopped it

**Found by** an independent test of the connectors, and a reading of LiveKit's source.

**How it showed.** One viewer was let in though her registration had failed. Six minutes after she left, `reconcile` sent her `left_at`, and the others' final verdicts became `revised`. And if one room's list failed, nobody in any room got a `left_at`.

**Cause.** The `left_at` was her session's first registration, and so a late one. The failed list ended the whole look.

**Fix.** The recipe follows only sessions that were registered, and passes over a room whose list fails.

**What is left.** A registration that timed out and yet landed gets no `left_at`, which delays that room's finals by the allowance. With Redis, LiveKit goes on listing the people of a crashed server, and the page says so.

**Test.** `web/client/test/manual/livekit.test.ts` runs the page's code for both.
