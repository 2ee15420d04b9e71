# A person's own fault was blamed on a relay that failed in the same seconds

Found by `freezeframe grade --misses` on new seeds.

| how it showed | cause | fix |
| --- | --- | --- |
| A sender's cap or loss convicted their relay, which had no fault or only failed its own viewers | The other senders counted as "lost too" when only one relay's viewers had lost them | Not if they reached some who lost this sender |
| The same, by other rooms | Those show only what was received | A relay that passed other senders on whole lost nothing on the way in |
| An uplink's outage within its relay's longer fault, or a cut-off within an overload | That the relay's viewers were hit was enough | Not if theirs began apart, or was only a queue |
| A viewer's loss convicted a relay that had been failing others from before | Witnesses who were hit already count as hit | Not if some on the viewer's relay were spared |
| A viewer's outage or loss convicted a relay whose other viewers only lost packets, or waited | Being hit in the same seconds was enough | The sampled peers must have gone dark too, or the viewer have waited too. That takes one more round, so not in a crowd |
| Two uplinks were blamed for their relay's blip | Two viewers seemed to get a third sender well | Not if two senders on one relay lose as much from the same second on |
| A lone viewer's cap convicted a relay by its other rooms | A cap so deep that the picture stops passed for an outage, whose one long round trip says nothing | It is a queue if speech still came |
| A viewer's long outage was put down to their relay's blip | The blip, as their own audience saw it, absorbed the undecided outage | Not an outage that is far longer and worse |
| A sender was blamed for a viewer's outage, or for their loss | The sender booked a later blip, or only had a queue | Not if the relay answered the sender all along, or the viewer alone lost packets |
| A viewer was blamed though a sender on the same relay was hit too, or a sender for their relay's pauses | The room seemed to settle it, so other rooms were not read | They are read if anybody else lost one of the same senders, or the sender had a queue |
| A person's link was blamed in the first seconds of a relay's fault | The others' reports held too little of it | `too-soon` while others, or other rooms, were hit too |
| A sender's fault that began in their relay's overload had verdicts and no incident | The audience's counts make one episode of both, which was inconclusive | Loss that goes on for as long again, and 8 s, is the uplink's |

**Tests.** `TestRoomsThatAreEasilyMisjudged`, `TestFleetsThatAreEasilyMisjudged` and `TestASendersFaultThatBeginsInARelaysHasAnIncident`. The first now also fails on a wrong answer to an undecidable ticket.

**Cost.** Doubting an outage among lossy peers cost 3 right answers in 33,277.
