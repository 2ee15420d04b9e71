# Real freezes were excused as "had it off"

**Cause.** Three excuses were taken at face value: a camera in a hidden app, a screen with no frames, and `muted`.
A sender's own ticket also dropped any freeze of its audience's with no packet missing, however long.

**Fix.** A camera that is on and makes no frame is a fault of the device. A screen is starved, not still, if it was moving until the uplink filled.
`muted` is disbelieved beside a live picture. Long freezes with no trace are the sender's episode, as `inconclusive`. A decoder that slows on a small layer is held against that layer.

**Tests.** The cases `model-hidden-camera-stops`, `model-screen-starved`, `model-sender-claims-muted`, `*-sender-asks` and `sim-slow-decoder-no-episode`.

**Cost.** A phone that takes the camera from an app in the background gives a verdict on the sender's device, though the user chose to switch apps.
