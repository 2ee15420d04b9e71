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

## The rest

Each has a recording in `internal/tools/grade/testdata/misjudged`, and a test in `mirror_images_test.go`. All five are now `inconclusive`, with the true culprit among the suspects.

| recording | what happened | the cause | the fix |
| --- | --- | --- | --- |
| `provider-has-small-rooms` | An untagged provider has 85% of a relay's people, hosts included | A doubt about the relay listed only the sender's end | It lists the viewer's line too, unless that carried another sender |
| `office-spares-one` | An office is six of seven viewers | One spared neighbour may be lucky or lying, and counted for nothing | One counts if all who were hit share a tag and the relay served its other rooms |
| `uplink-and-lossy-viewer` | The host's uplink and one of two viewers' downlinks lose packets together | A second sender seemed lost too, as the relay booked that viewer's loss to them | The host got that sender whole, which clears the relay |
| `briefly-thrown-out` | The host is thrown out for 2 s | The margins of the host's leaving excused all of it | No margin reaches into the time for which a sender is thrown out |
| `brief-mirrored-loss` | The only viewer loses packets for 3 s, and the relay books them to the host | The edges of so brief a loss thinned the picture's share to just under a tenth | Ten lost packets will do, at half that share |

The first fix cost one wrong verdict in 6,808 on new seeds. With the viewer's line among the suspects, a lesser fault of that line settled the whole doubt. Such a doubt now counts as having the marks of two faults.

A relay that stops reading a sender and then books the gap as lost is now doubted [without `responses` too](senders-count-taken-for-the-uplink.md).
The second model was not drawn again after these fixes.
