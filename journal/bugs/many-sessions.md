# A participant of 60,000 sessions held a ticket for seconds

**Cause.** For each silent session, the search for the next one went through all the others.

**Fix.** That is a binary search. A sender's silent sessions from before any that reported are left out. A participant with over 1,024 sessions in the time that is read
is not one person: none of their reports is read, and their ticket is `inconclusive` (`not-one-client`).

**Test.** `TestAVerdictOnAParticipantOfManySessionsEndsSoonAfterItsDeadline`.

**Cost.** A backend that gives every guest one participant id gets no verdict on that id.
