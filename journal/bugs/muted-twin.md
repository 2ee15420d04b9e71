# A muted twin hid a live track

**How it showed.** A sender that publishes again on a new transceiver, and labels by kind, listed its camera twice: muted, and live. A recorded cap on its uplink then gave "no episode".

**Cause.** The browser client lists a switched-off transceiver for as long as it has a label, and the rules read the first entry.

**Fix.** A switched-off entry gives way to a live one of the same id, both ways. The live one has `was_muted` or `was_paused` in the interval of the move.

**Test.** `web/client/test/twins.test.ts`.

**Cost.** A move with no gap is also marked, so a freeze in that second is excused.
