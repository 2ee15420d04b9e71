# Starved nodes took each other for far away

**Found by** [the overload trial](overload-trial-4.0.0.md), in `triple`.

**How it showed.** Followers borrowed 50% of the sealed reports, where 67% is possible. Tickets' p99 was 1.2 s.

**Cause.** A round trip is the least of eight echoes, and a shortage of CPU can delay them all. Far nodes code their own blocks and poll every node for each ticket, so the overload fed itself.

**Fix.** While the node at either end is short of CPU, an echo cannot take a peer farther. All later runs borrowed 66.7%.

**Test.** `TestAShortageOfCPUAtEitherEndIsNotTakenForDistance`.

**Cost.** A route that grows longer during an overload is noticed only after it.

**What is left.** An edge does not know that it is starved itself, and a peer's first echoes count even in an overload.
