# The relays' watermarks stood for four minutes

**Seen once** in [the last fault runs of 4.0.0](../record-4.0.0.md#what-was-not-explained), where changes of members and outages followed each other without a pause. That run's record is gone, so what follows is a scene that gives the same figure, and no proof that it was the same one.

**Guesses.** The monitor renews the watermarks' lease only while every shard answers, so moves might have starved it. Or a client had crashed at a node that then died, and outages had stretched that gateway's lapse.

**The trial.** Four nodes ran with an allowance of 8 s. Two rooms reported throughout, and a third's clients fell silent at the fourth node. An outage froze all nodes for 4 s in every 16. Each scene ran once, for 330 s, while the relay's watermark was read twice a second.

| scene | longest stand in 4.0.0 | in 5.0.0 |
| --- | --- | --- |
| the fourth node is drained and resumed in turn, with outages | 5 s | 5 s |
| it is killed and removed | 117 s | 118 s |
| it is killed and removed, with outages | 243 s | 247 s |

**Cause.** The lease is not it. A dead gateway's sessions are awaited for a lapse of 120 s, which counts only time in which the shard serves. Each outage stops that for its own length, and for as long again while clients come out of their back-off. With half of the time gone that way, the lapse takes 240 s.

**Why nothing was changed.** That is P19 at work, and P47's five minutes hold only while the shards are well. To let the lapse run through outages would make late the dead node's clients, who could deliver nowhere meanwhile. Nor may removing the node end the wait, as its clients are still on their way to the others.
