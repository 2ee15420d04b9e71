# After the retention was lengthened, a past room was acknowledged and never served

**How it showed.** An experiment raised the retention from 7 days to 30, and loaded a room of 20 days ago. Every call got 200, and the recording had none of its 241 reports.

**Cause.** The time before which a shard's data is gone never goes back, and the first tick had set it to 7 days ago. Nothing told the backend.

**Fix.** From cluster version 3, a registration gets 400 if all its sessions are new, and lie within the retention but before that time. It says from when reports are kept.

**Test.** `TestAPastRoomIsRefusedThatALongerRetentionDoesNotReachYet` in `internal/cluster/shard`.

**Not chosen.** Moving that time back: rooms and relays' votes of those days have been deleted in part, and tickets would be judged on what is left. Refusing the reports: one wild timestamp would fail its whole request.

**Failed try.** An experiment found that it also refused a wall display which had joined ten days ago and was still reporting. A session that comes alone and has no `left_at` now passes.

**What that left.** A review found that reports of that time were still acknowledged if their registration had a later session too, or only one open session.
From cluster version 4 such a report gets a 400 that names it: `TestAPastStayThatComesAloneIsKeptOrRefusedAfterALongerRetention`.
A 400 ends a client's stream, so only a past stay is refused: one that joined before that time ended and was registered after, and has no earlier report beyond it.
A wrong clock or a backlog costs a live client nothing: `TestALongerRetentionRefusesNoLiveClient`. The backlog's oldest reports have expired, as they would have if they had come in time.

An experiment found that the first version saved a refused request's other parts. The command is now looked through first: `TestNoneOfARequestIsSavedThatHasAReportWhichCannotBeKept`.

**Cost.** Such rooms can be loaded only into a cluster that was founded with the longer retention. Until it has built up, each report's head is decoded twice.
