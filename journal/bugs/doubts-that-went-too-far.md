# Doubts that went too far, and two that were missing

Found by an experiment that played the same scripted reports to 3.0.0 and to the rules of [the wrong verdicts' fixes](misjudged.md). The reload was also seen in Chromium.

| how it showed | cause | fix | case in `testdata/scripted` |
| --- | --- | --- | --- |
| A host was told "no episode" when their relay failed both of their viewers | The blame became a doubt of a kind that a sender's ticket drops | That doubt has its own sentence, and is kept | `relay-fails-an-audience-of-two` |
| A viewer who reloaded in her own freeze was "2 of 2 viewers", and convicted the relay | A person's sessions were looked for in a sample of one moment | Sessions beyond as many as were there at one time count as reloads | `reload-in-her-own-freeze` |
| A relay's loss during a host's dialog was blamed on the host, with an incident | The long report's loss was of an earlier fault, and counted for any moment in it | It is `undated-loss` if 15 s of the hang lie outside the episode and nothing clears the relay | `two-faults-in-one-dialog` |
| A small room's outage of its relay was `inconclusive` without `responses`: 61 of 550 right answers were lost | Six missed changes were asked of every round trip | Four do where it had changed at two checks in three. All 61 are back | `outage-without-responses` |
| A relay that failed all its rooms was not named if the host was unheard: 85 tickets of 240 hosts | Three doubts of an unheard sender ignored other rooms | They yield if 80% of those suffered the same for the same seconds. 74 are back | `unheard-host-*` |
| A switch on one of two devices said that the host's reports were missing | It shared the sentence of an unheard sender | It has its own | `new-tab-mutes` |

**Failed try.** Yielding whenever 80% of the other rooms were hit blamed the relay for two simulated uplinks that failed at the same time. The rooms must also have begun with the episode, and gone dark only if it did.

**Cost.** A lone fault of the uplink within a long dialog is `inconclusive` too, unless something clears the relay. The room's list still leaves out an episode of two viewers whose own links are suspects.
A small room's finding against a relay may take one more count, in the round that reads its peers.
