# A sender's count of lost packets was taken for their uplink's

**Found by** recordings of Chromium on mediasoup, by models of publicly reported faults, and then by an independent generator of rooms.

**How it showed.** One listener's bad link got the healthy host blamed, in 4 of 9 real rooms. A relay that stopped reading the host, or dropped every camera's large frames, got the senders blamed, with incidents.
Several sentences said that the host's account was missing, though it was whole.

**Cause.** The count is the relay's word, and the rules took it for a measurement of the uplink. They took its absence, and the sender's cutting back, in the same way.

| what the relay does | what shows it | the fix |
| --- | --- | --- |
| It reports its worst listener's lost speech to the sender | The picture lost nothing, and witnesses got the speech whole | Those witnesses outweigh the count. The old test wanted 50 packets of picture a second and an even rate, and the real rooms had 26 to 39 |
| It reports lost speech every 5 s | A lone report books speech and little picture | The seconds before it do not count as healthy, and it is read if it comes up to 7 s after the episode |
| It ignores a sender's packets | The sender's checks are answered as usual through the outage | That clears the uplink, and explains why the sender cut back. With a count of responses it also overrules the gap that the relay books afterwards |
| It drops the bursts of large frames | The picture loses packets and the speech none | Beside another sender or room in trouble, the relay is a rival. An uplink's shallow buffer does the same, so it is not blamed |

**Gains.** These are tickets of 60 rooms of each kind, or of 8 fleets, from seed 5,800,000. Each row's fix touches only its own kind.

| kind | right, before and after | wrong, before and after |
| --- | --- | --- |
| `mirrored-loss` | 254, 298 of 298 | 1, 0 |
| `slow-counts` | 276, 282 of 312 | 9, 0 |
| `relay-stops-reading` | 166, 286 of 303 | 109, 8 |
| `shared-drops-bursts` | 253, 256 of 445 | 54, 5 |

**Tests.** `TestSendersWhoseOwnCountsMislead`, `TestAWholeAccountIsNotCalledMissing`, and the cases `sfu-fec-*`, `model-relay-stops-reading*` and `model-relay-drops-bursts-everywhere`.

**Wrong guesses.**

- I first let clean witnesses outweigh any count if they outnumbered those who were hit. A mild loss leaves most witnesses hit for only a part of the time, so two lucky ones blamed three innocent viewers when `sent.packets` was left out. All who had any trouble now count against them.
- Answered checks first cleared a sender who counts no loss at all. Checks also get through between brief outages, as in `chromium-sender-blip`, so such a sender needs an outage of 10 s.
- I required that the sender heard from the relay every 2.5 s. One who watches nobody hears only the answers, which come less often.

**Without `responses`,** a round trip that changes twice in the outage makes the verdict `inconclusive`. I first left that out, since a client whose round trip wavers without being measured would lose the verdict on every dead uplink.
But checks are seconds apart, so a round trip that changes in nearly every report is not measured, and is not heeded.

**What is left.** A relay that ignores a sender too briefly to answer two checks, and books the gap afterwards, is taken for the uplink.
If the only viewers are on another relay and the sender does not cut back, the link between the two is blamed, under the viewers' relay.

## Faint counts of bursts

On 30 untagged seeds from 14,000,000, `shared-drops-bursts` still had 85 wrong verdicts of 1,974, and 60 false incidents. The truth and the grader were right. The rules had three gaps.

| gap | the fix |
| --- | --- |
| The picture had to count 6% as lost. A relay that counts only what it could not repair leaves 1 to 5% of a loss of 18 to 35% | `SpeechEscaped` asks only whether the speech was spared beyond chance. The viewers must have got the speech too, since its count can come late |
| A room whose witnesses got other senders well settled the relay, so its other rooms were never read | They are read whenever a sender lost only bursts. Such a relay does serve the other streams well |
| So faint a count did not accuse the uplink, and one viewer's link was blamed. The sender was then told of no episode | If nobody got the picture whole, the uplink and the sender's relay rival every part further on |

With speech that was due five lost packets, and the third fix only for a sender's ticket, they left 9 wrong verdicts and 14 false incidents on those seeds. I did not grade them one by one. Short episodes of a speaker who pauses were among the rest, so the bar is three packets.
On 30 new seeds from 14,300,000, wrong verdicts fell from 68 to 15 of 1,783, and false incidents from 59 to 9. The mended verdicts are `inconclusive` and name the relay, since an uplink's shallow buffer leaves the same counts.
With the change for [a chronic relay's senders](../chronic-relay.md#a-senders-own-ticket), I graded all kinds on six seeds without tags and six with, from 14,200,000 and 14,200,100. Of 56,017 tickets, no other kind's count of right or wrong verdicts, or of false or missed incidents, changed.

**Test.** `TestARelayThatDropsBurstsIsAlwaysASuspect`.

**What is left.** In 8 of those 15, the relay's four other rooms all voted fine, though in one fleet two of its rooms were losing a camera. A report votes against its relay only if half of its tracks were hit, and votes are stored, so a finer sign needs a new format.
In four the sender lost speech as well. Two blame the viewers' relay for seconds in which the sender counted nothing, and one blames a decoder.
