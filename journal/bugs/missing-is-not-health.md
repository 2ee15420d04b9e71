# "No episode" was said of time that nobody had reported on

**Cause.** If all the room's reports stopped together, the rest of the span was taken not to have happened. An outage of the service looks the same.
A hidden app's unread report was taken for health too, and so were a few missing frames in a browser that counts no freezes.

**Fix.** All are `inconclusive`. The sentence says how much was reported on, or that the time has not come. This undoes the choice in [the second simulator](../second-simulator.md#when-the-rooms-reports-end).

**Test.** "No episode needs reports that show health", in `TestVerdictsHaveTheirProperties`.

**Cost.** A healthy person's ticket is `inconclusive` until their reports cover the span, and for good if they stop within it with no `last`, as in a recording that was cut.
On a generator that often left `last` out, that was once 15% of tickets. The project's own simulator sends it, and loses a few tickets of hidden tabs.
