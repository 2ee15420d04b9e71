# Names in the audit log

**How it showed.** A ticket that was asked back left `"room":"Anna Kowalska"`, and other words of its text.

**Cause.** The guess at the room, by which a ticket queues, was also the entry's. And a name given as an id was dropped only if the refusal said that it was unknown.

**Fix.** A guess is never logged. A refusal keeps only the ids that a verdict has confirmed, or the room of an unknown participant. An erasure that got 503 keeps its own, as a part of it may have been made. The incidents' room filter is logged if it matched.

**Test.** `TestATicketThatIsAskedBackLeavesNoNameInTheAuditLog`.

**Cost.** A look-up that was refused no longer says what it was about.
