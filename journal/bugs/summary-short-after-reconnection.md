# A summary counted too little when everybody reconnected

**Who found it.** A comparison of summaries with the simulator's own record of the harm.

**How it showed.** Summaries of `everybody-reconnects` had as little as two thirds of the time that one track alone had lost.

**Cause.** A reconnection counted until the new connection was up. The picture then still waits for a key frame, and the new connection's counters book no freeze for that.

**Fix.** It counts until the first frames are decoded, within that report by their number.

**Test.** `TestASummaryCountsMostOfTheTimeLostWhenEverybodyReconnects`.

**Cost.** Some summaries now count more than the harm, as the figures below show.

**Outcome.** Over seeds 630 to 641, summaries have 66% to 136% of the harm on all tracks together, and 100% at the median. Before, they had 52% to 113%, and 82% at the median.
