# A late `erase again` left an erased meeting that shared a lane with a later one

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** A review of the [earlier fix](erase-again-late.md) found it. A backup can hold a session that was registered ahead, and joins after the erasure. Or it lacks one of the earlier meeting, which is renewed among the later one's. The repeat then took only the earlier names, and gave 409.

**Cause.** History and the archive erase by the lane. When such a session is registered, nothing says where the erasure will fall, so no choice of lanes parts them.

**Fix.** The repeat reads the later sessions' reports, and puts them in the log as one command. Each copy then empties the earlier slots, starts the lane's history again under a new id, and drops the old id as it would an erased lane's.
The lane keeps its id, slots and ledgers, so tokens, dedup and the watermark hold. Its votes before the erasure become anonymous marks.
Two checks guard the later meeting. The copy that reads must find as many reports as the ledgers count, and the command does nothing if any of those sessions has saved another since. Only then is the lane paused, and the command made again.

**Tests.** `TestALateRepeatPartsTwoMeetingsInOneLane`, `TestALateRepeatLosesNoReportOfAMeetingThatGoesOn` and `TestALateRepeatRemovesTheEarlierMeeting` in `internal/server/node`. `internal/cluster/shard/sift_test.go` holds sifted rooms against `diagnose`, with seals and restarts.

**Not chosen.** Each copy could rewrite its own blocks, but its seals would then wait for the archive. Dropping the old blocks and keeping the id would let a copy that sealed later take the leader's new pack for erased, and overwrite it.

**Failed try.** The note that a lane's earlier votes have gone was first put under the lane's own id. It merged with the later meeting's notes, and another room's incident was not judged again.

**What it broke.** An experiment found two faults in the first version, both with thin backups.

| fault | fix | test |
| --- | --- | --- |
| After a thin restore it read the earlier meeting's blocks, which the first erasure had overwritten, and got 503 for good. `erase again` stopped there, and left the erasures behind it undone | It reads only from the later sessions' first report on. The command gives every erasure a try before it insists on any | `TestALateRepeatNeedsNoneOfTheErasedMeetingsReports`, `TestARepeatThatKeepsFailingHoldsUpNoOther` |
| Dropping the old id overwrites the later meeting in the archive too, so a thin backup from before the sift lost it | A shard keeps the time of its last thin backup, and gives 409 if that may refer to those reports. An upgrade counts as one, since 2.0.0 took no others | `TestALateRepeatSparesALaneThatAThinBackupNeeds`, `TestASiftThatAThinBackupHasOvertakenDoesNothing` |
| The same held for a whole backup that had yet to copy those packs | It fails | `TestABackupFailsThatASiftHasOvertaken` |

That 409 left the earlier meeting served. From cluster version 4 such a lane is sifted all the same, and the old id is dropped but for its extents that reach the later meeting's first report.
The lane keeps that id, so erasing the room overwrites them too. One extent, or one block, can hold both meetings: that is part of the backup, so it stays, unserved, and the command says so each time.
Tests: `TestALateRepeatPartsTwoMeetingsThatAThinBackupHolds`, `TestALateRepeatSaysWhatTheArchiveKeepsForAThinBackup`, `TestALaneIsSparedInTheArchiveFromATimeOn`.

**Cost.** 720,000 reports of two tracks took 1.0 s to read and 0.8 s to apply, which holds up their shard, and 0.8 MB of log.

**Large meetings.** Moving must fit one request, so a lane that would keep over 96 MiB, about a million small reports, gets 409. A review found that a meeting of 280 that was registered ahead reaches that in an hour.
From cluster version 4 a restored lane takes a new id in history at its first report, and is read under both. If the block lists show that the meetings lie apart, the sift drops the old id, and moves and pauses nothing.
`TestAMeetingThatWasRegisteredAheadIsPartedAtAnySize`, `TestAReportOfTheEarlierMeetingAfterTheRestoreIsSiftedOutToo`. A question on such a lane takes two listings.
Dropping one id's blocks by time was not chosen: a pack can take blocks of both meetings between the check and the command.

**What remains.** If the earlier meeting also reports into that lane after the restore, the later one must still be moved, and the limit holds: `TestASiftThatWouldKeepTooMuchIsRefused`.
`TestAnErasedMeetingThatReportsAfterARestoreIsPartedAtAnySize` is expected to fail for that, and `TestALateRepeatTakesAMeetingOutOfABlockThatAThinBackupNeeds` for a part of a pack that holds both meetings.

**Why the large lane stays.** Every copy must hold the later meeting under its new id before any drops the old one. One command makes that atomic, and its size is bounded by the log and by the 5 s pause.
Several commands need a half-moved lane that seals, snapshots, backups, expiry and a second erasure all understand. A fault there loses a live meeting's reports. The present limit only keeps unnamed reports until they expire, and says so.

**Why the shared part stays.** A thin backup is a file that the cluster cannot change. It names the part by its offset and the checksum of its index, and it holds both meetings' sessions with their counts of reports.
The sessions of a page are coded against each other, so the later meeting cannot be decoded without the earlier one's bytes. Overwriting them loses acknowledged reports from that backup, and keeping them keeps erased ones.
The cluster does not know whether the backup is still wanted, so it keeps them, unserved.
