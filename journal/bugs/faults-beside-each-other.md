# A list took losses from the fault beside it

**Found by** an independent test of what agents are told, and the pages' own test on new seeds.

**How it showed.** People had one loss of 17 s in a speaker's file, and 14 s of it in a provider's too. Others had 4 s in a relay's file for a fault that followed the relay's, or 42 ms in that of a relay which failed beside theirs. Members of a provider whose host it also failed were told of their downlink, and listed under the host's uplink.

**Cause.** A cohort's list took any member's uplink fault, and a relay's list any doubt that suspected it. A sliver that nobody claimed joined a piece that was itself given away next. And a fault with one culprit had nobody heard for their own share.

**Fix.** A sender's fault with an incident of its own is a rival, and so is a doubt that lies mostly beside the incident. Slivers are given away last. Beside the uplink fault of a sender with tags, a summary or a list hears as many viewers as its budget allows.

**Test.** `TestAProvidersListLeavesOutWhatIsAnotherIncidents` and `TestPagesAgreeWithVerdictsWhereAFaultLiesBesideAnother`.

**Cost.** Those pages can hear up to 200 more tickets in a room that is no crowd, as they already did where two faults overlap.
