# A relay that failed all its rooms was inconclusive

**Who found it.** The fault harness.

**How it showed.** Ten calls lost their relay, and forty elsewhere began to suffer a second later.

**Cause.** The control compared only when trouble began, and how many rooms it took.

**Fix.** Trouble elsewhere must also end with the relay's. If the relay spared nobody, it must be such as a provider leaves: people are singled out, or so many rooms are hit that all of this relay's may be by chance.

**Test.** `TestARelayThatFailsAllItsRoomsIsBlamedThoughTroubleBeginsElsewhereToo`, `TestControls`, `TestAProviderThatTakesWholeRoomsShowsInTheOthers`.

**Cost.** I saved the controls of about 1,100 fleets without tags to try this alone. The first form trusted any relay whose neighbours were hit as whole rooms, and bore out 528 questions about innocent relays against 414 before. The last bears out 224, and 25,701 about guilty ones against 25,453. Those are the fleets that it was tuned on.

**Later.** Without tags, a provider that filled one relay of a small fleet was still taken for it. Heeding one heavily hit neighbour did not mend that. [Reading the timing](../echo.md) of the few who were singled out elsewhere did: `TestAnUntaggedProviderThatFillsARelayOfASmallFleetIsNotTakenForIt`.
