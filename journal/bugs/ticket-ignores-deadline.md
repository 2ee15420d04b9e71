# A ticket ran past its deadline

One viewer named 40,000 relays, and the host's ticket ran for over a minute.

**Cause.** `rules.Judge` could not be cancelled. Each relay made an episode of the host's audience, and each episode went through every series.
The six costliest were judged, so six invented ones could also hide the real one, and the ticket then said "No episode".

**Fix.** `rules.Heeding` gives a room a deadline, which the search checks at each round, stream, series and decision. The refusal is a 429 that says what ran out.
Episodes are cut to 256 before they are described. What a relay's only viewer lost is cut first, there and among those that are judged.

**Tests.** `TestTheRulesGiveUpAfterWhicheverRoundTheDeadlinePassesIn`, `TestAViewerWhoNamesManyRelaysDoesNotHideTheHostsEpisode`.

**Cost.** None in ordinary rooms. One stream's measurement is not interrupted.
