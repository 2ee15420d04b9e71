# A relay's blip was blamed for a viewer's own outage

**Found by** an independent test of the lattice on which a crowd's probes were placed, twenty minutes after it was merged. It was never released.

**How it showed.** In a room of 1,200, a relay lost packets for 1 s during a viewer's own outage of 5 to 6 s. The relay was blamed in 33 of 48 finals, where all 48 had named the viewer.
A viewer's short outage beside the host's fault got an innocent relay in 19 of 192, where it had in 2.

**Cause.** A witness's mark counts as every tick that it touches. A blip of 1 s lies in two reports, which touch three ticks of 1,024 ms, and that is half of such an episode.

**Fix.** The lattice was taken back, so a short episode has ticks of 256 or 512 ms again.

**Test.** `TestInACrowdARelaysBlipDoesNotExplainAViewersOwnOutage`.

**Cost.** The lattice's gain, which [its entry](../probes-on-a-lattice.md) puts at under 7% of the nodes' CPU in a storm.
