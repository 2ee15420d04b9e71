# An absent track is not one that was switched off, and a zero is not always a count

The crash in a pause, left open below, is settled in [Faults that only look like a choice](bugs/like-a-choice.md).

## Absent tracks

**Problem.** A report that did not list a track meant "not watching" for a viewer, and "switched off" for a sender. Three recorded rooms got "No episode" that way.
LiveKit removes the tracks of a host who has been cut off for 20 s. A drained relay's clients, and apps that all reconnect, list nothing for 2 to 4 s.

| option | for | against |
| --- | --- | --- |
| Lower the 4 s after which a person with no streams is `inconclusive` | a few lines | It applies only if there is no other episode, does not show on a timeline, and never blames the host |
| Fill the missing tracks into the reports | all later steps work unchanged | It copies accounts twice, and the witnesses' windows still lack them |
| **Count the absence as a loss, and judge it on the part that is listed** | one file, and no stored format | An absence with no listed part has no witnesses |

The third was built (`episode/unlisted.go`). An app also drops tracks by choice, so an absence counts only while one end had no connection, or after an outage while the sender is not answered.
An episode that is all between two connections goes to no table: no packet was lost on any link, so the spared witnesses would convict the viewer. My first build did just that, in all three tickets on the drained relay.

| kind | right before (seed 100, 30 seeds) | right now (seed 7100000, 60 seeds) |
| --- | --- | --- |
| `tracks-removed` | 59.86% | 99.09% of 548, and the rest `inconclusive` |
| `relay-drained` | 30.06% | 100% of 359 |
| `everybody-reconnects` | 25.00% | 100% of 350 |

In the last two, `inconclusive` counts as right, and it is what the rules say. A move to another relay may be a drain or a change of network, and the reports do not tell.

A second draw of `tracks-removed` was only 94.9% right, and showed three more causes: clients with no `connection`, viewers who joined after the removal, and a viewer's own trouble that took the removed time as its own.

## Counters that contradict each other

An app that always counts 0 packets made a healthy relay guilty. An encoder that counts a frame for each spatial layer made a healthy host's device guilty when it shed two.

For the packets there were two designs. The probe, the grid and the timeline could each learn to distrust silence, which keeps the stored windows and writes one rule three times.
Or the reading of a report could change, in one place. I chose that, so windows have version 2. The price is that the first question on a large room's block from an earlier release reads all its reports. It was not measured.

For the layers, a fall is a loss only if it ends under 14 frames a second. Checking a sample of the viewers' own frame rates would be exact, but a gallery's projections lack the track, and it costs a round.

| kind | wrong blame before | now |
| --- | --- | --- |
| `zero-packets` | 28.43% | none of 221 |
| `layers-as-frames` | 5.61% | none of 223 |

## Sound that stops playing

Packets go on coming while `totalSamplesReceived` stands still. A count of played samples would cost every row a column, and the rules need only one bit. So it is a flag, `unplayed`, in the layout.
It is set only once the track has played, as a page may never mean to play it. Witnesses and relays' votes ignore it, since it says nothing of the stream.

A browser sets `muted` on a microphone both for a mute key and when the system takes it. The client tells them apart by whether its silence is still sent. That follows the two models, and was not checked with real hardware.

## Left open

A sender who crashes in a pause in speech has tickets that blame them and, in 10 of 278 simulated crashes, no incident. Each viewer's report then shows only silence, as it does when a sender switches off, so no report marks the time as worth judging.
Marking all such silences would have every mute judged. The mark should come from the sender's reports ending with no goodbye, which is the watermark's knowledge and not a report's.
