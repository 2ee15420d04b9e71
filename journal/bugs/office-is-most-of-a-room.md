# An office that was most of a room's viewers convicted their relay

**Found by** a model of a firewall that drops a third of the packets of 24 viewers in 30, and then by an independent test of verdicts, in which 45 of 70 such tickets blamed the relay.

**Cause.** Four in five of a relay's viewers counted as all of them. Nothing then heeded the neighbours who got everything, the relay's healthy other rooms, or the tags. A cohort needs three rooms or 30 people.

**Fix.** `rules/office.go` gives the downlink a mark if two or more on that relay, and a tenth, got the stream whole. It takes that the sampled victims share a `network` tag, or that no tag says otherwise and the relay's other rooms were fine.
With the tag and the healthy rooms together, the verdict names the shared downlink. That test now has 40 right, 30 `inconclusive` and none wrong.

**What failed.** The first form ignored the tags. It doubted a relay that failed 26 of 30 in one room, though they were on four networks, or had their checks answered while nothing came: 58 right verdicts fell to 49. They are now 55. The three that are lost have no tags, and are the office's twin.

**Left.** Without tags and without other rooms on the relay, such an office is still taken for the relay.

**Test.** The case `model-office-is-most-of-room`, and the kind `office-fills-room`.
