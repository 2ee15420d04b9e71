# A deep cap, or a slide show, was no episode or the viewer's fault

A cap that left the encoder 1 to 8 frames a second gave the sender "No episode", and its viewers "your downlink". A slide show that began over a minute earlier was no episode.

**Cause.** The rules blamed a sender only once most witnesses were seen to be hit. Browsers book no freeze for few and even frames, so they seemed spared.
A low rate also counted only against a healthy one in the reports that were read.

**Fix.** The sender's own count of frames is the evidence (`episode/encoder.go`). If the frames that it never made are most of what was lost, everybody who took in the picture was hit,
and the tables go on to try the relay, the uplink and the device as before. With no healthy time to go by, 15 frames a second stand in.
The uplink is blamed only if it shows a queue or loss, since a relay can ask for a slide show too. A stuttering camera is found by the same count.

**Failed try.** Requiring the viewer's share of lost packets to be small: so few packets are left that one burst is half of them.

**Tests.** The cases `sim-cap-*`, `model-slide-show-*`, `sim-slow-encoder-*`, `model-camera-stutters-*` and `model-slow-viewer-throttles-sender` in `TestRecordedCases`; `TestMaskedFaultsBlameNobodyElse`.

**Cost.** One more round for such a ticket, to compare the picture alone. An even slide show from a browser with no `limited` is `inconclusive`. Nothing that is stored changes.
