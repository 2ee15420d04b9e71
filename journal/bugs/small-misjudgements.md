# Two wrong blames and four untrue sentences

**Found by** independent tests of verdicts, of the console and of the service's record.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A speaker's Wi-Fi got the relay blamed | The speaker, who lost everybody, was one of two witnesses that the relay had failed its viewers. Beside three whom it served, they no longer count | `TestRecordedCases/sim-senders-wifi-called-relay` |
| A caller whose round trip rose to 940 ms was told of the other's uplink, which lost 3% | With one witness, a queue that only they waited in now rivals a loss of under a tenth | `TestRecordedCases/sim-downlink-called-uplink-b` |
| "Lost none of the speech" was said of 8 s of silence | Chromium books no speech as lost in an outage. Speech counts as spared only if some came | `TestRecordedCases/chromium-blackout-books-no-speech` |
| A relay was convicted by its other rooms, of which "0 of 6 were hit" | Those hit were too few to turn the rooms' votes. The sentence now counts the rooms in which people were | `TestARelayThatIsConvictedByItsOtherRoomsIsNotSaidToHaveHitNone` |
| "And no viewer's own link" stood beside a suspected downlink | The words were fixed, and are gone | `TestScripts` |
| "Either relay  or" had a hole | A relay with no name is "a relay" | `TestARelayWithNoNameLeavesNoHole` |

**Cost.** None that the graded groups show.
