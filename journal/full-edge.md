# The allowance ran while a full edge refused its clients

**How it showed.** A tester gave five clients only the address of an edge that had room for three. The two that were refused for 190 s were then late, and a `final` verdict became `revised`.

**Cause.** A gateway that turned clients away paused the allowance only for the 5 s in which they were taken to move, unless most gateways did so.

**Fix.** It pauses the allowance for as long as it turns clients away, up to 10 minutes on end, as an edge that is cut off does. That goes for nodes too.

**Test.** A case of `TestWhenTheAllowanceRuns` in `internal/ingest/presence`. It had the brief pause as its expectation.

**Cost.** While a gateway is full, rooms with a crashed client stay provisional, though a load balancer may have found everybody another.
