# A cohort's members got inconclusive, and the grader called that right

**Who found it.** A review of what the tests accept.

**How it showed.** With tags, one ticket in ten in those fleets was such a verdict.

**Cause.** A relay that the control had acquitted was still accused by the room, and stayed a rival. The truth accepted inconclusive for every member.

**Fix.** The tables pass over an acquitted relay. That alone made four times as many verdicts wrong, since a sender whose downlink fails waits and hears nothing too. So `facts_widespread.go` weighs the two ends of the stream against each other. The truth no longer accepts inconclusive for a member, and the grader's target counts a false "No episode".

**Test.** `TestTicketsInAFaultThatManyShareGetTheirAnswer`, `TestInconclusiveIsNotRightForACohortsMember`.

**Cost.** Three new kinds of wrong verdict, which are described below. It was not timed by itself.

**Later.** These changes brought in three wrong verdicts, of which [two were soon fixed](acquittal-convicts-others.md). In the third, `failedSomePeople` convicted a relay that had nearly all of a provider's people. The other relays had so few rooms that their health showed nothing, and the control now says so: `TestAProviderThatSinglesPeopleOutOnOneRelayIsNotTakenForIt`.

A sender also got "No episode" when their relay failed their viewer and one of its two other rooms. Such rooms, or several in step, now leave the relay a suspect: `TestASenderIsToldOfARelayThatFailsOneOfTheirViewers`. I first took that for a twin of the viewer's downlink, but the two recordings differed.

Both verdicts are now `inconclusive`. Some targets are still missed: see [the figures](../../docs/accuracy.md).
