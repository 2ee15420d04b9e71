# The Kotlin client and the conformance kit

## The problem

Every participant's app should report, and a phone had no client.
We have a Kotlin compiler and a JDK from conda-forge, and no Android SDK, phone or Swift toolchain. So the client had to be testable without them, and a port that we cannot build had to be testable by its author.

## Choices

Only the chosen designs were built.

| question | chosen | rejected |
| --- | --- | --- |
| transport | The report stream, on a WebSocket of our own of about 130 lines. Android has none, as `java.net.http` is not part of it | JSON posts need no socket code, but their answer has no pace, they raise no Alarm, and they [cost a server more](json-posts.md). OkHttp would be the usual library, but the client was to have no dependency. The price is that no HTTP proxy is used |
| mutes and pauses | The app tells of each change, by `mid` | Looking at the transceivers ten times a second, as the browser client does. libwebrtc's Java `getTransceivers()` disposes of the objects that it returned before, so that would break the app's own |
| threads | One thread owns all state, which lets the logic follow the browser client's | A lock, under which the app's callbacks would run, and for which its main thread would wait while a file is written |
| `detach` | It waits for a `getStats` that is under way | Posting it like the other calls. The app would then dispose of a connection whose native method we are about to call |
| a refusal that says "retry" | A new connection to the same address | Saying Hello again on the old one, which saves a handshake and needs a second life cycle in `Stream` |
| the sampler's output in the kit | The report's binary form, which the kit decodes with the server's code | JSON, which a port would have to write for the test alone, and which would leave its encoder untested |
| the kit's clock | Real time, with all rules at once, in about 13 s | A fake clock, which each port would have to thread through its timers |

## What was measured

The Kotlin and the browser client gave the same reports for all of the real call's 130 intervals, and for ten random vectors of 2,000 steps each. One of 120 steps is kept.

The kit was tried on 13 broken copies of the browser client, each with one rule taken out. At first it caught 11.
The two that passed ignored a quicker pace, and held back trouble. A client's turn comes by chance, and at a pace of 250 it falls within the kit's 90 s a third of the time. Those rules now ask for three messages, and the kit catches both.

## A wrong guess

The replay first sent no time exchanges, as its times are in the past. We expected an error of 3 s to be harmless beside an outage of 12 s.
The verdict was `inconclusive`, for want of a sign that the relay worked in that time. With an exchange in each report, the same reports blame the host's uplink, which is the truth.
The stats were recorded on the true clock, so the replay now says so. A port that leaves out exchanges would lose verdicts in the same way, and the kit has a rule for them.

## Left open

Nothing has run on a phone. The real stats are Chromium's, and a phone's hardware codecs may fill the counters in other ways.
The kit does not step a client's clock or let it sleep. `kotlin/test/Units.kt` does that for the Kotlin client alone.
