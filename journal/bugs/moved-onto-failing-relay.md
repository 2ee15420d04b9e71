# Whoever moved onto a failing relay was blamed for it

**Found by** an independent test of verdicts, in the record of a cluster under load.

**How it showed.** A viewer was moved from a healthy relay to one that was already failing, and lost 60% there for 45 s. Her final verdict named her downlink. If the host moved, it named the healthy relay that they had left, or their uplink.

**Cause.** A session's relay in an episode was always the one of its last report before it, on the assumption that whoever changes relay flees from a fault. The new relay was never a suspect.

**Fix.** If a viewer or a sender leaves within 2 s of an episode's start, and then counts a tenth of some track as lost for over 6 s on the next relay, it is an episode on that relay. Witnesses are still counted under the relay that they left, as their summaries do not hold the state of the connection. So they do not convict that one when the viewer has moved on.
The relay's failure may then be older than the episode, and a longer round trip to the new relay is no queue.

The test also showed that a ticket on the middle of a long episode doubted the relay if the sender's loss went on after the seconds that were read of the other rooms. Their failure was only cut off there, so that no longer counts.

**Test.** `TestWhoeverMovesOntoAFailingRelayGetsThatRelay`, `TestAQuickFailoverBlamesTheRelayThatFailed`, `TestViewersWhoLoseOnTheirNewRelayDoNotConvictTheOneThatTheyLeft` and `TestASlowReconnectionIsNotPutDownToTheNewRelay`.

**Cost.** The move cost none of 4,407 verdicts on simulated relays that die, stop or are drained.

**What failed, or is left.** My first fix also moved anybody, witnesses included, whose episode went on for 10 s at the next relay, connected or not. A slow reconnection after a relay's death was then blamed on the healthy new relay or on the viewer, so that part is undone.
The second asked only for a working connection. An independent test then failed people over within 2 s from a dead relay, and they sat on the healthy one in silence until the others had followed. Of its 991 tickets, 146 lost their right verdict and 31 became wrong. Shortening the 2 s to half a second mended most, but not those who left at once. With lost packets as the evidence, none of them is worse than before the first fix.
A second test showed that one lost packet in a hundred sufficed, which cost 41 of its 153 right verdicts. It now takes a tenth. But viewers who leave a lossy relay within 2 s, while their sender stays there, still count its loss on the new one. Of 167 such right verdicts, 57 became `inconclusive` and none wrong. The fix stayed, as what it mends was a wrong blame.

**The rest.** Each of those attempts tried to read from the mover's own reports what is not in them. Two other witnesses do tell.

- If the sender's own count has the loss, it happened before the viewers' new relay, which is then no suspect: `TestAQuickFailoverBlamesTheLossyRelayThatTheHostIsStillOn`.
- After a move with no lost packets, both relays' other rooms are asked. The new one is blamed if it failed them throughout and the old one did not: `TestWhoeverMovesOntoAFailingRelayGetsItThoughTheyCountNoLoss`. That is one more round, and only for such a move.

They changed none of 36,292 verdicts on simulated fleets, with relays that die and are drained among them. With no other rooms, a mover who counts no loss is still judged on the relay that they left, as failovers are far commoner.
