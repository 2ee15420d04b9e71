# A sender's reaction to loss was taken for its cause

An independent test on a real LiveKit server found it. The server dropped 30% of all packets, or was stopped, and the host's uplink was blamed, above all while her microphone was muted.

| cause | fix |
| --- | --- |
| A lower bitrate or fewer frames passed for a cap, which needs no sign that the relay worked | They count only if the sender still heard its relay, had lost nothing before, and measured no round trips that rule a queue out |
| Only speech made an audience's episode an outage | So does a dark picture, or a sender who heard nothing |
| The relay was cleared because its viewers had lost no more than the sender, even if none had been compared | It takes viewers whose packets were counted |
| Answered checks cleared a relay whose viewers had lost far more than the sender | They no longer do. If all of three or more lost far more, the relay is accused |
| Some relays book their worst listener's loss of speech to the sender | Loss that the sender's picture shows nothing of does not convict the uplink |

**Tests.** The cases `livekit-*-sfu-loss`, `livekit-*-sfu-stop`, `edited-livekit-*` and `model-relay-mirrors-loss-*`.

**Wrong guesses.** The first fix relied on the audience's counts showing a silent picture. They do not once the viewers conceal the muted microphone, which the edited cases show. Under 1% of a picture's packets lost was first taken for none, and that doubted nine true uplinks whose relay had repaired nearly all.

**Cost.** The three recorded rooms with a lossy server are `inconclusive`, between the uplink and the relay.

**Later.** The first fix cost the verdict on a lossy uplink whose sender cuts back at once, which [matching the counts](../lost-once-or-twice.md) gave back.

**Still open.** With no speech and a picture that resending repairs, a lossy relay can still be taken for the uplink: `TestALossyRelayIsNotTakenForTheUplinkOfAMutedHost`.
