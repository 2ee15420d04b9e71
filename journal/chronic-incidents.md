# A chronic fault is one incident

## The problem

While a relay failed its viewers in turn without a break, the webhook heard `incident.ended` and `incident.opened` every half minute. One fault could also be two final incidents.

Each slice of 30 s had to convict the relay by itself: bouts in a third of the rooms in each period, evenly spread, nine times the other relays' rate, and borne out by a jury.
A slice that has just begun cannot, so the incident seemed to have ended at each line between slices. A whole slice fails one of the tests by chance now and then.

## Options

| option | |
| --- | --- |
| A lull of 90 s for such incidents | Not built. The end would be told 150 s late, and a longer hole would still split the fault |
| Any restless slice is a sequel | Not built. A crowd is always restless, so its incident would never end, and each judgement would follow sequels back to the start of the event |
| A sequel while it has a third of the previous minute's trouble | Not built. Once it has sunk to a crowd's usual level, it stays there for good |
| **A slice is a part if the relay was convicted in the five slices before, and a third of that trouble goes on** | Chosen. Each slice is still judged by itself, so ids and renewals work as before |

The trouble is measured over a minute, as half a minute of a small relay may have no bout. While the fault is live, that is the last minute that has been heard. So the end is told about 40 s after it, and a shorter pause is part of the fault.

Four smaller changes go with it.

- All three stretches around a slice are tried, and not only the first whose votes look chronic. Each was tried before by its last slice, so no relay is convicted that was not.
- A stretch is judged only once it has been heard to its end. One that was judged on 70 s could fail on 90, which withdrew the incident. This opens it up to 20 s later.
- A crowd's stretch took in the calm slice after the fault. That would open an ended incident again, so such a slice is left out.
- A slice with a brief failure in it did not look ahead, and left that failure as an incident of its own. It now does if the rest of the slice is as troubled as a chronic fault.

## Numbers

`-run TestAChronicFault -chronic-seed 7300 -chronic-seeds 25`, at two alignments each:

| scenes | split before | split after | with no incident, before and after |
| --- | --- | --- | --- |
| 50 of the usual size | 2 | 0 | 0 |
| 50 with `-chronic-rooms 30` | 2 | 0 | 1 |

I also judged 24 new scenes every 4 s, as a monitor would. In 23 the webhook heard one `opened` and nothing more. In the other, a failure of a few seconds had its own incident first, which was withdrawn for the chronic one.

## Cost

A slice whose rooms are in trouble for under 0.8% of their time costs nothing more. Any other that convicts nobody reads its relay's votes once more, for 220 s.
A relay whose votes look chronic and which is not convicted can take up to eight controls for a slice, where it took one or two. It stops at the first that finds the trouble everywhere.
