# Half a minute of hearing nothing was "no episode"

**Found by** an independent test of verdicts on modelled rooms.

| how it showed | cause | fix |
| --- | --- | --- |
| A background tab's app closed its connection, or never got one | Every hidden report was passed over, though a hidden tab plays sound | They count like any other |
| The host reloaded, and nobody was subscribed to the new tracks | Whoever had watched before was allowed to want nothing | That holds only if the same tracks go on and others get them. Otherwise the sender's account is read, and if they send sound the verdict is `nothing-received` |
| An outage in a long report left only lost packets of a picture that was not shown | Nothing read those | Two seconds' worth make the verdict `undated-loss` |
| Speech waited for 1.1 s and came in a burst, just before its sender paused | The pause's margin excused it | A report with a quarter more packets than usual holds no pause |

**Test.** `TestRecordedCases` has `model-background-*`, `model-not-subscribed-again` and `sim-one-second-outage`, and `TestFaultsOnTheWayInAndInBackgroundTabsBlameNobodyElse` the simulator's kinds.

**Gain.** On 80 new seeds, `background-reconnects` had 73 false all-clears and `background-join-fails` 70. Both now have none.

**Cost.** One round, for a person who has no episode and whose reports list nothing for over 4 s.

**A wrong guess.** I also made it `inconclusive` when the only host's reports break off with no last one and their tracks go. But a host who follows a link out of the page leaves just that,
and `livekit-host-navigates-away` rightly wants `none`. So a crash keeps that side, and the observation `sender-absent` says what happened.
