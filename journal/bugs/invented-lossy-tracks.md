# Invented lossy tracks held up other rooms' incidents

**How it showed.** An experiment had 12 sessions in each of 8 rooms post 16 reports of 256 lossy tracks, each with a new id. An honest room's incident then did not open in 85 s, and those rooms' timelines were refused after 13 to 18 s.

**Cause.** An episode named all 49,152 streams. Its list was searched for each new one, and again for each track of the room.

**Fix.** An episode names 32 streams of each kind. A witness who lost another is still matched by its kind. Judging such a room takes 12 s of CPU, where it was stopped after 230.

**Test.** `TestInventedTracksNeitherSwellAnEpisodeNorCrowdOutItsSpeech`.

**Cost.** None for a sender with up to 32 tracks of a kind.

## They still held all the monitor's turns

**How it showed.** The work was now linear, and still large. With eight such rooms, another experiment saw the honest incident after 23 s, against 1 s.

**Cause.** Judgements took their turns in order, and each of those rooms' held one for 10 s.

**Fix.** While no turn is free, a case gets one of two express turns of 0.5 s. If that is too short, it waits for a regular one. In one run each on a crowded machine, the experiment saw the incident after 37 s without that, and after 2 s with it.

**Test.** `TestCostlyCasesHoldUpNoCheapOne` in `internal/cluster/monitor`.

**Cost.** Up to four more judgements at once, and 0.5 s wasted on each costly case that finds no turn.

## A larger honest room still waited

**How it showed.** A case that takes over 0.5 s does not fit an express turn, and waited behind every slice of those rooms for as long as they went on.

**Fix.** A room whose judgement has taken 4 s gets its turns from a separate pool for five minutes.

**Test.** `TestRoomsThatAreCostlyInEverySliceKeepNoOtherRoomWaiting`.

**Cost.** Up to half as many more judgements can run at once. Nothing shows a room's cost before its first judgement, so those first ones still hold the common turns, once.
