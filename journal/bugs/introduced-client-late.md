# A cut-off edge kept a client whose allowance ran on

**Found by** an independent test of [the fix that caused it](short-cut-closes-newcomers.md).

**How it showed.** A session was registered over an allowance before it connected. Its edge was then cut off and told it to wait, and its reports were late.

**Cause.** The introduction bound the session to its gateway, but a session goes by that clock only if it has been heard within the allowance.

**Fix.** The introduction counts as hearing it.

**Test.** `TestASessionThatWasRegisteredAheadGoesByTheGatewayThatItConnectsTo`.

**Cost.** None.

**What failed, or is left.** Hearing it as a report does would take a straggler's margin away just before its backlog comes. So it is dated a millisecond earlier: `TestAStragglerKeepsItsMarginUntilItDelivers`.
