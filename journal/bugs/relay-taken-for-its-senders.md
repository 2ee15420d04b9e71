# A relay's faults on the way in were put on its senders

**Found by** an independent test of verdicts on modelled rooms, and on LiveKit.

**A dropped call.** The relay dropped both ends of a call in one second, and each was told that the other's uplink had failed. Healthy other rooms were taken for a working relay.
But no uplink keeps a relay from answering somebody else. So it is a rival if none of the room's others on it was answered, or if all say that their connections were down. The latter also mends a stopped server in which the host unmutes.

**Senders in turn.** A relay lost most of what each of its senders sent, for 2 s three times a minute. Each time was that sender's uplink, with an incident. Only a blamed downlink led to a survey.
Now a sender's short loss does too, if what was read shows more of it. [The design](../way-in-and-background.md#a-survey-of-the-way-in) has the options and what is left.

**Test.** `TestRecordedCases` has `model-relay-drops-one-call`, `model-relay-drops-senders-in-turn` and `livekit-unmute-in-sfu-stop-b`. See also `TestARelayThatDropsTheSendersOfManyRoomsInTurnIsBlamed`.

**Cost.** Such a ticket takes up to two more rounds, and waits for the relay's watermark. Where bad uplinks are common on all relays, about one of their tickets in fifteen now names the relay too.
