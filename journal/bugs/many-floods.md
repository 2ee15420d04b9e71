# Twenty small floods of names had their room's timeline refused

**How it showed.** A review had twenty sessions each name just under 8,192 tracks. None [counted for nothing](flood-of-names.md), and together they were more than a lane gives in a grid, so the timeline got 413 for everybody.

**Cause.** The only limit was on each session, and no such limit bounds the sum without hitting real galleries.

**Fix.** If the room names over 100,000 streams or 8,192 relays in a grid's time, the asker asks again with a limit of 512 pairs for each session. A lane that is too full to answer sends just enough names to show that.
The count is over the whole room, and the limit is on one session's own reports, so order, seals and lanes change nothing.

**Test.** `TestManySmallFloodsCostOnlyTheirOwnSessions` in `internal/cluster/shard`, in one lane and in several.

**Not chosen.** Letting each lane lower its own limit: a verdict's digest would then depend on the lanes. Counting pairs in place of names: a real meeting of 600 on 150 relays would lose its audience.

**Cost.** Such a grid takes up to three rounds in place of one. A keynote whose relay gives each viewer ids of their own takes two.

## Hundreds of tiny floods

**How it showed.** The same review had 310 sessions name 512 tracks each, which still got 413.

**Fix.** If a grid is crowded even under the lower limit, the asker finds who was sending, and narrows it to the tracks in their own reports, as a sender's ticket does.
If nobody watches those, as where a relay gives each viewer ids of their own, the earlier answer or refusal stands.

**Test.** `TestHundredsOfTinyFloodsLeaveTheirRoomATimeline`: the timeline, two tickets and the incident, in one lane and in several.
An experiment saw that far fewer sessions pass the limit on a timeline's cells. Such a timeline is narrowed too: `TestDozensOfLastingFloodsLeaveTheirRoomATimeline`.

**Not chosen.** Still lower limits on a session. They would silently drop a gallery's real viewers.

**Cost.** Up to four more rounds for such a grid. It lacks the tracks of a sender who has no report in its time.

## Tiny floods beside a large one, and tracks on many relays

**How it showed.** Both still got 413, as the review had noted.

**Cause.** To leave a flooding session out, a lane lists what all the others took in. That list had every stray, although the grid was narrowed. And many tracks on many relays are few names but too many pairs, so the grid was refused without being crowded, and nobody narrowed it.

**Fix.** The list keeps only enough strays to show that they are too many. A timeline that is refused for its size is narrowed, whatever made it so large.

**Tests.** `TestHundredsOfTinyFloodsBesideALargeOneLeaveTheirRoomATimeline`, `TestInventedTracksOnInventedRelaysLeaveTheirRoomATimeline`.
