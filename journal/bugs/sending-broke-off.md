# A host whose sending broke off was misjudged

An experiment found these in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A host left 3 s after their line died. Their own ticket blamed the relay in 5 rooms of 9 | Their reports booked no loss, which cleared the uplink. But only the relay's feedback counts a loss, and none had come | Reports that end with the relay unheard clear nothing of that time, or of the 2 s before |
| In the other 4 it said "no episode" | Leaving excuses the second before it, and too little was left | Sending that ends after a second of silence from the relay is `inconclusive` |
| The app closed its connection as the line died, and viewers were told that the camera was off | A track that is not listed counted as off | With a track on and then no connection for over 4 s, it is `inconclusive` |
| A host's browser was stopped for 14 s, and their uplink was blamed | The client took it for a sleep, and a sender with no reports on a time was taken to be cut off | A gap between two reports in a row puts the device first among the suspects |

**What that broke.** A second experiment ended a broadcast by stopping the tracks and closing the connection, and got `inconclusive`. No report had seen the stop. The client now lists such tracks once more, as `muted`.
A muted sender gets no feedback, so that silence must not count. Asking only the last report about it missed a host who stops their tracks after the line has died, as a third experiment showed.
That experiment also got "no episode" for a loss of 1.2 s while the least silence was 1.5 s.

**Tests.** The cases `chromium-host-*` in `internal/diagnosis/rules/testdata/cases`, and "a connection that is closed" in `web/client/test/evidence.test.ts`.

**Cost.** An app that ends a broadcast by closing its connection with the tracks on, or with the client of 2.0.0, and keeps its session open, gives `inconclusive` where it gave `none`. So can an ordinary leave, on a relay that gives feedback less than once a second. Old clients do not say when they last heard their relay, so the first two rows do not help them.
