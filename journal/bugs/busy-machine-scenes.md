# A busy machine's late checks and hiccups decided verdicts

**How it showed.** Found by the browser test, on a machine with three times as much work as cores. `TestMainScenes` failed in three of its first five runs.
A sender's cap was `inconclusive`, and once blamed on the relay. A relay's loss was `inconclusive`.

| cause | fix |
| --- | --- |
| A peer counted as delayed by its longest round trip in the episode. After a cap the picture is poor for 25 s, and some check in that time is 80 ms late | If the sender had a queue, a peer's round trip must rise about then, and by a third as much |
| A witness with one hiccup in a loss of 10 s had not got the stream whole. With two such, nobody cleared the sender's relay | Beside long and heavy loss, witnesses with trouble for under a third of it count as whole |

**Failed tries.** The share of the sender's rise alone left a run in which the machine held everybody up for 300 ms, 12 s after the cap.
Pardoning hiccups whatever the sender said blamed relays for an unheard sender's outage, as a witness whose reports stop in one has only a moment of it. It now takes the sender's count.

**Test.** `TestRecordedCases/chromium-busy-*`, which are those runs' recordings.

**A real freeze.** In two of nine runs `sfu-viewer-reloads` failed too, and rightly. The reload took so much CPU that the host's browser thought its link full, and dropped its top layer.
The scenes on mediasoup now give the sender's estimate a floor. Their faults and tickets are the same.

**Left.** On so busy a machine a healthy call can still freeze, and a ticket that wants `none` then fails. That was so once in twelve runs.
