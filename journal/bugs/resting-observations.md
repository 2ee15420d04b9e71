# A final lost its observations once its lane rested

**Found by** an independent test of verdicts.

**How it showed.** Somebody sent a last report, and was removed ten minutes later, or went on watching on a player that is not measured. Once their lane rested, the verdict on that later time lacked `removed` or `no-reports`.

**Cause.** A rest ended each stay at its last report, so the lane was not asked about any later time.

**Fix.** From cluster version 8, a rest covers all that the backend has remarked on. An older one is asked for four hours more, which is the longest that an unmeasured stay lasts.

**Test.** `TestARemarkIsObservedOnceItsLaneRests`, at both versions.

**Cost.** Questions on the four hours after an old rest load its lane. A removal that is later still is not observed in such a lane.
