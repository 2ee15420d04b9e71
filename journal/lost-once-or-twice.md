# An uplink loses a packet once, and a relay twice

## The problem

A room with one sender and no other rooms has one test for telling a lossy uplink from a lossy relay. Speech is not sent again, so an uplink's loss is missing at every viewer, packet for packet.
A relay that drops packets drops others on their way out, so its viewers miss more than the sender was told of. Version 6 of the rules got that test wrong in both directions.

- **It left the commonest fault undecided.** In `sim-uplink-on-one-relay` and `sim-short-uplink-on-one-relay`, a host reports heavy loss and every viewer freezes. Version 5 named the uplink, and version 6 said `uplink-or-relay`.
- **It convicted a healthy relay.** In `sfu-uplink-then-reload`, the host reloads before mediasoup's next report on speech, which comes every 5 s. The host had been told of 47 lost packets and each viewer missed about 150.

The regression came with d2b3f74c, which I found by searching the history for the condition that differed, and not by building each commit. Version 5 took a sender's quick cut of its bitrate for a cap, and blamed a cap without any sign of the relay.
That was wrong on LiveKit, where [a lossy server provokes the same cut](bugs/backing-off-taken-for-a-cap.md), so d2b3f74c vetoed the cut if the round trips were flat. The rooms then needed the test above, which compared shares of loss and gave up above 66%, or beside a second relay.
The simulator showed none of this, as its senders cut back slowly under loss. The first step was therefore the kinds `hasty-uplink` and `hasty-lossy-relay`, whose senders cut at once.

## The options

The figures are tickets of 60 rooms of each kind, from seed 5,800,000. The second of each pair is without `responses`, `unheard_ms` and `connection`.

| rules | `hasty-uplink`, undecided of 332 | `hasty-lossy-relay`, wrong of 330 | `uplink-then-reload`, right and wrong of 310 |
| --- | --- | --- | --- |
| version 5: a quick cut is a cap | 2, 2 | 49, 117 | 266 and 0, 246 and 0 |
| version 6: unless the round trips are flat | 38, 49 | 17, 31 | 238 and 12, 234 and 12 |
| counts matched packet for packet | 2, 3 | 8, 6 | 279 and 0, 261 and 0 |
| and a picture given up is no outage | 2, 2 | 4, 4 | 279 and 0, 261 and 0 |

I considered three more, and built none of them.

- **Undo the veto.** That is the first row.
- **Clear any relay whose viewers lost no more than the sender.** `sim-twin-uplink-or-relay` is a relay that loses packets only on their way in, with the very reports of an uplink's fault, and it must stay `inconclusive`.
  The same twin rules out reading the viewers' round trips as proof under partial loss.
- **Ask whether the viewers lost the very same number of packets.** That needs no count of the sender's, but a reload cuts each viewer's last report at another moment, which differs by more than a second loss would.

## The choice

`episode/lost_speech.go` compares the two counts over the packets that both sides have reported on. If the sender left, or the viewer's reports begin or end in the loss, the comparison begins or ends at a report in which the sender was told of loss.
The relay's lag is unknown, so the viewer's count gets two bounds. A second loss of the same share would have taken a known number of packets. The way out is lossy if the lower bound exceeds the sender's count by half of that, and whole if the upper bound does not. Otherwise it is unknown, which the old test could not say.

A whole way out clears a room's only relay. Beside other relays it does so only if the sender also cut back at once, as version 5 required. A lossy way out takes away the sign of a cap that has no queue.

## What it costs

A relay that loses packets only on their way in, from a sender who cuts back at once, is again taken for the uplink. With every sender of six groups made hasty and 24 rooms of each kind, 100 undecidable tickets got the true culprit and 4 the wrong one.
The four left in `hasty-lossy-relay` are one room whose host is alone on the relay, which is then the twin of a line that fails both ways.
On 80 seeds from 14,300,100 that kind had 3 wrong tickets of 429, and 2 false incidents on the uplink. Seeds 91,000 and 91,001 have one each that begins after the relay has recovered. In the first, the host's video is still off then. That is not fixed.
A sender who cuts back slowly, in a room on several relays with no count of responses, still gets `uplink-or-relay`.
A lossy relay that also reports its worst listener's loss to the sender makes the two counts equal, and can be taken for the uplink.

## On other seeds

On 60 rooms of each kind from seed 8,590,000, `hasty-uplink` had 303 of 310 right where version 6 had 290, and 301 where it had 274 without the newer fields. `hasty-lossy-relay` had no wrong ticket, where version 6 had 5 and 18, and version 5 had 49 and 102.
Those seeds also showed that the new comparison skipped viewers who count lost packets and not those that came, which cleared a lossy relay. Such a viewer is now taken to have been sent speech throughout.
