# A cohort's fault was missed, or went on in a relay's

**Who found it.** The grader, and an independent test of the pages.

**How it showed.** A provider got no incident if only its uplinks failed, or if a host's fault lay within its own. A relay's failure just after it gave it a second one.

**Cause.** Only what was received left marks. A run of trouble was tried whole or by its worst part, and either could be another fault's.

**Fix.** What is sent leaves marks of its own, which are searched in the same way. What lies beside a run's worst part is tried too. A run loses its end if a relay had failed then, and members fared no worse than others.

**Test.** `TestACohortIsFoundIfOnlyWhatItsMembersSendFails`, `TestACohortIsFoundThoughAnotherFaultHidesItInBothSlices`, `TestARelaysFaultJustAfterAProvidersIsNotPutDownToTheProvider`. The first now has senders on other networks too, as a fault of all senders says nothing of their tags.

**Cost.** A tagged sender leaves one more mark in 30 reports, and a search for incidents takes at least one more round.

**Later.** A member's own outage that began during their cohort's loss still named the cohort. An outage that interrupts lesser trouble, and both begins and ends after the cohort's fault, is now the member's own: `TestAMembersOwnFaultIsNotPutDownToTheirCohort`.

**What is left.** Those senders [kept incidents of their own](cohorts-senders-have-incidents.md) beside the cohort's. A member's own fault of the same kind and the same seconds as their cohort's still names the cohort.
