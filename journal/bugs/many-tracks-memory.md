# One viewer's invented tracks exhausted the nodes

**How it showed.** A viewer within its rate limit named 256 new lossy tracks in each report. With no ticket asked, three nodes passed 2 GiB each within 5 s, and went on growing.

**The cause.** A new track costs ten bytes to send and a kilobyte or two in the windows. The monitor then asked for a grid of them all, and neither a lane's reads nor its answer had a bound.

**The fix.** Three bounds, since a log may hold such reports already:

- A gateway limits the names that are new to a session (`ingest/names.go`). It remembers names only for sessions that change their layout much, so paging through a gallery is free.
- A lane refuses a grid of over 150,000 streams before it builds it, and stops reading history for a question at 384 MiB.
- Judgements of incidents borrow their memory, as [tickets](gallery-hour-memory.md) do.

The same flood now gets 300 reports in, and the nodes peak at 310 MiB, under `GOMEMLIMIT=3686MiB`.

For a while they peaked at 1,515 to 1,879 MiB. The flooder's reports overlap, so each grid was pruned of them. Pruning unpacks a lane's whole answer, here 76,800 streams,
and the monitor asked several at once. That was two thirds of the heap. It ended when a flooding session's streams were left out before the grid is built.

**Not chosen.** Leaving such a session out of the windows. Whether its tracks are new depends on its other reports, and so on how they fell into blocks. Verdicts would differ between copies.

**Tests.** `TestNewNamesHaveARateLimit` and its neighbours; `TestStoredReportsOfInventedTracksCostAQuestionLittleMemory`.

**Cost.** The limit is for each gateway. A session that floods through five or more of them, or dates hours of new names at one time, can pass a lane's bound.
That room's timelines and incidents for that time are then refused. Its other people's tickets are answered, as those ask for the sender's own ids.

## Siblings

Seven kinds of flood were then sent to three real nodes, each with four threads and `GOMEMLIMIT=1800MiB`, and each question was asked eight times at once.

- Lossy reports of one layout, scattered in time, named nothing new. Their block stored no windows, so each question rebuilt 700 MB, and after the seal the whole room got 429.
  Such a block now stores them, a rebuild heeds the deadline and the bound, and an entry that is too large for a cache no longer empties it (`TestLossyReportsThatAreScatteredInTimeCostAQuestionLittleMemory`).
- A new layout in each report made tickets on that person hold 140 MB each while they waited for memory. One with so large an answer is now refused at once.
- Sent tracks were not charged to a session's rate; now they are. A session too large to read failed its room's moments and, if it listed itself as a sender, its timelines.
  Those now leave it out (`TestASessionThatIsTooLargeToReadFailsNoViewOfItsRoom`).
- The most waiting reports that a session may have add up to a second to each ticket in its room, since their windows are made for each round. A lower bound would refuse real backlogs.

## Still open

Past a lane's bound, the flooder's room has no timeline or incident for that time (`TestAFloodOfNewTracksLeavesItsRoomATimeline`, marked as a known bug).
A fix would leave a session of over 1,024 streams out of every grid, as probes do. That changes the rules, and the lane must then count that session's share of the real streams without holding its flood.
