# A change of settings that was held up could undo a later one

**How it showed.** A review. A request for a retention of an hour waited in the socket of a stopped node, the operator set 30 days at another, and the node went on: the retention was an hour, in 3 of 3 tries.
That needs the connection to stay open, as behind a proxy. With it closed, 0 of 3 landed, but only a race kept them from it. `member remove` and `resume` took the same way.

**Cause.** Nothing in a change said when it was meant.

**Fix.** The map keeps the version that an operator's latest change made, and a change names a version from before it was sent. The directory refuses one that is behind, with no clock involved.
The cluster's own changes of the map do not count. A second copy of a change that is in force succeeds, and alters nothing.
The commands take the version from `/v1/status`, and ask again if that node was behind. A request without one gets that of the process that reads it, and a newer one only while its caller waits.

**A gap.** Such a copy first left the map as it was. An experiment called a held change off at a node that was behind, which looks the same, and the held change still landed. It now counts as a change.

**Tests.** `TestACallOffCountsThoughItsSenderIsBehind`, `TestAChangeThatWasHeldUpUndoesNoLaterOne` and `TestAChangeNamesTheMapThatItFollows`. The stopped node again: 0 of 3.

**Without a version.** A review: such a request, as from the command of release 2.0.0, still landed late if a proxy held it and kept waiting. Nothing in it says when it was sent, and refusing them all would break those clients.
From cluster version 4 the map keeps, for 10 minutes, which settings and nodes a change with a version has named, and one without cannot alter those. So today's commands can call any held change off.
`TestAChangeWithoutAVersionUndoesNoRecentOneThatHadOne`, `TestAHeldRequestWithoutAVersionShortensNoRetention`.

**Two without a version.** A review: nothing orders those, nor one that is held for longer, so a held one could still shorten the retention.
From cluster version 4 a shorter retention needs a version. That breaks the `settings` command of 2.0.0 for this one change, with a message, and it is the only change that loses data.
`TestAHeldRequestUndoesNoOtherWithoutAVersion`, `TestAShorterRetentionNeedsNoVersionDuringAnUpgrade`.

**Not chosen.** A version for every change. It would break every earlier script, and a held change of anything else is seen in `status` and can be made again.
Refusing only a change that undoes an earlier one: a script would pass its trial, and fail on the day. A vouch is not ordered: it changes no map, and no command undoes it.

**Cost.** Each command first asks for the status, which takes a second while a node is away.

## A change that was made was answered as not made

**How it showed.** Once, on a starved machine with broken links, a removal took effect and was answered and audited as `not_found`.

**Cause.** A process sends a change to the directory again when the answer is lost, and the directory judged each copy anew. A drained node leaves the map at once, so the second copy found no such node.
With a version it got 409, "this one was not made". A copy of any other change could get that too if a later change had come between, and one without a version could then be made twice.

**Fix.** Each request gets a random id, and the map keeps those of the latest 64 changes. A copy of one that was made succeeds, and alters nothing. A leader of release 4.0.0 drops the ids, and acts as before.
The commands also send a slow request to a second node, which is another request. So `member remove` and `replace` take `not_found` for success if `status` listed the node before, and a later map does not.

**Not chosen.** Taking `not_found` for success after any lost answer mends only removals. Knowing a copy by its content and version would take a new drain, sent from a node that is behind, for one that has since been undone.

**Tests.** `TestARemovalWhoseAnswerWasLostSucceeds` gave both wrong answers before the fix. The others are `TestACopyOfAChangeThatWasMadeSucceedsAndAltersNothing` and `TestARemovalThatAnEarlierCopyHasMadeSucceeds`.

**Cost.** The map grows by at most 600 bytes.
