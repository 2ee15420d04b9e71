# A storm of joins starved reports

**Found by** [the overload trial](overload-trial-4.0.0.md), in `triple`.

**How it showed.** While 130,000 joined three nodes on one core, these saved 200 to 1,400 reports a second, and about 50,000 afterwards.

**Cause.** A leader had one line and one window for all commands. Senders of reports slow down when they are refused, and senders of registrations do not.

**Fix.** Compressed reports have a line and a window of their own, and small commands take from neither. The storm now leaves them 7,000 to 18,000 a second. Leaving only the small commands out of the window was tried first, and still gave 300.

**Test.** `TestAStormOfOneKindOfCommandLeavesTheOtherItsWindow`.

**Cost.** A read may wait behind two windows. Reports take CPU from the joins, so the storm may last longer.

**What is left.** The joins still take most of the core. If they last far into the minute that `triple` measures, it misses its rate. Up to a fifth of the registrations are refused and parsed again, and a longer wait for them was not tried.
