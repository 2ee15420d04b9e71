# The browser client

## What to keep while no server answers

The client must hold ten minutes of reports and resend them unchanged. They leave in two forms: binary on the WebSocket, and JSON
when the page closes, because only `fetch` with `keepalive` is promised to outlive a page. So one form is kept and the other is made from it.

Measured on Node 20 (Chromium's engine), with the captures' 5,689 viewer reports widened to 6 and 50 tracks, as heap growth after a collection:

| kept as | bytes a report, 6 tracks | 50 tracks | ten minutes of 50 |
| --- | --- | --- | --- |
| the objects | 965 | 6,592 | 4.0 MB |
| JSON text | 1,293 | 7,712 | 4.6 MB |
| a binary row, sharing its layout | 353 | 610 | 0.37 MB |

Binary won, at the price of a decoder that only the JSON path uses. The wire vectors test it in both directions. Encoding took 26 and 180 µs on a busy machine,
which at one report a second is nothing. Most of a small report's memory is the objects around its row, so the outbox charges 300 bytes for those.
That makes its own count 376 and 658 bytes, a little over the truth.

## Reports that outlast a reload

A frozen viewer reloads the page, often while still offline, and the reports on the freeze died with it.
IndexedDB cannot be relied on to finish a write in `pagehide`. `localStorage` would also survive a closed tab, but it would leave a token on a shared computer,
and every tab would race to deliver it. `sessionStorage` is synchronous, belongs to one tab and ends with it. The price is that someone who closes the tab while offline loses the reports.

An entry has its own token and addresses, and gets its own outbox and courier, so nothing is ever sent under the next user's token.
The last post used to declare what it could not carry as dropped. With an entry written it does not, or the reports would arrive behind a watermark that had stopped waiting for them.

## An error page for a token

The guide's `renewToken` returned any response's text, so a proxy's 502 page was sent as the token and the session ended.
The example now checks the status. Apps have copied the old one, so the client also refuses text that cannot be a token, and asks again.

## Retry-After, which a WebSocket cannot see

A full server answers the handshake with 503 and `Retry-After`, but a page learns only that the socket closed. A fixed wait after each failed handshake
would ignore the header, and slow down every move off a dead node. Instead the client posts its backlog to the same address. The answer shows the header, or an expired token,
or it saves the reports, which also serves networks that block WebSockets. A post's success does not reset the back-off, so such a client posts every 2.5 s on average, not each second.
Only an answer with `saved` in it counts as an ack, since a captive portal says 200 too.

At first nothing was posted until a report waited. Then the first two reports of such a client had no time exchange. With a clock 3 s slow the server placed them
behind the watermark, and the end-to-end test found all its rooms `revised`. The client now posts an empty list for the sake of the time in the answer.
That only narrowed the gap: on two busy cores two rooms of four were still revised. The cure was in the server, which now calls a report late only if it is so by more than its error.

## A counter that falls

The usual rule, that a counter below its last value has been reset and counts from zero, is dangerous here. If `totalFreezesDuration` slipped back by a little,
the whole call's freezes would be booked in one second, and a verdict would blame someone for them. An unknown number costs the rules much less than an invented one.
So a stream counts from zero only if it is new or its packet count has more than halved. Any other fall, and a stream that vanishes and returns, is unknown for one report.
The captures have no such slip: this is caution, not a measured fault.

## Hidden tabs

The first timer was set for one second after the reading before. In a minimised Chromium window that gave intervals of 1,339, 1,998, 1,999, 1,000, 1,000, 1,000 and 1,966 ms:
hidden timers fire only on whole seconds, and one that is set a second ahead often just misses the next. The fake clock of the unit tests could not show it.
Readings are now due on a fixed grid, and a unit test has such timers.

## Who names the tracks

A default from `MediaStreamTrack.id` would save the app two lines. But a receiver's id need not be its sender's, and nothing in a browser says whose track it is.
Wrong ids would fail silently, as a room in which nobody shares a stream. So the app gives labels, and a track without one is left out.

## The end-to-end test

The relay and the test are a Go module of their own that imports nothing of the product. Pion and the browser driver stay out of its dependencies,
and the test sees only the binary and HTTP. Faults act on UDP packets at the relay's socket, so feedback and ICE suffer too, as on a real link.

Its first run was also new data for the rules: another relay, camera and microphone than the captures', and real time exchanges. Of 38 tickets in 17 rooms,
all got the right side and culprit, and the episodes' starts were within 0.7 s. Three had the wrong cause. A browser that was allowed to run for 4% of the time
was blamed for its uplink or downlink, not its device: `limited` stayed `none`, and `rtt_ms` rose to 730 ms because the starved process read its answers late.
Its own late timer, a `dur` of 1,460 ms in a visible page, is what tells the two apart.

The rule that came of it asked for most reports to be late. It passed on those recordings and on the next run, and failed on the third: by then readings were due on a grid,
so each interval of 1,450 ms was followed by one of 750. Any app that uses `setInterval` does the same. The rule now weighs reports by their time.

### mediasoup

The Pion relay adapts to nothing and forwards everything, so it never showed what simulcast, withheld silence or a stopped process do to reports.
mediasoup's installer downloads its dependencies, so the test compiles the worker's 165 sources against Debian's libraries. As one unit they do not compile,
since several use the same private names. Dealt into 8, 9, 10 or 11 units some still met. In 13 none do, and 8 or 9 took about 40 s of CPU without optimisation.
On its first run the rules of release 1.0.0 got 8 of its 9 tickets wrong, while they got all of the Pion rooms right.

## Firefox's closing windows

Firefox lost the last report of 6 in 56 closed windows, and its room then stayed provisional for two minutes. With six windows open and closed together on an idle machine, it lost 36 of 60.

My guess was the CORS preflight, which a dying page might not live to finish, and the cure would have been a beacon with the token in its body. A bare page that tried each way disproved it:
the preflighted post arrived 40 times in 40, and the beacon 11. They differed only in which came first in the listener. Marks sent each millisecond then showed listeners stopping midway.
When a window is its process's last, Firefox interrupts whatever script is running, once (`dom.abort_script_on_child_shutdown`), and the next listener runs whole.

So the client listens twice, and its work can start again from any point: the session counts as ended only once its last report is queued, and a stream that was cut off within a message is closed.
120 of 120 last reports then arrived. `beforeunload` comes earlier, but the user can still cancel it, and a last report cannot be taken back.
