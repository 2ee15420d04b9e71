# A learner ahead of both voters left a shard with no leader

Two nodes were gaining a third, and the leader lost its disk. No one could reach the learner's log, which set the floor, and `vouch` did nothing.

**Cause.** The learner got what the leader had synced, which the other voter might lack. And a vouch acted only on a copy in quarantine.

**Fix.** Beside fewer than three voters, a learner gets only committed entries. A vouch also ends the wait of a copy whose floor no voter that it hears can reach, as when the peer that set it dies.

**Tests.** `TestALearnerThatIsAheadOfBothVotersDoesNotStopTheShard`, `TestAFloorThatADeadPeerSetCanBeVouchedAway`.

**Cost.** That learner is one round trip further behind.
