# Two live scenes on mediasoup fail now and then (open)

Both passed in one run of `.ci/run` and failed in the next, on the same product code.

| scene | how it shows | cause | fix, not made yet |
| --- | --- | --- | --- |
| `sfu-stopped` | `inconclusive`, where it wants the relay | Each scene has its own SFU process, but all call it `sfu`. The other scenes' rooms then show that relay as healthy. The room's recording alone gives the relay | The test is wrong: give each scene's SFU its own id |
| `sfu-scroll` | None of Ben's reports has `was_paused` | All four of his pauses spanned a reading. His camera is absent from those reports, and the next ones lack the flag. By reading, `Sampler.received` forgets a transceiver that does not flow, and its pause with it | The client should keep such a track, as paused |
