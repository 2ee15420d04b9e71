# Neighbours with one wrong time server outvoted the cluster

With three wrong clocks of nine, one of them was trusted and led, and two right ones were not.

**Cause.** Each process asked only the next four nodes around the ring.

**Fix.** Those four only confirm a clock that is already trusted, while all agree and trust their own. Otherwise every node is asked, and no judgement is made while the answers on their way could turn it.

**Tests.** `TestAMinorityOfWrongClocksIsDistrusted`, also with five of eleven, and `TestAMinorityOfWrongClocksGivesNoTime`.

**Cost.** Every process calls every node as it starts, and twice a second while it or a neighbour is in doubt. Wrong clocks that are alone among the nodes that are up are still trusted.
