# An erased meeting's incident was stored in the next room of its id

**How it showed.** An experiment erased a room and used its id again at once. The erased meeting's incident was listed for some seconds, and posted to the webhook with its sender's id.

**Cause.** A judgement names its room by id alone, and reaches the shard up to a round after it read the reports.

**Fix.** From cluster version 4, a shard drops a room's judgement that began no later than the erasure of that id, and has the slice judged again.

**Test.** `TestARoomTakesNoJudgementFromBeforeItsIDWasErased` in `internal/cluster/shard`.

**Cost.** One lookup for each judgement that is stored.
