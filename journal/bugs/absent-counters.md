# An absent field was taken for health, or cleared a part

**How it showed.** With one or two optional fields taken out of the recorded rooms, 1,124 of 25,810 tickets got "no episode" or a wrong culprit.
Without `freeze_ms`, a stuttering camera was no episode. Without time exchanges, a pause in speech convicted the relay.

**Causes.**
- A freeze under a second leaves no report empty, and only a very uneven frame rate was held against health.
- Frames that arrived stood in for frames shown, though no freeze is booked of a picture that stays away.
- A pause was measured against its report's span *widened by the clock's error*, so on a vague clock no pause was ever long enough.
- Several rows reach their blame by elimination, and an unknown count eliminated a part as a zero does.
- A client may list a muted twin of a sent track first. The twin was believed.

**Fix.** `episode/unbooked.go`, `faint.go` and `Uncounted` give `inconclusive`; `pauses.go` goes by the middle of long pauses; the table `absentFields` takes blames back.

**Tests.** `TestAbsentFieldsLeaveAVerdictRightOrInconclusive`, `TestRoomsOfBrowsersThatLackCounters`, `TestAnAbsentCounterShowsNoHealth`,
`TestAPauseInSpeechBlamesNoRelayInARoomWithoutExchanges`, `TestAMutedTwinOfASentTrackHidesNoFault`.

**Left.** Two pairs of fields leave a fault with a healthy room's reports; the first test names them. The other fields have [their own page](absent-relay-packets-clock.md).

**Cost.** A client with no `frames_decoded` never gets `none`. A camera that settles on a rate 15 to 45% lower is `inconclusive` for its sender, and for viewers with no freeze counter.
Of 20,600 tickets in ordinary rooms, 9 that were right are now `inconclusive`, counting the next file's fixes too.
