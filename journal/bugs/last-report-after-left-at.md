# `left_at` closed the window on a session's last reports

**How it showed.** An experiment held up a viewer's last report for 40 s and registered her true `left_at` at once. The verdict was `final`, and then `revised`. With a clock 3 s fast and no exchanges, four reports were missed, and the final said "no episode".

**Cause.** A session was settled if `left_at` was under 900 ms after its newest report's placed end. Nine last reports in ten are shorter than that, and the placement's error was left out.

**Fix.** From cluster version 3 it is settled only once its reports reach `left_at`. Where their error is over 250 ms, the earliest time at which they can have ended counts: the placed end less the error, or `joined_at` plus their length. Coverage counts the short report, and `waiting` names the session.

**Not chosen.** To subtract every error. A replay gives the end of a crashed client's newest report as its `left_at`, and would always wait out the allowance. That left [the shortest last reports](shortest-last-report.md).

**Tests.** `TestASessionThatLeftOwesItsLastReport` in `internal/lane/ledger`, and `TestLeftAtLeavesTheLastReportItsAllowance` in `internal/cluster/shard`. `TestWhenASessionOwesNothing` had the bug as its expectation.

**Cost.** A crash that the backend sees within a second now holds the room for the allowance, as one that it sees later always did. Nothing tells it from a report that is held up.
