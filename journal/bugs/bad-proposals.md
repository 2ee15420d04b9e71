# A long first call was taken for a silent node

`TestBadProposals` failed under the race detector on a busy machine: a proposal of 32 MiB got "it has stopped answering" for a minute, where it wants `too_large`.

**Cause.** A client gives up a connection that has been silent for 4 s, so a server that is receiving says so every second. But it began that only after the connection's first frame.
A first frame that took over 4 s to arrive lost its connection, and was then the first frame of the next one. Any large append or proposal over a slow link would have looped in the same way.

**Fix.** The server gives signs of life during the first frame too (`rpc/first.go`). A router also refuses a command that is over the limit without sending it.

**Tests.** `TestAFirstCallThatTakesLongToSendKeepsItsConnection` gives the same error without the fix. `TestBadProposals` now asks the router and the node apart.

**Cost.** None. Every release ignores a sign of life.
