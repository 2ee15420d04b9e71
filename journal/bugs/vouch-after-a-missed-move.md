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

## A survivor whose machine was ahead of its log never led

**How it showed.** Looping that test on crowded cores, to reproduce the failure above. In 8 of 320 cases both vouches were taken, the shard got no leader, and `status` asked for nothing more.

**Cause.** The move had no part in it. A follower applies what the other two have committed before its own fsync, so a power cut can leave its machine's checkpoint ahead of its log. Such a copy must not lead, and as a rule a peer's log fills the gap.
Here one peer was empty and the other away. A vouch moved the log's base up to the machine only for a copy that knew it had lost data, and this one had lost nothing that it had promised. The shard stayed down until the absent node returned.

**Fix.** Any copy whose machine is ahead of all the logs that answer moves its base. That outranks the absent copy's log, which may have more. So a plain vouch is kept until a peer has acted on its own, which for an empty disk takes `--accept-loss`.
The operator's commands are the same whether or not the machine is ahead, and in either order.

**Not chosen.** Moving the base at the survivor's plain vouch: a truthful vouch would then lose what the absent node brings back. Calling the survivor lossy: the operator would be told that a whole disk had lost data.

**Tests.** `TestAVouchBringsBackASurvivorWhoseMachineIsAheadOfItsLog` and `TestAMachineThatIsAheadOfItsLogOutlivesBothOtherDisks` hold one fsync back in the simulation, and each failed for all 40 seeds.
`TestAVouchForAMachineThatIsAheadOfItsLogGivesUpNothingThatTheAbsentCopyHas` guards against the first of the two other fixes.

**A hole in that fix.** A kept vouch was also acted on once all copies answered. If the absent node first started without its volume, the survivor moved its base, and what that volume held was set aside when it came back.
A review found this before the release, and `TestAVouchThatWasKeptGivesNothingUpWhenTheAbsentNodeStartsWithoutItsDisk` failed for all 40 seeds. Such a vouch now waits for a peer's own, whoever answers.
