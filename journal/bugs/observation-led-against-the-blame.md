# The wrong thing was told first, or against the blame

**Found by** independent, model-labelled cases, and an independent test of what agents are told.

**How it showed.** A viewer was told to switch off her VPN for a relay's delay, and that there was nothing to change after her own downlink had failed. A mute of 7 s came before an outage of 25. Any episode answered a blur or a failed join. Somebody who never connected was told of an interrupted stream, and somebody who was locked out to check the time.

**Cause.** The first observation that fitted a complaint led, and any episode was taken to explain any complaint. A delay was compared with nobody.

**Fix.** Each complaint gets the observation that covers it, or else an episode that took what was missed, or else "Not measured". A delay is compared with up to four others on the relay. "Nothing to fix" needs a verdict that does not suspect the person.

**Test.** `TestObservationsAndTheirWordsAreTrue`, `TestAnEpisodeAnswersNoComplaintThatItCannotBe`, `TestSomebodyWhoNeverConnectedIsNotToldOfAnInterruptedStream` and `TestSomebodyWhoCouldNotJoinIsNotToldThatTheTimeIsWrong`.

**Cost.** An observed delay takes up to two more rounds.
