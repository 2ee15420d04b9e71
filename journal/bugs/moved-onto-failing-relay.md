# Whoever moved onto a failing relay was blamed for it

**Found by** an independent test of verdicts, in the record of a cluster under load.

**How it showed.** A viewer was moved from a healthy relay to one that was already failing, and lost 60% there for 45 s. Her final verdict named her downlink. If the host moved, it named the healthy relay that they had left, or their uplink.

**Cause.** A session's relay in an episode was always the one of its last report before it, on the assumption that whoever changes relay flees from a fault. The new relay was never a suspect.

**Fix.** If a viewer or a sender leaves within 2 s of an episode's start, and it goes on for over 6 s of a working connection to the next relay, it is an episode on that relay. Witnesses are still counted under the relay that they left, as their summaries do not hold the state of the connection. So they do not convict that one when the viewer has moved on.
The relay's failure may then be older than the episode, and a longer round trip to the new relay is no queue.

The test also showed that a ticket on the middle of a long episode doubted the relay if the sender's loss went on after the seconds that were read of the other rooms. Their failure was only cut off there, so that no longer counts.

**Test.** `TestWhoeverMovesOntoAFailingRelayGetsThatRelay`, `TestViewersWhoLoseOnTheirNewRelayDoNotConvictTheOneThatTheyLeft` and `TestASlowReconnectionIsNotPutDownToTheNewRelay`.

**Cost.** The move cost none of 4,407 verdicts on simulated relays that die, stop or are drained.

**What failed, or is left.** My first fix also moved anybody, witnesses included, whose episode went on for 10 s at the next relay, connected or not. A slow reconnection after a relay's death was then blamed on the healthy new relay or on the viewer, so that part is undone.
An episode of up to 6 s after a move, or one in which the new connection is never seen to work, is still put on the relay that was left. A reconnection leaves the same reports.
