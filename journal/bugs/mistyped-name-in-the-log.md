# A name that was given as an id stayed on the disks

**How it showed.** A review. `erase person "Anna Kowalska"` gets 404, and left the name in every shard's log. As a rule that is soon cut, but for a node that is away it is kept, up to the retention. Erasing her by her id then cleared only the shards of her rooms.
A name in place of a room's id, or with an unknown room, stayed in one shard's log. And an erasure that got 503 kept what was typed in the audit log, for good.

**Cause.** Only a command that removed something had the log dropped. The audit log kept a failed erasure's ids because a part of it may have been made.

**Fix.** From cluster version 4, the command that goes to every shard has a hash, which is all that they use. The commands on one room leave the log as an erasure does, whatever they find.
The audit entry of a 503 has the hashes in `detail`.

**Tests.** `TestANameThatIsGivenAsAnIdLeavesTheDisks` in `internal/server/node`, `TestAnErasureThatFailsLeavesNoNameInTheAuditLog` in `internal/server/httpapi`.

**Not chosen.** Dropping every shard's log at each `erase person`: a node that is away would then have to fetch all its shards. The hashes in the entry's own fields: `erase again` would make an erasure that had failed.

**Cost.** The entry of a failed erasure no longer shows its ids. The repeat that succeeds does.
