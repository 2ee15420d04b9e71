# Wrong answers under defaults

## The problem

The limits listed five ways to a wrong verdict, and the benchmark with a join burst gave 14 wrong provisional verdicts in 7,500.
For each I asked whether the reports can tell. Where they can, the rules now do. Where they cannot, I measured what
`inconclusive` would cost. Truth is model-labelled throughout, but for the browser recordings.

To see the benchmark's misses without a cluster, I replayed 30 keynotes of 600 from the standard mix in order of delivery, two thirds of them
with a join burst, and asked its tickets every 7 s. Of 58,089 graded tickets, 166 were joiners told `none` and 185 were stragglers told of a
shared fault. There was no third kind.

## Joining as a fault ends

A stream's first seconds were excused, because a connection takes that long to start.

| option | result |
| --- | --- |
| Never excuse them | Tried before: everybody who joins at a room's opening is slow together, and the relay gets the blame |
| Believe concealment in the first report | Our simulator books it, but a real decoder has nothing to conceal before its first packet. That would fit the fixture |
| **Keep the loss as a hint, which counts if the room shows a fault** | Chosen. 166 became 0. It costs a probe only if the stream stood still for two reports and the person has no other episode |

Some of the 166 were the truth's error: it charged a joiner for the 280 ms before their first packet, and so for a wait for a key frame
that their reports never had. My first test of "the room shows a fault" was that other relays were mostly spared. Seven who joined one relay together passed it.

The same hint serves an outage of a second in a browser that books no damage.

## What the reports cannot tell

Each pair gives the same reports. Figures are for 15 seeds from 3,000,000, with 4,019 decidable tickets and 101 undecidable.

| pair | option | right | misled | other |
| --- | --- | --- | --- | --- |
| | **as it is** | 99.73% | 14.9% | |
| the only sender's uplink, or all of their relay | `inconclusive` unless the relay is seen to work | 94.38% | 0% | `uplink-loss` falls to 68%, and 3.5% of provisional sides change |
| a straggler with a worse episode to come, or a crash | `inconclusive` if 10 s of the span are missing while others report | 99.45% | 14.9% | `viewer-crash` falls to 86%, for good. The replay's 185 become 1, and it takes another round |

I kept neither. The first gives up the commonest ticket. The second trades a provisional answer, which says what is missing and is mended
within 90 s, for a final one that is never mended.

I had hoped for more evidence. A straggler's earlier reports should show their bad link, but did in 2 of 184: had they shown much, that
would have been the verdict. A failed relay's own viewers should have a stale round trip and an uplink that falls to 0.
But a Firefox viewer on a working relay repeats its round trip for 10 s, and sends 0 kbps while its sender is out.

## Part of a relay

Six of nine viewers hit is a relay that spared three, or a large office. One line between them made every miss a wrong blame, so there is now a
band of `inconclusive` from 60%. It also stops one liar among four. I did not start it at two of three, since two private faults can coincide.
An office of 5 in 12 had been called the relay: its loss was mild, and the six who had a stray loss at some time were not counted at all.

## Taking fields away

I stripped or merged the [second simulator](second-simulator.md)'s reports and kept its truth: 2,310 tickets in rooms of up to 60.
Many become undecidable, so the wrong blames and false `none`s matter more than the share right.

| reports | right, before and after | wrong blame | false `none` | cause |
| --- | --- | --- | --- | --- |
| no exchanges at all | 89.4%, 97.3% | 22, 16 | 13, 10 | Clocks stopped up to 6 s apart at the recording's end, which read as missing reports |
| no freezes, frames received or silent concealment | 96.6%, 97.8% | 14, 8 | 50, 29 | A slow encoder was seen only if it said `cpu` |
| `packets` and `lost` alone | 92.0%, 93.5% | 14, 7 | 151, 124 | Heavy loss of video was never damage |
| `lost`, jitter, frames decoded and `freezes` | 74.5%, 83.3% | 136, 71 | 223, 97 | With no `packets`, any loss was 0%, so the decoder got the blame |
| 2 s a report; 5 s | 98.5%, 99.0%; 97.0%, 97.3% | 3, 0; 21, 20 | 18, 12; 21, 18 | |

Allowing for clock error at the end had been rejected, as it let stragglers pass for healthy. It is safe when the span goes on for 10 s more, because
the others are then seen to stop too. Provisional sides that change stayed at 0.24%. Track ids of each viewer's own, simulcast layers with ids of their own,
fractions and a missing `joined_at` broke nothing.

Reading halved frames as a loss exposed an older bug. The frames held up by an outage come in one burst, and two bursts made the baseline,
so that the rest of the call looked frozen. Firefox gives two in a row after a single cap.

## The second simulator again

Reading its misses found three more causes: a sender's queue that loses nothing, which browsers with no freeze counter cannot witness;
stray loss on a still screen; and the last person in a call. They took the seeds that I had read from 99.41% to 99.49%.

| 100 fresh seeds, 16,274 tickets | right | wrong blame | `inconclusive` | false `none` | no exchanges | a sender whose reports stop |
| --- | --- | --- | --- | --- | --- | --- |
| before all of this page | 99.21% | 0.20% | 54 | 41 | 95.9% | 93.0% |
| after (`419c91f`) | 99.41% | 0.17% | 39 | 29 | over 97% | 93.0% |

It still misses 99.5%. I did not read these seeds' misses. On the others, most were browsers with few counters, and a silent sender whose only witness is the complainant.

## Firefox and the statistics

The first 27 tickets on Firefox rooms (`testdata/captures/firefox`) were right with no change. Reading the reports found two faults that no ticket had met.
Firefox does not back off in a blackout, and the rules took a steady sender as proof that its relay was answering. And its candidate pair's round trip never
showed a queue, so the client now also reads the relay's receiver reports: 31 ms became 662 ms under the same cap.

I checked the freeze, pause and concealment counters against MDN's pages on them, and `packetsLost` and `packetsReceived` against an older draft of the W3C's text. The client reads them rightly.
But silent concealment may include comfort noise. Booking it so in the second simulator gave 137 wrong blames, and excusing it by the sender's packet rate
mended only half: one report cannot tell it from an outage's last second, so witnesses still count. Chromium does not book it, so I dropped the change. Firefox was not recorded with DTX.
