# A provider's incident started with a relay's earlier fault

**Found by** an independent test of verdicts, on a cluster under load.

**How it showed.** A relay had been failing for 12 s when a provider failed all its 28 viewers for 6 s. The provider's incident started with the relay's fault, and none of 20 members on other relays got `cohort`, since their episodes did not begin with it.

**Cause.** A run is the seconds in which a fifth of the members are in trouble, and the relay had that many. A member counts as hit by a third of a run's seconds, so the whole run was proven by the last six. Only a run's end was ever cut back for a relay's failure.

**Fix.** Its start is cut back too, for as long as some relay failed most of its other people and the members on the remaining relays were well.

**Test.** `TestACohortsIncidentDoesNotStartWithARelaysEarlierFault`.

**Cost.** None: 56 simulated fleets with cohorts and relays have the same counts of right verdicts and of incidents with it and without.

**What failed, or is left.** I first asked that the relay had failed 85% of the others, as the cut at the end does. The relay in the recording failed about three quarters.
