# A muted sender's long outage was `inconclusive`

**Found by** an independent test on a real LiveKit server with Chromium.

**How it showed.** A sender with the microphone muted was cut off for 25 or 30 s. Every ticket said that they "made fewer frames for a time", and left the relay in doubt. With the microphone on, or a shorter cut, the uplink was blamed.

**Cause.** There were three. Chromium makes fewer frames once its connection is down, and the rules accused the encoder although the sender heard nothing. An audience's counts showed an outage only by its speech.
And LiveKit removes the tracks before the outage ends, so no count of lost packets ever cleared the other end of a call.

**Fix.** A lost connection is a reason on the network for fewer frames. A picture that is wholly lost while its sender has no connection is an outage. A sender whose checks are answered as usual all through an outage is cleared of it.

**Test.** `TestRecordedCases` on `livekit-adapter-muted-sender-cut-off`, `livekit-adapter-meeting-loses-two-lines` and `edited-call-with-muted-sender-cut-off`.

**Cost.** None showed on [the same draws](dead-downlink-called-uplink.md).

**What failed, or is left.** The first change mended the viewers' tickets, but neither the sender's own nor a call of two. Taking any silence of the relay for such a reason blamed an uplink for frames that were never made.
The new outage at first let one stray answer clear a stopped relay, which `TestOneAnswerDoesNotClearTheStoppedRelayOfAMutedSpeaker` caught.
