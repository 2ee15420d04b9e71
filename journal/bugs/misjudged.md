# Wrong verdicts on new seeds

Found by a generator: `freezeframe grade --misses` on new seeds. A verdict that ends wrong is mostly wrong each time that it is asked, so the final and the provisional counts come from the same few rooms.
[Accuracy](../../docs/accuracy.md) has the rates.

Some 300,000 final and 1,100,000 provisional verdicts were graded, with every fact of the rules recorded for each. So what a doubt would cost in right answers was known before it was written.

| how it showed | cause | fix |
| --- | --- | --- |
| Of two faults in the same seconds, the lesser was blamed | Witnesses were compared on whether they were hit, and not on how badly | Loss before a relay is the same for all its viewers, so one who missed much more speech than their neighbours has a second fault. The test for an outage among lossy neighbours now holds in rooms of up to 1,000 |
| A relay failed one of a room's eight viewers, whose downlink was blamed | Six spared viewers settled it, so other rooms were not read | It takes ten |
| A sender was told "no episode" while their relay failed one of two viewers | Their pauses in speech cut the loss into pieces that were each too short, and what was left passed for a pause | The loss is bridged over pauses, and 4 s running are no pause |
| An outage of a second, or an uplink's brief loss, was "no episode" with no freeze counter | One late batch of frames was too little, and only lost speech counted against a sender's health | Late frames beside lost speech count, and so does heavy loss of any track |
| A dropped top layer blamed the relay if no report had time exchanges | A sender's cutting back was seen in its packets, which can stay as many, or in its bitrate within 1.5 s | A fall in bitrate at any time in the episode counts |
| Under a backlog, a sender was blamed because others were cleared, or a later part because the sender was not asked | A few witnesses, or other rooms, stood in for the sender's missing account | They do so only if the sender's reports stop with the fault or several relays lost them, or something shows the later part failing |
| A relay's blip or overload blamed a sender on it | Its viewers' freezes on another sender were taken for a camera that came back on, and a grazed sender for one that got out | Both now need witnesses who lost nothing |
| With the clients of 1.0.0, an uplink's outage blamed the relay, and a link's a downlink | A round trip that stood still was taken for no answer, and a steady link's often does | Without `responses` it takes six missed changes, and other rooms that went dark outweigh it |
| Under a backlog, a relay's loss blamed a sender or a viewer on it | The rooms that it hit are the last to report, so the rest cleared it | Two rooms and 15% that were hit for the same seconds leave it in doubt, in a room of one or two viewers. Doubting larger rooms too cost five of the recorded Firefox tickets, whose faults all began together |
| In the wide mix, a sender's outage that began in their relay's was blamed on the relay, by tickets on its end | The two are one episode, and the witnesses were compared on all of it | Other senders who were back before the span take the blame back |
| A stuck microphone was "no episode" | Every report without speech lay near one of the sender's pauses | A second of speech of which no packet came is no health |
| Some senders' true answer was `none` during their own outage | An error of the simulator's truth: the viewer who stood for the audience had left | That viewer is one who stays |

**Tests.** `internal/tools/grade/doubts_test.go`, and `TestATicketOnTheEndOfTwoFaultsDoesNotBlameTheEarlier`.

Six kinds that this left open [were mended later](last-misjudged.md).

**Not done.** Each of these doubts would have cost far more right answers than it took away wrong ones, and the last two would cost the basic scenes theirs.

| doubt | wrong finals | right finals |
| --- | --- | --- |
| a relay, if the viewer had a queue and the sender on it did not | 3 | 172 |
| a relay that failed its own viewers, if a sender on it lost packets | 5 | 1,217 |
| a relay that failed up to three viewers, if its other rooms were fine | 1 | 274 |
| an office with no queue | 3 | 252 |

Reading other rooms for every lone viewer would make the commonest ticket wait for every shard. A relay that fails half of its clients spares ten in a room once in a thousand times.

**Cost.** On the same 35,231 tickets of single rooms and fleets, 35,012 were right before and 35,011 after. Under 0.1% fewer provisional verdicts name the right side once the episode is over,
and up to 0.4% fewer under a backlog or with old clients, which was measured before the last changes.
A lone viewer's ticket with six to nine others on their relay now waits for that relay's watermark.
