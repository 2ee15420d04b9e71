# An outage behind a dialog was taken for a sleep

**How it showed.** An experiment kept a `confirm()` open for 14 s in Chromium, while the host's uplink was out for 9 s. That viewer got a final "no episode".

**Cause.** An interval of over 10 s with under half the usual packets counted as a sleep, and its counters were dropped. An outage gives just that.

**Fix.** It is also a hang if it has over 4 s of packets or of concealed audio, or five answers from the relay. A sleep's interval has about two waking seconds.

**Not chosen.** The checks that the browser sent would show any hang, but one that wakes without a network sends a burst of them.

**Tests.** "an outage in a hang is told from a sleep" in `web/client/test/hang.test.ts`.

**Cost.** None was seen. A page that plays no audio, and whose own line is out for nearly all of its hang, still has the counters of a sleep.
