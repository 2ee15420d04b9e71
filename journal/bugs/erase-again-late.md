# A late `erase again` removed a later meeting, or left the earlier one

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** After a restore, an erased room's id was used again before the operator repeated the erasures. The repeat removed the new meeting too. Once it spared that, the earlier meeting's ids and reports stayed.

**Cause.** The new sessions had joined the restored room's lanes, and history and the archive erase by the lane.

**Fix.** A shard counts its restores, and a room's first new session after one opens a lane. If that had joined on the lost cluster, the first to join later opens another. The repeat retires the restored further lanes, and puts an empty lane with a new id in the place of the home.
That takes over the room's directory, and the finals and incidents from after the erasure. The room keeps its `Home`, so the later lanes and their tokens stay.
A restored shard also drops the backup's own freeze, which would have kept such a room from opening a lane for up to 30 s.

**Test.** `TestALateRepeatRemovesTheEarlierMeeting`, `TestALateRepeatOfAnErasureSparesTheNextMeeting`, `TestAFinalThatTheRepeatOfAnErasureOvertookIsNotStored`, `TestNothingErasedComesBack`.

**Not chosen.** Emptying single sessions' slots would leave their reports in the windows and on disk, which would only look like an erasure.

**What remains.** Both meetings can still share a lane, which is then [sifted](erase-again-shared-lane.md).

**Cost.** Each room that is joined after a restore has one or two more lanes, as a rule on another shard. It needs cluster version 3.
