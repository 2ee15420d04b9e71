# "No episode" of a brief or lone loss

Found by `freezeframe grade --misses` on new seeds.

| how it showed | cause | fix |
| --- | --- | --- |
| A viewer joined 3 s before a sender's slide show ended | Only a picture that stood still for two reports hinted at more than a slow start | A slide show does too. The sender's reports must still bear it out |
| A sender's relay failed the only viewer on it | That was put down to the viewer's own link, which nothing showed | It is `only-viewer-on-relay`, and ranks below any other episode of the sender's |
| Two seconds of heavy loss, or a blip in a pause, in a browser with no freeze counter | It showed nearly all its frames, late | `no-counters`, if under half had arrived whole or speech was lost in two reports running, or a report with 60% is made up for in the next |
| A sender's ticket on a garbled stream, on loss that they hid, or on lost speech that other rooms bore out | The audience's episode was dropped as too brief, as awaiting reports, or as a pause | Each now stays, as `inconclusive` |

The simulator's truth also had a hidden tab harmed by a garbled picture that it did not show. That was the truth's error, and is mended.

**Tests.** `TestRoomsThatAreEasilyMisjudged` and `TestFleetsThatAreEasilyMisjudged` have a room for each.

**Cost.** A sender whose relay has one viewer and no other rooms gets `inconclusive`, not `none`, when that viewer's own link fails.
