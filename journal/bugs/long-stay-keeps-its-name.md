# `erase person` missed a long stay

**How it showed.** An experiment registered a session that had joined 12 days before, with its `left_at`. Two seals later the search for its id was empty. `erase person` succeeded, and the name was still served.

**Cause.** The erasure goes by the people index, whose postings go two days after their day has expired. Only a registration without `left_at` made a later one. A session that reports for long on one token, or that a wrong time keeps, lost its last posting too.

**Fix.** From cluster version 3, a first registration always has a posting on its own day. A lane's daily Expire gives one to each session that it keeps although its `joined_at` has expired. At the upgrade each shard reads its rosters once, for sessions that had joined over a day before their lane was made.

**Not chosen.** To have the seal keep the postings of sessions that are still there. It would read a roster for each, and a search could miss one that moves to another day meanwhile.

**A second try.** An experiment then found that the pass missed lanes of release 1.0.0 that 2.0.0 had indexed, as they do not say when they were made. Their last clearing out, which is no earlier, stands in for that.

**Test.** `TestASessionIsFoundByItsIDForAsLongAsItIsKept` in `internal/cluster/shard`.

**Cost.** A posting a day for each such session, and that one pass, at 2,000 sessions a tick. Until it ends, a stay that release 2.0.0 lost can still be missed.
