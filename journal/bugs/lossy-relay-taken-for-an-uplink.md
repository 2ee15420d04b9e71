# A relay that lost packets both ways was taken for an uplink

**Who found it.** The property test of mutes, and an independent test with recorded scenes.

**How it showed.** The host was blamed if their microphone was off, or if the relay lost 80% each way.

**Cause.** Viewers had to lose a third more than the sender, which no share above 75% can. And a relay sends a picture's packets again, so without speech its second loss did not show.

**Fix.** A heavy loss is compared by what it leaves. Without speech, the viewers' checks must have been answered before the relay is cleared.

**Test.** `TestARelayThatLosesMostBothWaysIsNotTakenForItsOnlySender`, `TestALossyRelayIsNotTakenForTheUplinkOfAMutedHost`.

**Cost.** A muted sender's uplink is named only with more evidence, so some such tickets are `inconclusive`.
