# A newcomer's slow clock revised finals, though nothing came late

**How it showed.** An experiment had a viewer join with a clock 45 s slow. Her first report had no exchange, her second had, and both came in one request, in time. Another viewer's final verdict was `revised` for good.

**Cause.** The first report was counted as late at its own `t`, and again as it moved from there.

**Fix.** From cluster version 3, such a report stops being late when it moves, by more than both errors, to a time that is still open. While it lay in the past, the verdicts there were `revised`, so no final has read it. Afterwards they read what they read before, and are `final` with the same digest.

**Not chosen.** To settle lateness at the end of a request. Two reports of different layouts are applied apart, and a stream sends them apart anyway.

**Test.** `TestAReportThatOnlyAWrongClockPutInThePastIsNotLate` in `internal/lane`.

**Cost.** A verdict can go from `revised` back to `final`, though only behind a clock that is over 3 s slow. The report's vote on its relay stays at its own `t`, as every vote without an exchange does.
