# A stopped transceiver gave wrong verdicts until the answer came

**How it showed.** An experiment's host turned the camera off with `transceiver.stop()` in Chromium. If the answer took 4 s, the relay was blamed. With no offer, the host's device was.

**Cause.** `stop()` ends the sending at once, but the client read only `currentDirection`, which waits for the answer.

**Fix.** A transceiver whose `direction` is `stopped` is reported with no counts, for which the rules blame nobody.

**Failed tries.** It was first reported as muted. An experiment then had an app stop its transceivers 0.3 s after its uplink died, and host and viewers got a final "No episode". Merely undoing that blamed the host's device again, as the counts stay at zero until an offer is made.

**Test.** "a stop that is not answered has no counts" in `web/client/test/sampler.test.ts`.

**Cost.** A camera that is switched off this way gives `inconclusive` if the answer is slow, unless its track is stopped too.
