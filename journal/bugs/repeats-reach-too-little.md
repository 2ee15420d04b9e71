# After a false vouch, older erasures were not repeated

**Found by** a review of the bugs that the journal left open.

**How it showed.** A node whose audit log is on standard output kept its receipts for 30 days, whatever the retention. And of the erasures that the list still had, only the last day's were repeated, however old the snapshot was or however late the absent node returned.

**Cause.** Both bounds were guesses, as nothing said how far a shard had gone back.

**Fix.** Receipts outlast the retention. The list is repeated from the time at which the shard's [era](../one-shard-goes-back.md) began to lose entries, if that is earlier.

**Test.** `TestAReceiptIsKeptForAsLongAsASnapshotCouldHoldWhatWasErased` and `TestErasuresAreRepeatedBackToTheSnapshotOfAFalseVouch`.

**Cost.** A node that has set a copy aside repeats the list back to any shard's last vouch, while the cluster serves.
