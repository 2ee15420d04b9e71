# A loss within the wait for a key frame was excused

**Found by** `TestSwitchesNeitherMoveTheBlameNorHideALoss` with `-switch-seeds 100`.

**How it showed.** A fault went on for a second or two after a camera came back on, or after its tile was shown again. The ticket got "No episode".

**Cause.** The time after a switch was excused by its length, even where the reports showed that it was no wait.

**Fix.** Three kinds of evidence now end the wait.

- The sender books heavy loss on any track, or makes a slide show without saying why. An outage is booked when it ends, so it is dated back by the time that its packets took to send.
- The picture has come back, and freezes anew while the sender is in such trouble.
- Whole frames arrive and none is decoded. In the recordings of real browsers, none of 157 pictures that resumed had two such reports. An app that returns from the background is excepted.

**Test.** `TestALossInTheWaitForAKeyFrameIsNotHidden`.

**Cost.** None was seen. Of that property's 6,318 tickets, 6,271 are right where 6,257 were, and the grade of 5,770 tickets on new seeds is the same. A relay that forwards frames before the key frame, to a browser that counts them, would make a long wait look like a slow decoder.

**What failed, or is left.** Counting the frames that a slide show lacks missed a report that holds the fault's end. That left six rooms of 1,680, and 200 seeds of each kind showed seven more.

**The rest.** They had five causes, and `TestSwitchesHideNothingInTheHardestRooms` holds ten of the rooms.

| what happened | the fix |
| --- | --- |
| The whole loss lay in the margins of two switches | No switch leaves whole frames undecoded, or freezes a picture anew or loses its packets while the sender is in trouble. The verdict is then `inconclusive`, as the margins leave too little to compare with witnesses |
| The sender's own ticket found nothing, as the relay told of the loss after the track was off | A queue with lost packets, or a booked outage, counts for some seconds after the track was on |
| The report in which a camera came on had few frames, which passed for a cap and so for the uplink | Such a report is left out of the sender's rates. Nor is an outage that was booked whole a cap |
| The only witness had the tile hidden, seemed spared, and so cut an outage in two | A booked outage is dated back by its packets, and nobody is spared in it |
| A hidden tile parted a viewer's own fault from its continuation beneath the sender's | A queue that stood throughout joins them |

For the fourth I first bridged the outage across the sender's mute, which is right, but was not what cut it.

**A meeting's first seconds.** The wait for a first picture was excused in the same way, so a meeting that began in the last 0.4 s of its relay's fault got "No episode". That wait loses no packets, so lost packets with a second of freezes now make the ticket `inconclusive`.
The first version applied to every resumed stream, and doubted a device that woke from sleep and booked what it had missed.
