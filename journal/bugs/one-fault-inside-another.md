# One fault inside another got a healthy relay blamed, or left a failed one in doubt

**Found by** scripted rooms, by the benchmark's keynote, and by a test that holds pages against verdicts.

**How it showed.** A host's uplink failed for 8 s of the 30 in which another relay forwarded nothing, and the host's healthy relay was blamed. In a keynote, the viewers of a failed relay were told `inconclusive` while a speaker's uplink failed too.

**Cause.** [Phases](../two-faults-in-phases.md) cut the episode in the right places, but the marks of the sender's fault were still read as evidence on the rest.

| mark of one fault | was taken for | the fix |
| --- | --- | --- |
| Everybody waits for a key frame after the sender's fault | a third fault, of a sender who lost nothing | The wait belongs to the sender's fault, and is left out of the other's time |
| The same, when a relay fails for only those seconds, so that nothing is left to judge | a fault of the sender's relay | The viewers' relay is a rival, in the case `two-faults-relay-in-uplinks-wake` |
| Viewers elsewhere are hit for a part of the time, and a few for most of it | people singled out on other relays, which doubts the relay | Nobody is singled out unless most of the rest got the stream whole |
| The sender loses a little, while a whole relay gets nothing | the uplink, contested | If the speech reached the sender's own relay's viewers, the silent relay is blamed |
| The sender's relay fails its own viewers, and seconds later everybody loses the sender | one fault of that relay | That is a doubt, also if a few of a crowd began together, and also on the sender's own ticket |
| The sender's relay has long been failing other rooms | a rival to the uplink | It is none if it passed this sender on whole meanwhile, and nothing changed in those rooms |
| Another sender on the relay is lost only beyond it | both senders lost on the way in | It is no sign against the relay |
| Two relays fail their own viewers, at other times or in other ways | one fault of the sender's relay | The viewer's relay is a rival |

**Gains.** I asked 2,400 tickets of failed relays' viewers in 60 storms from seed 5,800,000, from the fault's end until all reports were in. The fixes for people singled out and for a silent relay together took those that were doubted for other relays' people from 119 to 12, and all undecided ones from 212 to 104.
Most that remain cost about as much as an uplink's fault beside them. In 300 rooms of the group `pairs`, wrong tickets fell from 7 to 3, and right ones rose from 3,881 to 3,882. The fix for a relay that had long been failing took an independent generator's undecided tickets from 14 of 80 to 2.

**Tests.** `TestASpeakersFaultLeavesAKeynotesFailedRelayDecided`, `TestAHostWhoseUplinkFailsInsideTheirRelaysFaultIsNotToldThatItWasTheRelay`, and the cases `two-faults-uplink-inside-silent-relay` and `sim-uplink-inside-relay-fault`.

**Wrong guesses.** The kind `uplink-inside-relay` was meant to reproduce the keynote, and was nearly all right from the start, even with 1,200 people. It took the storm's own rooms.
There about one ticket in eleven was undecided, and no setting that I tried gave the two thirds that the benchmark once saw.
To tell whether the viewers on the sender's relay got anything, I first asked whether they got any packet. They did, of other senders, and 49 right tickets were lost until the test counted this sender's speech.

**What is left.** Two relays that begin to lose packets within about a second, while the sender's relay spares its own viewers, are taken for the sender's relay.
A ticket on only the last seconds of a relay's fault, just after an uplink's has ended, can get the uplink.
