# Verdicts that are still wrong (open)

Found by `freezeframe grade --misses` on new seeds. [Accuracy](../docs/accuracy.md) has how often: 0 to 0.1% of final verdicts, and 0 to 5.5 provisional ones in 10,000.
A verdict that ends wrong is mostly wrong each time that it is asked, so both counts come from the same few rooms.

| how it shows | cause | tried | test, expected to fail |
| --- | --- | --- | --- |
| Two faults hit a person in the same seconds, and the lesser is blamed | One episode has the marks of both, and the witnesses share only one | [Comparing how each was hit](coinciding-faults.md), which settles an outage or a queue. Two partial losses look alike | `TestTheWorseOfTwoFaultsInTheSameSecondsIsBlamed` |
| A relay fails some of its clients, and in this room only one, whose downlink is blamed | Six who are spared settle it, so other rooms are not read | They are now read if anybody else was hit. Reading them always would make the commonest ticket wait for every shard and a relay's watermark, and was not tried | `TestARelayThatFailsOnlyOneOfARoomsViewersIsBlamed` |
| Such a relay fails one of a sender's two viewers, and the sender is told "no episode" | The audience's counts show too little, and one viewer's own trouble is no episode of the sender's | [Mended](false-health.md) for a relay's only viewer | `TestASenderIsNotToldOfHealthWhenTheirRelayFailsOneOfTwoViewers` |
| A fault of a second or a few is "no episode" | It falls in a pause in speech or a wait for a key frame, or is a dead microphone that looks like a pause | [Uneven frames and lost speech](false-health.md) count against health. This one leaves too little of either | `TestASecondsOutageInAPauseIsNoHealth` |
| With a field taken out of every report, some verdicts are wrong | See below | [A fix for each field](absent-relay-packets-clock.md) | `TestAStoppedTopLayerBlamesNoRelayInARoomWithoutExchanges` |

Of 4,921 tickets on new seeds, these were wrong or a false "no episode":

| absent | wrong | mostly |
| --- | --- | --- |
| `relay` | 13 | a relay that fails its only viewer, which is a [twin](twin-worlds.md) |
| `packets`, received | 10 | a dead microphone |
| `packets`, sent | 35 | a sender who also hides its loss, and a dead microphone |
| `responses` | 4 | |
| time exchanges | 18 | one track or layer that stops |

**The cost of the last round of fixes.** On the same seeds before and after, the first of them took away 12 of the 20 wrong answers among 33,955 tickets in single rooms and fleets, and left as many right ones. They were tuned on those seeds.
Doubting an outage among lossy peers cost 3 right answers in 33,277. Each new set of seeds still shows a few wrong ones, of no common cause.
