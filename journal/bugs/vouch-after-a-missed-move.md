# No vouch helped a copy that had missed a move

**Found by** an independent test of operating a cluster.

**How it showed.** A node was down while another was drained. After a power cut that took one more disk and left one node away, every `vouch` exited with 0, and three shards stayed down.

**Cause.** A vouch needs a majority of the voters that the copy knows. Those included the drained copy, which was deleted, and not its heir, which had lost its log and could not tell of the move.

**Fix.** If the map says that a voter has been dropped, those that are left are no majority, and no peer knows better, the vouch goes by the map's members.

**Tests.** `TestAVouchBringsBackAGroupWhoseSurvivorMissedAMove`.

**Cost.** It changes only a vouch that could not succeed before, and was not timed.

## The heir could wait for ever to join

**How it showed.** That test failed once in CI. The emptied heir said for a minute that it had not found its cluster, and `status` never asked for its vouch.

**Cause.** An empty node takes the latest map of the first round of hellos that gives one. If only the survivor had started, that map was from before the heir had joined, so the heir asked to join.
The directory needed the heir's own copy to elect a leader, so nobody answered. The heir heard of the later map within a second, and went on waiting. An operator would have been stuck in the same way until they restarted it, and nothing told them to.

**Fix.** A node stops asking once any map lists it.

**Test.** `TestAnEmptiedNodeThatFirstSawAMapFromBeforeItJoinedFindsItsPlace` starts the nodes in that order. Without the fix it fails with CI's message.

**Not chosen.** Waiting for all seeds before taking a map. A seed may be dead, and the later map may be at a node that is no seed.
