# Refusing tickets left no CPU to answer them

**Found by** a test with 3,000 agents at one edge of two cores.

**How it showed.** When they asked about one room and ignored `Retry-After`, 278 tickets were answered in 12 s, and 168,652 refused.

**Cause.** Only the refusals of posts were paced.

**Fix.** Those of tickets are too. Then 4,182 were answered, and none took over 1.8 s. The run before the fix shared its cores with a load generator.

**Test.** `TestAFloodOfTicketsIsRefusedSlowlyButInTime`.

**Cost.** In a flood, a refusal may come up to half a second after its ticket.

**What is left.** A ticket's time runs from when it is read, and 3,000 new connections take up to half a second to accept. In four floods, 5 of 141,294 answers came after more than 2 s, the slowest after 2.04 s. Before the fix it was 12, and 2.16 s. An earlier test's 1,500 slow answers did not repeat.
