# A copy that a vouch left out answered reads

After a mistaken vouch, the copy that was cut off had applied further than the new log reached. It answered reads at the new log's indexes, without the writes acknowledged since.

**Cause.** A read named only an index, and after a fork one index names two entries.

**Fix.** Readers deal in marks, an index with a tag for its era in the top 16 bits (`multiraft/mark.go`), and a copy of another era refuses them. That covers the first round of a ticket, and the later ones that start from what was seen. A request for a snapshot names its era too, as a repair could have fetched the other history.

**Tests.** `TestACopyThatAVouchLeftBehindAnswersNoRead`.

**Cost.** Marks wait for cluster version 3, and are plain indexes until the first vouch. Refusing reads without a leader was rejected: it would trust a clock, and end reads during elections.
