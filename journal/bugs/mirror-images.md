# Wrong verdicts that a second model still finds

A rule that convicts a new kind of fault can convict its mirror image too: a healthy party whose reports look nearly the same.
An independent test therefore drew each newly mended kind and its mirror images from a second model of `getStats()`, which shares no code with the simulator.
It had 33 kinds of scene, with random sizes, lengths, clocks and missing fields. Each answer was compared with that of 4.0.0, and the labels are model-labelled.
The model has no queues, no pauses in speech and no simulcast. Its scenes were chosen to be hard, so its rates are not those of a platform.

## What it changed

The first rule for a chronic relay counted bouts of trouble, and did not ask who had them. With one bad line in each of three to five rooms,
it blamed the healthy relay in 129 of 160 tickets and opened 20 false incidents, where 4.0.0 had none. Since it asks who was hit, 128 tickets on new seeds have no wrong answer.
The rule for refused newcomers blamed the relay for one company's firewall in the same way, and no longer does.
A failed handshake was still taken for a downlink if the reports listed no track, which `brief-failed-handshake` now holds.
A relay was acquitted by a provider that failed 7 s after it, so a quarter of the trouble elsewhere must now keep step: `relay-before-provider`.
A tagged provider that had 40% of one relay's viewers and failed them in turn got the relay blamed in 8 of 128 tickets. [The spared neighbours' tags now acquit it](../chronic-relay.md): `provider-in-bouts`.

## What is open

Each has a recording in `internal/tools/grade/testdata/misjudged`, and a test in `mirror_images_test.go`. Their causes have not been traced.
The counts are of wrong tickets in 16 draws of the kind, on seeds that were drawn after those changes.

| recording | what happened | the answer | wrong | in 4.0.0 |
| --- | --- | --- | --- | --- |
| `provider-has-small-rooms` | An untagged provider has 85% of a relay's people, hosts included | `inconclusive` since [a later guard](../weighing-causes.md#two-more-guards), but without the viewer's line as a suspect | 2 of 58, before that | 2, in another draw |
| `office-spares-one` | An office is six of seven viewers | the relay | 6 of 46 | 27 |
| `uplink-and-lossy-viewer` | The host's uplink and one of two viewers' downlinks lose packets together | the relay | 1 of 32 | 1 |
| `briefly-thrown-out` | The host is thrown out for 2 s | `none`, for some viewers | 1 of 48 | 32 |
| `brief-mirrored-loss` | The only viewer loses packets for 3 s, and the relay books them to the host | the host's uplink | 0 of 32, and one in other draws | 4 |

A relay that stops reading a sender, resumes, and then books the gap as lost is taken for the uplink if the sender's client gives no `responses`: 9 of 48 tickets, and 39 in 4.0.0.
With `responses` none was wrong.
