# Whoever moved onto a failing relay was blamed for it

**Found by** an independent test of verdicts, in the record of a cluster under load.

**How it showed.** A viewer was moved from a healthy relay to one that was already failing, and lost 60% there for 45 s. Her final verdict named her downlink. If the host moved, it named the healthy relay that they had left, or their uplink.

**Cause.** A session's relay in an episode was always the one of its last report before it, on the assumption that whoever changes relay flees from a fault. The new relay was never a suspect.

**Fix.** Whoever leaves within 2 s of an episode's start did not flee from it. If the episode goes on at the next relay for 10 s, or for 6 s of a working connection, it is an episode on that relay. The viewer and the sender are placed by both tests, and the witnesses by the first, as their summaries do not hold the state of the connection.
The relay's failure may then be older than the episode, and a longer round trip to the new relay is no queue.

The test also showed that a ticket on the middle of a long episode doubted the relay if the sender's loss went on after the seconds that were read of the other rooms. Their failure was only cut off there, so that no longer counts.

**Test.** `TestWhoeverMovesOntoAFailingRelayGetsThatRelay`.

**Cost.** The move cost none of 4,407 verdicts on simulated relays that die, stop or are drained.

**What failed, or is left.** An episode of under 6 s after a move is still put on the relay that was left, as a reconnection leaves the same reports.
