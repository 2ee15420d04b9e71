# Verdicts that are still wrong (open)

| how it shows | what is known of the cause | test, expected to fail |
| --- | --- | --- |
| In fleets, 0.24% of final verdicts blame the wrong party or miss an episode. One seed of `shared-mixed` has 24 of 304 | Mostly two faults that start and end together, or a failure of part of a relay | `TestCoincidingFaultsBlameNobodyElse` |
| Up to 22 provisional verdicts in 10,000 blame an innocent | A verdict that ends wrong is mostly wrong each time that it is asked | `TestNoProvisionalVerdictInAFleetBlamesAnInnocent` |
| A viewer's ticket blames a sender, and the sender's own blames the relay. With `-property-seeds 12`, three kinds of fleet break a property, one of them by counts that do not support its claim | Not examined | `TestASenderAndTheirViewerAgreeWhenTheirRelayFailsToo` |
| With `freeze_ms` or `concealed_ms` taken out of the recorded rooms, five tickets get "no episode" | Frames and packets alone show too little, and the absent counter is not held against health | `TestAnAbsentCounterShowsNoHealth` |
| With the time exchanges taken out of a clean room, one ticket blames the relay | Probably the sender's pause and the viewers' silence no longer line up | `TestAPauseInSpeechBlamesNoRelayInARoomWithoutExchanges` |

The last two are what remains of 30 wrong answers among 1,709 variants of the recorded rooms. None of the five has been shown to be unfixable.
