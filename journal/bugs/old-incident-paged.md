# An erasure paged for an old incident

**Found by** an independent test of what operators are told.

**How it showed.** After a restart, erasing an unrelated room raised `freezeframe_relay_incidents_total` for an incident of half an hour before.

**Cause.** The erasure had the relay's case judged again, and the monitor took for new whatever it did not remember.

**Fix.** On its first judgement of a relay's case that has incidents, the monitor asks which are stored.

**Test.** `TestAnIncidentThatWasStoredBeforeIsNotCountedAgain`.

**Cost.** One read for each such case.
