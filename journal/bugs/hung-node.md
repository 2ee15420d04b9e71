# The allowance ran while a hung node held its clients

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** An experiment paused one of three nodes that 900 clients streamed to, under an allowance of 15 s. Over 1,600 reports were late, and 12 of 20 finals were revised. A kill made none late.

**Cause.** A silent node paused the allowance for 8 s. Its sockets stay open, so its clients leave only when an ack is overdue: after 20 s, or 45 s at a gateway with over 200 streams.

**Fix.** From cluster version 4 each signal says how long the gateway's clients would stay. A silent node pauses the allowance for that long, and 5 s more, unless it is back sooner.

**Not chosen.** Shorter delays of acks, which cost a write for each.

**Tests.** `TestWhenTheAllowanceRuns` in `internal/ingest/presence`, and `TestAGatewayTellsHowLongItsClientsWouldStay` in `internal/server/listener`.

**Cost.** The others cannot tell a node that was killed from one that hangs. So the death of one with streams pauses the allowance for up to 50 s too.
