# One session's invented names had its room's questions refused

**How it showed.** A session named 180,000 tracks, and its room's timelines and incidents got 413. One that named 81,000 relays did that to the host's ticket.

**Cause.** A grid has a line for each stream on each relay, and a lane refuses one of over 150,000. A ticket left out invented tracks, as it knows the sender's. Nothing else could.

**Fix.** A session that takes in over 8,192 pairs of a stream and a relay in a grid's time counts for nothing in that grid. The lane builds the grid from the lines that the others had, and takes that session's share out of them.
The rule needs only the session's own reports, so lanes, seals and `diagnose` agree. A small room's timeline is then estimated, as its count would read the flood.

**Test.** `TestASessionThatFloodsItsRoomWithNamesCountsForNothing` and `TestAFloodOfNewTracksLeavesItsRoomATimeline` in `internal/cluster/shard`.

**Cost.** One more pass over the intervals of watching in a room with many names. A lane still reads the names, about 100 bytes each, so millions in one question's blocks get 413. Many sessions that each stay just under the limit have [a rule of their own](many-floods.md).
