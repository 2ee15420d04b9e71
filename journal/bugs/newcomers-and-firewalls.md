# A school's firewall convicted a relay, and a relay that refused everybody was cleared

**Found by** an independent test of verdicts on modelled rooms.

**How it showed.** One firewall kept 25 pupils out of five lessons, and the relay was blamed and got an incident. In the mirror image, a relay let nobody new in, the apps gave up after 15 s and tried again, and each person's downlink was blamed.

| cause | fix |
| --- | --- |
| Many refused in several rooms were taken for more than one company | Their number shows little. The relay is convicted if the tags put them on several networks, if it served nobody, or from a hundred in 25 rooms. Otherwise both are named |
| A room in which all had never connected accused the relay by itself, or the sender | Somebody who never connected lost nothing to a sender, and others who never did are no witnesses against the relay |
| Pupils who came dark turned their rooms' votes, which opened the incident | A room has no vote while all whom the relay was serving are still fine |
| The refused were counted by a room's growth at the end of one attempt | They are the most who were trying at one time, at any moment around it |
| Those who got in just before the fault counted as admitted | Only those count who got in while others were refused |

**Test.** `TestRecordedCases/model-school-cannot-connect` and `model-joins-time-out`, `TestAFaultOnTheWayInOpensNoIncidentOfAnInnocent`, and `TestFaultsOnTheWayInAndInBackgroundTabsBlameNobodyElse`. [The figures](../way-in-and-background.md) are for drawn sizes.

**Cost.** With no tags, a relay that refuses only its newcomers is now mostly `inconclusive`, as a school leaves the same votes. The tags are those of the sampled neighbours in the ticket's own room, so a client that lists no track before it connects gets no conviction from them.
A school's pupils get that doubt more often too, where early joiners used to clear the relay by luck.
