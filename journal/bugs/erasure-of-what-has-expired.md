# An erasure that got 404 was not repeated after a restore

What this says of `erase again` is superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An experiment took a backup, let a person's sessions expire, and erased their name, which failed as there was no such participant. After a restore, `erase again` found nothing to repeat, and the name was served.

**Cause.** An unknown id may be a mistyped name, so a refusal's audit entry left it out.

**Fix.** The entry has hashes of the ids. `DELETE /v1/hashed` has the restored shards turn them back into ids, and then makes the ordinary repeat.
A hash starts with that of the people index, so a person costs one look-up for each day. A room costs a pass over the lanes' names.
If only notes are left of a person, no id can be had, and the rooms that quote the hash lose their notes.

**Not chosen.** Logging the id would put names in a log that promises none. A command that erases by hash would have doubled every step of an erasure.

**Tests.** `TestErasuresThatFoundNothingAreRepeatedAfterARestore`, `TestARepeatByHashReachesANoteThatOutlivedTheSession`, `TestAnErasureOfSomebodyWhoHasExpiredCanBeRepeated`.

**Cost.** A 404 waits for its entry to be synced. Whoever has the log can confirm a guess of a mistyped name, as with a tombstone.

**A gap.** A second experiment loaded a finished meeting under such an id after the erasure, and the repeat took its names and issued verdicts. A room that was made after the erasure is now left alone, as `TestErasuresThatFoundNothingAreRepeatedAfterARestore` shows.

The same experiment showed that 3.0.0's `erase again` took the entry of a repeat on notes for a whole room's erasure, as it had no participant. It now has the hash there, as `TestARepeatByHashReachesANoteThatOutlivedTheSession` checks.

**A second gap.** A third experiment loaded the room at once, and the repeat deleted it with its reports. The erasure had the gateway's time, and the room that of its shard's last tick, up to 250 ms earlier. A second answer on an erased room did the same.
An erasure that finds no room now takes that shard's time too, so no clocks are compared. It waits for a new shard's first tick: with the proposers' clocks until then, the test failed in 2 runs of 25.
That is `TestARepeatSparesARoomThatWasMadeJustAfterAnErasureThatFoundNothing`.
