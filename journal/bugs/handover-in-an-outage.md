# Leaderships moved for a load that had gone

**Found by** [the overload trial](overload-trial-4.0.0.md), in `cut`.

**How it showed.** There were 2 to 4 elections, the first about 30 s after the start, and no node logged a silent leader. I first suspected the disk, and was wrong.

**Cause.** The directory moves leaderships once the load has been uneven for 30 s. The rates are means that fade slowly, so they stayed uneven while no report came.

**Fix.** The whole load must also have stayed within a factor of 1.5.

**Test.** `TestOnlyALoadThatLastsMovesALeadership`.

**Cost.** A load that changes quickly is evened out only once it has settled.
