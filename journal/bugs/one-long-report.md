# A browser that stood still once was taken for the relay or the link

**How it showed.** In real Chromium, a host's renderer was stopped for 2 to 7 s, and the verdicts blamed the relay. A viewer's, stopped for 4 to 12 s, was blamed on their downlink.

**Cause.** A late timer needed two long reports, and one stall gives one. A sender's late timer also did not count if its speech stopped.

**Fix.** One report that is a second late counts, if it holds most of the episode and no track played on through it. Speech that stopped is no objection if the sender sent less of it.

**Tests.** In `testdata/cases`, `stalled-*`, `sfu-viewer-stalls` and `edited-script-hangs`, and the live scenes `stalled-sender` and `stalled-viewer`.

**Cost.** None seen. A sender that stands still for over 10 s reports a sleep, and is `inconclusive`.

A starved host's own ticket also blamed the uplink in one live run: its long reports held just under half of the episode. The short report that catches up after each now counts with it.
A late sender's long round trip with no loss is no longer enough to blame the uplink. The case is `starved-sender-catches-up`.
