# A sound that the app took off the page was blamed on the device

**Found by** an independent test on a real LiveKit server.

**How it showed.** An app called `track.detach()` on the host's audio for 6 s. The final verdict said that the viewer's device had stopped playing sound.

**Cause.** The client sets `unplayed` when a track that has played is no longer pulled, and did not know that the app had meant it.

**Fix.** A received track has the label `detached`, which `watch` sets from LiveKit's attached elements. It excuses only `unplayed`.

**Test.** "sound that stops being played is a fault only while the app has it attached", in `livekit.test.ts`.

**Cost.** The bundle grows by 11 bytes. An app on LiveKit that plays a track through Web Audio, and never attaches it, no longer reports `unplayed`.

**What failed, or is left.** `paused` would have been simpler, but it would hide real losses on such a track.
