# Somebody whose token came late was told that she was not in the room

**Found by** an independent check of a cluster's answers under load.

**How it showed.** An outage held up a registration for 38 s, in which the host's uplink failed. Her final verdict was "No episode: Anna was not in the room at that time".

**Cause.** The time from `joined_at` to the first report counted as missing only if that report's `seq` was above 0. A client is made with its token, so it begins at 0 however late that is.

**Fix.** That time is missing whenever it is over 10 s, less what another session of the person's covers. The verdict is then `inconclusive`, and says so.

**Test.** `TestTheTimeBeforeALateFirstReportIsNotCalledHealthy`.

**Cost.** A wait in a lobby leaves the same reports. So a healthy ticket whose span covers one is `inconclusive`, if the person was registered before it. No recorded case has such a wait.

**What failed, or is left.** She does not get the room's fault, as nothing shows that she was connected then.
