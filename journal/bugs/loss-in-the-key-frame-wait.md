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

**What failed, or is left.** Counting the frames that a slide show lacks missed a report that holds the fault's end. `TestSwitchesHideNothingInTheHardestRooms` is expected to fail, and has the six rooms of 1,680 that remain. In two, a decoder's stall lies within the margins of two switches, and in `uplink-cap` 102 a sender's fault is missed. In `sfu-stop` 54 and 106 and `uplink-loss` 99 the blame moves.
