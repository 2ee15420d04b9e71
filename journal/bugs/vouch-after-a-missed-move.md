# No vouch helped a copy that had missed a move

**Found by** an independent test of operating a cluster.

**How it showed.** A node was down while another was drained. After a power cut that took one more disk and left one node away, every `vouch` exited with 0, and three shards stayed down.

**Cause.** A vouch needs a majority of the voters that the copy knows. Those included the drained copy, which was deleted, and not its heir, which had lost its log and could not tell of the move.

**Fix.** If the map says that a voter has been dropped, those that are left are no majority, and no peer knows better, the vouch goes by the map's members.

**Tests.** `TestAVouchBringsBackAGroupWhoseSurvivorMissedAMove`.

**Cost.** It changes only a vouch that could not succeed before, and was not timed.
