# A connection that was not in use was misjudged both ways

An experiment found both in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A viewer whose app made its offer 12 s before she was let in was finally blamed for her network | The client left out `connection`, but gave `uplink_kbps: 0`. The rules read that as 1.0.0's sign of a blocked connection | The client gives nothing of such a connection. The rules use that sign only for a session that never gives `connection`, and then it is `inconclusive`: a wait gives the same reports |
| A viewer's line was out for 12 s, and her app closed its connection at once. She got a final "no episode" | One who had watched before, and listed no stream, was taken to want none | That holds only while they keep a connection. Without one it is `inconclusive`, if they got streams again or others went on watching |

**Failed try.** The first fix ended that time when the next connection began to come up. A second experiment got "no episode" for 9 s, in two parts that were each too short. It now lasts until packets come.

**Tests.** The cases `chromium-reconnects-in-an-outage`, `chromium-waits-for-answer`, `chromium-connection-given-up` and `chromium-offers-again`, and "a connection that waits for its answer" in `web/client/test/evidence.test.ts`.

**Cost.** A client of 1.0.0 whose connection never came up is no longer blamed. Nor is one whose app gives up and offers again at once.
Somebody who leaves a running call over 8 s before their app closes its session gets `inconclusive`, not "no episode".
