# The console contradicted itself

| how it showed | cause | fix |
| --- | --- | --- |
| A verdict cleared the relay that the same page's episode blamed | Two faults at once, of which a verdict names one | The verdict quotes the room's other episode, and the picture marks that relay |
| "None found" in a room where everybody was hit | An episode that could be the sender's or the relay's was left out. The search also judged a span so short that the rules could tell less than for a ticket | Such an episode is listed as inconclusive. A search judges 10 s more on either side |
| "Their verdict" was on a later fault | It asked about the witness's whole run of trouble | It asks about the shared episode at the cursor, or else up to the next one |
| A relay's page had "nobody watching" or "all fine" during its incident | A room's votes show neither its own outage nor one lost track | A room that has the relay to itself is hit during its episodes that blame the relay. Darkness with no vote is shown as such |
| An incident had "312 of 2193" under "288 of 288" | It counted the whole room | It counts those whom the episode's sentence counts |
| The row "This verdict" had another count than the headline | A room's search compares other streams and seconds | That row has the verdict's sentence |
| Written changed unnoticed | The box did not take it from the address, and any key cleared it | It follows the address, and outlasts small edits |
| A room's page ignored a change of zone | Only a ticket was asked again | Every page follows it |

**Tests.** `TestVerdictsAgreeWithEpisodesIncidentsAndRelayPages` asks about up to 40 people in each room of the simulator's shared kinds. `web/console/test/agreement.test.ts` walks the steps in Chromium.

The steps were later repeated in Chromium on the simulator's rooms, and each gave what is expected. One thing reads oddly: where a viewer's own fault overlaps a relay's,
her verdict says that no other viewer was hit, of her own seconds, above its note on the relay's episode.

**Tried.** Judging a relay's lone rooms slice by slice, as incidents do. It missed the faults that show in no vote, and could differ from the room's own page.

**Cost.** A relay's page searches up to eight rooms for episodes. A search at the edge of a timeline takes more rounds.

**Left.** Two bugs are open: [a brief shared fault in a tiny room](brief-shared-fault.md), and [witnesses who pass through](passing-witness.md). In one room of `shared-pauses` seed 5, tickets blame the host where the room's own search is in doubt, so there is no incident.
