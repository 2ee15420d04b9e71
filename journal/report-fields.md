# Fields for the connection, short pauses and lost devices

## The problem

On a real SFU some tickets could not be judged from the reports of release 1.0.0. A stopped relay and a host's dead uplink give the viewers
the same row of zeros. A tile that is paused for 0.7 s between two readings leaves a freeze and no `paused`. A headset that goes away was `muted`.
Someone who never connected reported no tracks at all. Whatever is added is paid for in every report, and replicas of 1.0.0 refuse a layout with any new bit.

## Whether the relay was heard

The first wish was `downlink_kbps`, from the transport's `bytesReceived`. It was not built, for two reasons.
That counter holds only payload, so a healthy viewer of a dead host shows 0 just as the viewer of a dead relay does.
And it is the noisiest number that a report could have, while the rules ask only whether it is zero.

So the client folds the bytes and `responsesReceived` into `unheard_ms`, which is 0 for as long as all is well and then stores for almost nothing.
`responses` stays a count, since only it proves that both directions worked. What real browsers then showed:

| room | a viewer's `unheard_ms` | `connection` |
| --- | --- | --- |
| mediasoup is stopped for 10 s | grows from the first whole second, at the host too | `disconnected` after 7 to 8 s |
| the host is offline for 10 s | 0, with one 1,001; a response every second or third report | `connected` |
| UDP is blocked from the start | grows from the start | `connecting`, and `failed` after 15 s |
| Firefox, a viewer is offline for 6 s | grows from the first whole second | `disconnected` for one report, 2 s after the outage had ended |

`connection` looked like the main evidence, and is the weakest: it is far too late to time an episode. Its use is to tell "never connected" from "went silent".

## Short pauses

Setting `paused` for any interval that a pause touched would have needed no field, and would have helped nodes of 1.0.0.
But the API says that flags are as at the interval's end, and other programs rely on that. Hence `was_paused` and `was_muted`.

Browsers fire no event for `enabled`, and labels are functions. A method that the app calls at each pause would be exact, but an app that
did not know of it would go on getting wrong verdicts. So the client looks every 100 ms. It calls `getParameters()` only where the stats lack `active`,
as in Firefox. That is caution: a call between the app's own get and set could void the app's transaction in Chromium.

A track that the app stops fires no `ended` event, and one whose device goes away does. That is all that tells `muted` from `source_failed`.

## The binary form

The masks and flag bytes of a layout have spare bits, and using them would have cost no byte at all. But a client keeps its reports encoded, and may
meet a server of 1.0.0 at any reconnect. It would then have to decode and encode each one again. With the new fields at the end of the layout and of the row,
it cuts off two tails. That costs a layout 2 bytes and one for each track.

Hello still names version 1, since 1.0.0 ends a connection on any other. The offer is a trailing number in Welcome, which old clients skip.
A connection that was welcomed before the cluster's version rose goes on without the fields until it reconnects.
A block is of version 2 only if one of its layouts is. The end-to-end test's main scenes pass with the new client against the binary of 1.0.0.

## The cost

| a report | release 1.0.0 | now, without the fields | now, with them |
| --- | --- | --- | --- |
| a row on the wire and in the log | | the same bytes | 2 bytes more |
| stored bytes, the standard mix | 2.552 | 2.552 | 2.704 |
| stored bytes, the rooms in `testdata/cases` | | 7.75 | 8.23 |
| coding the mix, ns (`BenchmarkExtension`, three runs) | | 375 to 386 | 409 to 438 |
| reading JSON, instructions (`BenchmarkBacklog` under callgrind) | 19,759 | 20,032 | 20,611 |
| applying and sealing, ns of CPU (`BenchmarkApplyAndSeal`, three alternating runs) | 1,036 to 1,176 | 1,111 to 1,414 | 1,157 to 1,343 |

The last row does not settle whether old reports became dearer: it is noisy, and its two right columns ran at the same time while the left one ran alone.
No code that it runs for each row has changed, beyond a model that is two classes larger to copy for each page.
Learning the two columns' own priors, in place of borrowing those of `freezes`, took the mix from 2.718 to 2.704 and the cases, on which they were learnt, from 8.35 to 8.23.
