# A relay's long loss was blamed on the host

**How it showed.** An experiment saw an episode inside a long fault blame the host's uplink, where a ticket on that span was `inconclusive`. There the host was at fault.
A review of the cause then built the wrong answer: a relay that had lost 45% for minutes got the host blamed, in the episode and in the host's own ticket.

**Cause.** An audience's counts are read from 30 s before the span, so an older fault seemed to start there. The 30 s before that were taken as the relay's usual pace of answers.
They lay inside the fault too, so the relay "answered as usual". A viewer's episode starts where all reading does, and so has no such baseline.

**Fix.** An audience's episode that is under way where the counts begin gives its peers no baseline. If the fault began in the 30 s that only tickets see, the [jury](episodes-against-tickets.md) settles the episode.

**Tests.** `TestALongLossAtTheHostsRelayIsNotBlamedOnTheHost` and `TestAnEpisodeInsideALongFaultSaysWhatATicketOnItsSpanSays`.

**Cost.** A host who asks about a span deep inside their own long loss gets `inconclusive`, as their viewers do, if nothing else shows that the relay worked.
