# Tickets on an hour of a gallery took 6 GiB

**How it showed.** Of 98 at once none was answered, and refusals took 18 s.

**The cause.** Turns count tickets, and one of these unpacks a thousand times as much as a usual one.

**The fix.** A question borrows the memory for each answer before it unpacks it (`query/memory.go`), from 512 MiB for the process. The first 4 MiB are free, so usual tickets never wait.
With eight threads, on a busy machine, two runs answered 60 and 40 of the 98, refused the rest by 5.3 s, and peaked at 1,034 MiB.

**Tests.** `TestLargeTicketsTakeTurnsByTheirMemory`, `TestATicketAloneMayOverdrawTheMemoryOnlySoFar`.

**Cost.** Large questions wait for each other however much memory the machine has. Sizes are estimates, and a loan is not repaid between rounds.
