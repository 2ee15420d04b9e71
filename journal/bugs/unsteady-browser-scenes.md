# Two live scenes on mediasoup failed now and then

| scene | how it showed | cause | fix |
| --- | --- | --- | --- |
| `sfu-stopped` | `inconclusive`, where it wants the relay | The test was wrong. Each scene has its own SFU, but all called it `sfu`, so the other rooms cleared the stopped one. The Pion scenes shared `r1` and `r2` alike | Each scene's relays have ids of their own |
| `sfu-scroll` | None of Ben's reports had `was_paused` | Chromium 150 drops a stream from the stats while it is negotiated off, and 156 keeps it. The client then forgot the track, and with it any pause that spanned a reading: three of four in one recording | A track that has flowed stays listed, with its flags, while it has a label |

The same loss of a flag came from a label that was withdrawn for a moment, and from a pause in a track's first second. Both are fixed.

With relays of its own, `sender-blip` depended on a viewer's check falling within its 1.5 s. Without one a relay's blip gives the same reports, so the scene now has a healthy room beside it.
So has `sender-loss`, whose 12 s of calm and two other viewers give too few checks to tell it from a lossy relay.

The test also gave Chromium only 5 s to close a window and 20 s to start, which were its driver's defaults. It now waits as long as for anything else.

**Tests.** `web/client/test/pauses.test.ts`, and the scenes.

**Cost.** Reports list a paused track that they left out before.
