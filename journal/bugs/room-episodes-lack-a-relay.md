# A room's episodes lacked a relay's fault that its tickets gave

Found by `TestVerdictsAgreeWithEpisodesIncidentsAndRelayPages` with `-page-seeds 8`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A room's two relays failed one after the other, and the list blamed the first for both times | A sure finding absorbed an undecided one that suspected the same relay, whenever that was | Not one that is mostly at another time, on a relay whose viewers it spared | `TestARelaysSharedEpisodeDoesNotSwallowTheNextRelays` |
| A relay failed 4 of a room's 17 viewers, and 13 other rooms. The room listed nothing | The search needed 30% of a relay's viewers | It also judges three who are hit together, or a fifth of a crowd, and lists that if other rooms convict the relay | `TestARelaysFaultThatHitsFewOfARoomsViewersIsAmongItsEpisodes` |

The test itself wanted a relay's incident on its page in the middle second, which for a relay that pauses every few seconds may fall between two pauses.
For those it now wants the first second, the last, and one in every cycle. The check of steady faults is unchanged.

**Cost.** A room in which an office of three has trouble now reads other rooms for its list, and waits for their watermarks.

An episode that was `inconclusive` where its tickets blamed the relay led to [juries](episodes-against-tickets.md).
