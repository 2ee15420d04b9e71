# A vouch for one node rolled back the other two

One node had a flipped bit in its log and was cut off, while two served. `status` advised `vouch`. When the network healed, both whole copies deleted themselves.

**Cause.** The vouch began an era at once, with no testimony. The copy's machine was ahead of its damaged log, so it moved the log's base into the new era, which outranked every real log.

**Fix.** A vouch is acted on only while a majority has answered within 2 s (`multiraft/vouch.go`). Until then it is kept, and it is not used if all peers answer. The base moves only if no peer has a leader, and for a copy that has lost data only once every peer has answered or the loss is accepted. `status`, `/readyz` and the alert advise a vouch only for a group with no leader.

**Tests.** `TestAVouchForOneCopyDoesNotRollBackTheOtherTwo`, `TestAVouchForOneNodeLosesNoRoomThatTheOtherTwoHave`, `TestStatusDoesNotAdviseAVouchWhileEveryShardHasALeader`.

**Cost.** None: fewer than a majority could not have served anyway. Dropping an early vouch was rejected, as after a power cut the first node is often vouched for before the second has started.
