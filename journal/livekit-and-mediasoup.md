# One call for LiveKit and mediasoup

The camera that never restarts, left open below, is settled in [Faults that only look like a choice](bugs/like-a-choice.md).

**The problem.** An adopter on LiveKit had to write some 35 lines against private fields. The obvious version of them is wrong in ways that show only in a fault.

**The trial.** Rooms of a host and two viewers ran in Chromium, with livekit-client 2.26.3, adaptive stream and dynacast, against one LiveKit server (commit c5cfc84bb) on loopback. The backend was the code of `docs/livekit.md`, cut from the page. Each scene ran once or twice, so these are observations and not rates.

| scene | `watch`, with one connection and with two | hand-written glue |
| --- | --- | --- |
| both viewers hide the tile for 14 s, and dynacast stops every layer | no episode | no episode |
| the camera is muted for 6 s | no episode | no episode |
| the host makes a full reconnect | the host's ticket is `inconclusive`, `sending-broke-off` | no episode: the host's report says `muted` |
| the server is stopped for 5 s | the relay | the relay |
| the server is killed and started again | the relay, and later reports name the new server | the relay, and later reports name the dead one |

## Decisions

**Look afresh, and listen to nothing.** The engine has a private event for new transports, but the room also replaces the engine, and a renamed event fails in silence. A missing field can be noticed. So `Session.follow` asks for the connections in the 100 ms glance that it already makes, and a read of a missing field throws into `onError`. The same pass indexes the publications, as a search for each label would cost tracks times participants.

**The server comes from `engine.latestJoinResponse`.** LiveKit updates that at a join and at a resume, and `room.serverInfo` only at the first join.

**A reconnect is no mute.** We had not expected this one. A closed connection whose tracks have stopped counts as hanging up, and LiveKit restarts the camera as it reconnects. The label `reconnects` turns that reading off.

**Dynacast is not `muted`.** The glue said that it was. But inactive encodings are already reported as [a limit](bugs/halted-encodings.md), and the trial shows that this gives no episode while nobody watches. A mute would also excuse the freeze of somebody who does. Only a codec that another has replaced is called muted, so that its twin is the one reported.

**No peer dependency.** An exact optional peer would make npm refuse every app that has another version and uses only `Session`. The versions are pinned in the tests and named in the docs and in the error.

**`left_at` waits a minute.** The server sent `participant_left` at each full reconnect, and a `left_at` cannot be withdrawn. Its reason was `DUPLICATE_IDENTITY`, but a client that can still send its leave would give another, so the page asks who is present.

**Track ids are LiveKit's.** They change at a full reconnect. We rewrote three recorded rooms with one id for each source, and none of 12 verdicts changed its side or rule.

**A second `package.json` at the root.** npm installs a git URL from there. npm 11 can take `::path:web/client`, but then the plain URL would still give a broken package. The install builds the client, and took 50 s on a busy machine, so CI checks the exported layout and not the download.

## Firefox's screens

Our first guess was `getSettings().mediaSource`, which Firefox's interface declares. Firefox 157 under Xvfb leaves it out. It has `mediaSource: "screen"` in `getConstraints()`, which a clone keeps and `applyConstraints()` drops. A screen also has a `resizeMode` and no `deviceId`. No camera, canvas, received track or element capture had that, in Firefox or Chromium, so either sign counts. An unlabelled screen is now reported as one in Chromium too, where `displaySurface` used only to tell its end from a failure.

## Left open

After a mute, an unmute and a full reconnect, the host's camera made no frames, also in a room with no Freezeframe client. The viewers were never offered the new track. Their tickets gave "no episode" twice and a loss of 0.8 s once, though the picture was gone for good. The sender's reports show a camera that is on and makes no frame, but the rules count that only against a viewer who lists the track.
