# A dead or congested downlink was called its owner's uplink

**Found by** an independent test on a real LiveKit server with Chromium.

**How it showed.** No packet reached Bob for 20 s, and his own ticket said "bob's uplink", from 7 s after his freeze began. Behind a capped downlink, a hiccup of 763 ms in Anna's camera took the place of her own freeze of 15 s.
The sentence also said that viewers had lost the audio of somebody who was muted.

**Cause.** A browser that misses its relay's answers makes fewer frames, and after some seconds stops sending. Both losses have one culprit, so they were joined, and the audience's finding always spoke for the two. The sentence named the kinds of track of both.

**Fix.** An audience's loss does not speak for a fault of the sender's downlink that cost more and began over 3 s earlier, or that cost twice as much while the uplink lost no packets. Nor does it settle such an episode that is undecided.
A sentence names only what was lost by those whom it counts.

**Test.** `TestRecordedCases` on `livekit-adapter-dead-downlink`, `livekit-adapter-capped-downlink*`, `livekit-adapter-meeting-loses-two-lines` and `edited-call-with-dead-downlink`, and the script `own_line`.

**Cost.** None showed. `freezeframe grade --seed 88100 --seeds 8 --final-only` has the same misses among its 25,346 tickets with and without the fix.

**What failed, or is left.** The first version looked only at a downlink that was already blamed. In a call of two, a ticket that ended in the outage still got the uplink. The second also unsettled a line that stood still both ways.
The viewers who lost Bob still get `sender`, with him as the culprit. Their cause is `uplink`, which is the only cause that a sender's line has.

**The seconds after.** A ticket on only the time after Bob's freeze has his audience's loss and not his own, so there was nothing to weigh it against. Judging it again on a wider span would have read reports beyond the verdict's margin.
His reports show the order without that: he had heard nothing for 6 s while others on his relay still got him, so his uplink and the relay worked. That now names the downlink, in `TestATicketOnTheSecondsAfterADeadDownlinkNamesIt`.
In `sim-downlink-called-uplink`, 3 s of loss on the way up began just after 14 s on the way down and spoke for both, as the fix above wanted them to overlap. It now allows the lull that joins them.
