# A stopped transceiver was reported as on until the answer came

**How it showed.** A tester's host turned the camera off with `transceiver.stop()` in Chromium, and the answer took 4 s. The relay was blamed.

**Cause.** `stop()` ends the sending at once, but the client read only `currentDirection`, which waits for the answer.

**Fix.** A transceiver whose `direction` is `stopped` is muted and paused.

**Test.** "every way in which only the user switches a camera off is a mute" in `web/client/test/sampler.test.ts`.

**Cost.** Six bytes, gzipped. A tester showed that an app which stops its transceivers within a report of its uplink dying now has them off, as with `track.stop()`, and so gets "No episode".
