# Six open kinds of wrong verdict, and reports that lack a field

[Controls](../controls.md) supersede what this says of relays that fail in part.

Two generators found these: the simulator on new seeds, also with one field taken out of every report, and an experiment's scripted rooms with noise and few fields.
Each fix is a doubt, so a wrong verdict becomes `inconclusive`.

| how it showed | cause | fix |
| --- | --- | --- |
| A sender was told "no episode" of their relay's loss of 2 s, with no time exchanges | The episode was found and doubted as `clocks-unsure`. A sender's ticket kept only four other doubts of their relay | It keeps this one, if nobody on that relay was spared |
| The same with few fields, or for a brief cap | Without `freeze_ms`, the audience's counts show only a little lost speech | Several viewers who lose speech for 3 s are no health, and nor are two lossy reports of a sender who gives no bitrate |
| A relay's brief loss both ways blamed the uplink | The two ends' shares were compared, and a share of three reports depends on how they straddle the fault | Their counts of lost speech are compared, which do not: 58 against 65 to 88 |
| A relay failed two in a call of three, and their downlinks were blamed | A viewer is compared on the sender with the most spared witnesses, which left out the other who was hit | One spared witness does not clear a relay whose only other viewer was hit too |
| A microphone that was dead for 2 s was "no episode" | It took three empty reports to call it dead | One is a doubt, but only of a microphone that is seen to trickle through pauses |
| A viewer's outage that began with their relay's, and went on, blamed the relay | Half of the other rooms passed for alike | A lone viewer's outage that ends 3 s after theirs is in doubt, however many did |
| Two viewers' outages in turn blamed their relay for one stream | A relay may hold back one stream while it serves the sender, so that case was exempt from the doubt | Not if the two lost another stream as well |
| Noisy round trips convicted a relay of overload | In 20 s nearly everybody has one long round trip | They must be six times as common as before, or twice as long, or in a fifth of the reports |
| With no time exchanges, a viewer's long fault was put down to their relay's short one | Witnesses are widened by their clocks' error, and so seemed to share all of it | The lengths are compared, which no offset changes |
| Without `packets`, an outage that began in a pause, or a dead microphone, was "no episode" | The decoder goes on playing the pause, so nothing is booked, and the sender was never read | The sender is read. If they pause, it is `no-counters`. A sender's bitrate stands in for their own count |

Eight rarer ones had a room or a few each, and have a row in the tables.

**Tests.** `internal/diagnosis/rules/misjudged_test.go`, and `doubts_test.go` and `absent_test.go` in `internal/tools/grade`.

**A failed try.** The first doubt of noisy round trips took back a real mediasoup's stop on a busy machine, whose late checks were few. They were 7 s long, so their length counts too.
The first doubt of an uplink beside a viewer's queue needed only one slow round trip, as an experiment showed. It now takes most of those of 10 s.

**Left.** With no `relay` in any report, a relay's only viewer is still blamed for its fault. That has [the same reports](../twin-worlds.md) as one viewer's loss, and so has a viewer's fault that matches their relay's to the second.

**Open.** Held-out seeds still show a few wrong verdicts, each in a room or two. [Accuracy](../../docs/accuracy.md) has the rates. Two have tests that are expected to fail.

| how it shows | tried | test |
| --- | --- | --- |
| Where relays fail in part, or beside a second fault, a tiny room's ticket can blame the wrong side or say "no episode" | The doubts above and [before](misjudged.md), which mend the rooms that they were written for. Each new draw shows others | `TestARelayThatFailsOneOfATinyRoomIsNotTakenForTheirDownlink` |
| If every report lacks `relay`, `packets` or time exchanges, 0.09 to 0.32% of verdicts are wrong | Mending the commonest causes of one draw. The next had others, such as a small layer whose fewer packets nothing shows | `TestASmallestLayerBlamesNoRelayInReportsWithoutPackets` |

**Cost.** Of 25,826 tickets with all fields or those of 1.0.0, the first doubts took 7 right answers. Of 3,800 scripted tickets, 32 were wrong and now 4 are, for 12 right ones.
If no report counts `packets`, a healthy viewer of a sender who pauses gets `inconclusive`, which is a quarter of such tickets.
