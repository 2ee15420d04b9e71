# The loss of two disks undid an erasure, also for later restores

**Found by** an independent test of the operator's tools.

**How it showed.** One copy was down during an erasure, and the other two then lost their disks. After the vouch the room was served again. A restore of a later backup with all the logs served it too.

**Cause.** The list of erasures went back with its shard, and gave the number again. A restore took every erasure up to its backup's number for made.

**Fix.** A restore repeats both erasures of a number that one cluster gave twice. A running node that sees the list go back logs an error, and logs the list again.

**Test.** `TestARestoreRepeatsAnErasureThatItsClusterHadLost`.

**Cost.** None.

## In the running cluster

**Fix.** A node that is vouched for notes that on its disk. Once its copies serve, it reads its own audit files, and repeats the erasures that the list lacks. If it had lost data, it also repeats the list's erasures of the last day, as another shard may have lost them, and is not ready meanwhile. A room in which a later meeting has begun loses only the earlier one's names. An independent test found that a session which was registered ahead passed for such a meeting, so the erasure's own sessions now rule that out. It also found that an erasure which had got 404 was repeated, and took a name that was registered later. So only those are repeated that have ids or sessions, which show that they found something.

**Tests.** `TestAnErasureOutlivesTheDisksOfBothCopiesThatMadeIt` and `TestANodeThatHasLostDataRepeatsTheListedErasures`.

**Cost.** Such a node is ready up to 30 s later.

**What was left.** The other processes serve the room between the vouch and the repeat, which needs every shard. In a room of over 1,000, a registration in that time can leave the erased meeting with all but its names. A false vouch that rolls back another shard than the list's is not noticed. And a log on standard output cannot be read back: all that is left is then just what a cluster without the erasure would have left. `TestAnErasureOutlivesBothCopiesWhoseAuditLogsArePipes` showed that, and was marked as a known bug in 4.0.0.

## Withholding the shards

The remedy above guessed that the vouched node's log would do, and served meanwhile. [Erased data returns](../erased-data-returns.md) has the design that replaced it, and why. A shard that has lost data now shows nothing until the erasures are repeated from records that are sure to be whole, and `erase repeat` takes the logs that the nodes cannot read back.

**Tests.** `TestAnErasureOutlivesBothCopiesWhoseAuditLogsArePipes` and `TestAnOperatorCanSayThatTheLogsAreLostToo`. Their rig now asks for the room every millisecond during the vouches.

## After a false vouch

**Found by** an independent test on real processes. One node was rolled back, audit file and all, and was vouched for while a second was away. The second returned and set its copies aside, but the erased room stayed. Once it repeated its audit file, the default was still open: a log on standard output cannot be read back.

| option | why not, or why |
| --- | --- |
| withhold the shards when a copy is set aside | The cluster would stop just as it heals, and the room has been served by then |
| read the list from the copy that is set aside | After a crash it may not have applied its last commits |
| a second audit log in the node's directory | It would have ids, and take the whole list again at each start |
| **a receipt of each erasure in the node's directory** | Chosen. It has only hashes, and is kept for 30 days |

An erasure succeeds once a majority has its receipt, so the absent node has those that the vouch undid. Receipts only add to what a node repeats. They never settle a vouch, as a disk that was rolled back would claim to have them all. With no vouch open, `erase repeat` now also repeats the list, since another shard than the list's may have been rolled back.

**Tests.** `TestANodeThatAFalseVouchLeftOutRepeatsItsErasuresThoughItsLogIsAPipe` and `TestAnOperatorCanRepeatTheListedErasuresAfterAFalseVouch`.

**Cost.** Each erasure writes and syncs one more small file on each node, and a node reads them all as it starts.

**What no fix can do.** Until the absent node returns, the other two have just what a true vouch would have left, and that must restore service. So they serve the room. If the vouched node's audit file has outlived the rollback, it repeats the erasure, which took about a second in one run.
