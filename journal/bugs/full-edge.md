# The allowance ran while a full edge refused its clients

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment gave five clients only the address of an edge that had room for three. The two that were refused for 190 s were then late, and a `final` verdict became `revised`.

**Cause.** A gateway that turned clients away paused the allowance only for the 5 s in which they were taken to move, unless most gateways did so.

**Fix.** It pauses the allowance for as long as it turns clients away, up to 10 minutes on end, as an edge that is cut off does. That goes for nodes too.

An experiment then showed that one refusal every 15 s stopped the allowance for good, as each is told of for 10 s. A lone one now gives only the 5 s that it always did.

**Tests.** Two cases of `TestWhenTheAllowanceRuns` in `internal/ingest/presence`. One had the brief pause as its expectation.

**Cost.** While a gateway is full, rooms with a crashed client stay provisional, though a load balancer may have found everybody another.

**Refusals in pairs.** A later experiment sent two every 21 s. Each pair began the 10 minutes afresh, so the allowance never ran. A gap of up to 30 s now ends no run of refusals (`TestWhenTheAllowanceRuns`).
