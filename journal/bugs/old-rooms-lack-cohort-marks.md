# A provider's fault from before the upgrade stayed sixteen senders' faults

**Found by** an independent test of the upgrade from 4.0.0.

**How it showed.** One person in each of 16 meetings got no upload through for 20 s. After the upgrade the cluster kept 16 final incidents of senders, where `diagnose` found the provider's one.

**Cause.** There were three. Release 4.0.0 left no mark for a sender who had lost the connection, and the pass after the upgrade added only votes. That pass also noted no case of the cohorts.
With both mended, the provider's incident came and the sixteen stayed. Rooms' cases share a search for 30 s, which is known by the votes that it covers. A late mark with no vote leaves that key as it is, so the cases were judged again on the search from before. A late report of somebody who only sends could do the same in any cluster.

**Fix.** From cluster version 8 the pass adds the marks that a lane's sheets lack, and notes the cohorts' case wherever a tagged report shows trouble. A room's case that read the cohorts counts as begun 30 s earlier, so it is judged again until its search has the mark.

**Tests.** `TestTheUpgradeAddsEachMarkThatRelease4LeftOutOnce`, `TestNewRulesSeekTheFaultsOfCohortsAgain` and `TestAJudgementOnASharedSearchIsMadeAgainUntilThatHasALateMark` in `internal/cluster/shard`.

**Left.** A report that had no connection and also counted lost packets has its mark from 4.0.0, which lacks the flag that nothing came. A mark cannot be taken back.

**Cost.** The pass has the cohorts' cases judged again, and a tagged sender's case is judged repeatedly for 30 s after a late mark on its time.
