# One short report stopped a shard's seals for good

**Found by** an independent test of the upgrade from 4.0.0.

**How it showed.** Twelve viewers each sent one report of 0.3 s just before the cluster's version rose. Nine shards then never sealed again, through restarts too. Every backup failed, and an erased name stayed on the disks.

**Cause.** Release 4.0.0 gave such a report a vote, and the recount took it back in the same open page. A block of only such pages covers no time, history refuses that, and a seal tries for ever.

**Fix.** `Sealed.Blocks` leaves such a block out. Empty pages in other blocks stay, so that every block which 5.0.0 can write keeps its bytes. History's other checks cannot fail for votes: no second is negative, and the made-up lanes are sorted.

**Recovery.** A stuck shard's log still has all that it could not seal. On real processes, a cluster was rolled from 4.0.0 to 5.0.0 until it was stuck, took a further report, and was rolled to this release. It had that report, its backup succeeded, and the erased name left the disks.

**Status.** The report said that this did not show, but it did: `status` exits with 1, and has "it cannot seal reports into its history" with the shards and the reason. Nothing was changed there.

**Test.** `TestAShardSealsThoughTheUpgradeHasTakenBackAllItsVotes` in `internal/cluster/shard`.

**Cost.** None.
