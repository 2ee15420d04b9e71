# Wrong blame and false "no episode" in single rooms

| how it showed | cause | fix |
| --- | --- | --- |
| "No episode" for freezes of 400 ms every 3 s | Each was too brief, and too far from the next | Three that recur are one episode |
| The same under mild loss | No second lost enough | `brief-losses`, which is `inconclusive` |
| The same for a sender whose top layer stopped | Under 30% of a relay's viewers took it | 10% are enough while the sender has cut back |
| The same for one who joined during a fault, or as the room opened | The wait for a key frame excused it, even with packets lost | Witnesses who were hit before bear it out. Lost packets were sent |
| The same for a slow decoder on a small layer | Few packets looked like the smallest layer | Not if as many held three times the frames just before |
| The same for a sender whose few viewers were hit unevenly | Their loss was put down to their downlinks | Not while the sender or their relay shows trouble |
| A brief cap convicted the relay or a downlink | The relay counted few of the sender's lost packets, which cleared the sender | A strained sender is not cleared |
| A viewer's own fault, during a sender's mild one, convicted the relay | All were "hit", and the sender lost nothing | A viewer's own queue, or loss that the others lack, takes that back |
| Held packets convicted a relay with one or two viewers, or a downlink | Browsers that book little seemed spared | Delay with no loss or queue blames nobody on so few |
| The viewers' relay was blamed for a lone sender's | The link between them is put down to the viewers' end | The sender's end, which is right for both |
| "No episode" for an outage in which the clock stepped ahead | The step was taken for a sleep, and the outage placed beyond what is read | That time counts as missing |
| A viewer's own worse fault was put down to a relay's that began within it | Witnesses who were hit later count as hit | A long lead, or a queue that the others lack, is `inconclusive` |
| A cap convicted the relay by its viewers' round trips | Only those who froze are sampled, and in a slide show those are the stragglers | Not while most on that relay were fine |
| An encoder was blamed when its relay stopped answering | A sender then halves its frames | Not if it was cut off, or only its own relay's viewers were hit |

**Tests.** `TestRoomsThatAreEasilyMisjudged` and `TestRoomsThatAreEasilyMisjudgedUnderABacklog` have a room for each. docs/accuracy.md has the scores on fresh seeds.

**Tried.** Doubting every relay after a sender made fewer frames cost 1.2% of the tickets on a relay's fault, so it is kept to brief and partial loss.

**Left.** Each new set of seeds shows a few more, of no common cause: two faults in the same seconds, about a second of fault at the edge of a stay,
a sender's own ticket when one viewer was hit, and a dead microphone that looks like one which sends nothing in a pause.
In the masked kinds most of the rest are errors of the simulator's truth, which has no episode for a sender whose sampled viewer was not watching.
