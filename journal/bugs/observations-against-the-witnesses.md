# Six observations were untrue or lost

**Found by** an independent test of the ticket reader's fixes, before their release.

**How it showed.** A host whom all heard through an encoder had a silent microphone, or had left. A removal was lost after a blip. A viewer was told to switch off a VPN at 1,060 ms beside others at 980 ms, or that nobody else was on a full relay. A picture that reached only background tabs was said to reach nobody.

**Cause.** Each rested on one session or one threshold, and did not ask the witnesses.

**Fix.** Silence and absence are checked against what the audience took in, and a picture against the witnesses' own reports. A session that recovered is not stale. A witness with over half the delay shares it. The advice says only that no round trip could be compared.

**Test.** `TestAnObservationAgreesWithTheWitnessesAndTheOtherSessions`.

**Cost.** One or two more rounds, only where such an observation is about to be made. In a crowd no witness is read for the picture.
