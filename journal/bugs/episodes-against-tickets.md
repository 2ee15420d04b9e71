# A room's episodes disagreed with its tickets, and a host's fault had no incident

**How it showed.** An experiment found an `inconclusive` episode whose tickets blamed a relay that hit 6 of 27 viewers.
Another's scripted host lost 90% of their packets with a steady `rtt_ms`: viewers' tickets blamed the host, the host's own was `inconclusive`, and there was no incident.
A generator, which held tickets against episodes and incidents on 24 new seeds of every simulated kind, found more. In one call of two, the episode blamed a sender for a stopped relay.

**Cause.** Episodes and incidents were judged on an audience's counts by the second, and tickets on a viewer's own reports. The counts say less.
An outage of 6 of a relay's 9 viewers read as a loss of 66%, which did not fit the other rooms' outage. A loss of 90% read as an outage, in which the relay's answers were not looked at.

**Fix.** What the counts leave in doubt, drop, or settle on fewer than three viewers goes to a jury: the real tickets of the first three who were hit. A majority decides.
Jurors are chosen by session id, and read nothing beyond what the search reads, so incidents still depend on the set of reports alone.
A sender's own ticket has no jury. It now takes an outage for heavy loss if the sampled viewers got packets in every report.

| of some 2,400 episodes in those seeds | before | after |
| --- | --- | --- |
| `inconclusive`, where most tickets blame somebody | 7 | 0 |
| another culprit than most tickets | 5 | 2 |
| a sender's fault with tickets and no incident | 6 | 2 |
| a fault with tickets and no episode | 6 | 4 |

**Left.** Of the two other culprits, one is a ticket's mistake and one has two faults at once. In the two without an incident, the jurors' tickets are `inconclusive` too.
The four without an episode are losses of under 2 s, or of 14%, which the average viewer's counts do not make noticeable.

## A second sweep

Thirty more seeds, held against the true faults too, had four episodes that blamed an innocent. One was a false incident.

| how it showed | cause | fix |
| --- | --- | --- |
| A host's link failed, and "the relay's sessions moved to another", twice | The host came back through another relay, and is a witness of the others | A jury, if that rests on fewer than seven |
| A second of a relay's death was a sender's incident | Those who were hit were in trouble already | A jury |
| A call's episode blamed the host, where both tickets were `inconclusive` | Only a relay's blame yielded to a jury's doubt | A sender's does too, unless their own ticket blames them |
| A relay's mild loss hit 29 of 29 viewers, and was no episode | Too few were hit in any one second, so only other rooms could convict it | A jury, if most were hit in the end |

None of those seeds' 3,000 episodes now blames an innocent. Seven faults have a ticket and no episode, and five senders' have no incident.
They are mild or brief losses, one viewer's stuck stream, faults on which the tickets themselves differ, and a crash that no single report shows.

A third sweep held 2,406 right tickets on shared faults, in 583 rooms, against the episodes and incidents. Five tickets on one viewer's stuck stream, and one on a mild loss's second stretch, had no episode.
Two senders' crashes had no incident. In the one that was traced, it came in a pause in speech, so that the audience's counts show only silence, as they do for a mute whose reports are late.

**Tests.** `TestACallsEpisodeBlamesNoSenderWhomNeitherTicketDoes`, `TestAnEpisodeBlamesTheRelayThatItsTicketsBlame`, `TestAHostsHeavyLossThatTicketsBlameHasAnIncident` and `TestASharedEpisodeSaysWhatItsViewersTicketsSay`.

**Not chosen.** A jury for every episode. It would add two tickets to each judgement of a keynote's incident, and turn 41 episodes `inconclusive` whose tickets are.

**Cost.** Two or three tickets for each such episode, and for eight at most in a search. It was not timed.
