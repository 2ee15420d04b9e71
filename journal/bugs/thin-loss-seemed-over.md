# A sender's thin loss seemed to be over, at some times of day

**How it showed.** The room that the manual plays, `uplink-cap` with seed 1, was `inconclusive` for about one opening time in 120. That made a test of the chart unsteady.

**Cause.** Once a sender has backed off behind a cap, it loses two to four packets a second. Only a report with five counted as lossy, so the loss seemed to end 7 s before the episode did.
That is the mark of a second fault if the viewers lost 40% or more. They lost 39 to 42%, as the simulator's frames fall by the clock.

**Fix.** A loss is over only once three reports together have no more than stray loss. A single report still says until when it surely went on, which other facts need.

**Gain.** All of 5,000 random opening times are right. On new seeds, three more of 5,386 tickets on single rooms were decided, and none was lost.

**Test.** `TestTheManualsRoomIsJudgedRightWheneverItOpens`.

**Wrong guess.** I took it for the cutting of an episode at fixed times. It was the reports that differed.

**What is left.** The very same reports can still be judged differently at another time of day, as grids count whole seconds and probes whole ticks. A storm's tickets share their questions only because of that.
I moved 2,060 tickets' recordings, of the groups `basic` and `pairs`, by 0.25, 0.5, 0.75 and 3.1 s. Two were `inconclusive` at some of those times and right at the others. None got another culprit.
