# Faults that met in one room blamed the wrong party

**Who found it.** The grader, on about 190,000 tickets whose wrong verdicts were grouped by their rule.

| how it showed | cause | fix |
| --- | --- | --- |
| A person's link was blamed for a relay that failed some people. | One of the fault's episodes was dated a little differently, missed the other rooms' trouble, and settled the doubt of all the rest. | The costliest episode decides (`yieldsTo`). Nor does a fault settle a far worse episode beside it. |
| A sender was blamed for a viewer's longer fault. | The phase that both shared was all put down to the sender. | The viewer's fault counts beneath it (`ranBeneath`). |
| A relay or a viewer was blamed for a line's stalls. | Several stalls added up to enough that the sender should have gone deaf, though none was that long. | Hearing the relay no longer clears such a line. |
| A sender with no fault was blamed for stalls. | The rule did not ask that both tracks were held up, or that nobody got the stream whole. | It does. |
| A host's device was blamed while their downlink was out. | A host who takes in no stream was never seen to hear nothing. | Their own word of it counts. |
| A sender whose frames collapsed got "No episode". | Their viewers' provider failed too, and explained the counts. | The sender's own reports convict the device. |
| A sender was blamed for a release that showed no picture. | Two shares of the episode bounded their overlap too loosely. | The reports are matched by time. |
| The sender's relay was blamed where both ends' had failed. | The nearer one was not asked about. | A viewer's relay whose other rooms all suffered the same comes first. |
| A sender got "No episode" of their relay's outage within a provider's longer fault. | The relay was acquitted for the whole time. | The verdict is `inconclusive`. |

**Test.** `TestFaultsThatMeetInAFleetBlameNobodyElse` has a room for each.

**Cost.** Over half of these verdicts are now `inconclusive`, and not yet right. [The comparison](../echo.md) has the sums.
