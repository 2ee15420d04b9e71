# The console on a keynote

The console looked right on the demo's rooms of 6 to 60 people at the first try. Most of the decisions below came from opening it on a
simulated keynote (`freezeframe simulate --live --kinds uplink-cap --size 60000`: 58,382 witnesses, 43 relays, 6.2 million reports in 110 s).

Figures are from headless Chromium without a GPU, at 1366 by 768, against one node on loopback, on a 32-core machine with a load of about 40
from other work. Each is from one to three runs. They show orders of size, and leave out the network.

## Scrubbing asks the server for nothing

The room at one second is a request to every lane. At a request for each second crossed, one agent dragging back and forth for 5 s would make
about 130. So each row's value under the cursor is read from the timeline that is already loaded, and only the list of who was hit
waits for the cursor to rest for 200 ms. The cursor is an element over the canvases, so scrubbing repaints none of them. The loaded span's ends
lie on a lattice of 60 steps, so a small pan needs no request.

| 300 frames of | rows | script and layout a frame, p50 / p99 | longest frame | requests |
| --- | --- | --- | --- | --- |
| scrubbing | 16 | 2.8 / 9.4 ms | 17 ms | 0 |
| panning 99 s | 16 | 3.3 / 5.7 ms | 17 ms | 6 |
| scrubbing, all relays shown | 58 | 3.0 / 7.0 ms | 17 ms | 0 |
| panning 99 s, all relays shown | 58 | 5.2 / 10.5 ms | 33 ms | 6 |
| panning 4 h, all relays shown | 58 | 5.2 / 10.0 ms | 33 ms | 1 |

The last row flatters: the room fills 110 s of those 4 hours, so most steps are blank.

The first measurement said 0.1 ms a frame, which was too good. The chart was so tall that the mouse had been pressed off the screen,
and nothing had moved. The figures above come from runs that counted the cursor's distinct positions.

We did not try a chart library. The rows are strips of states, with hatching for what is missing, and drawing one takes 20 lines.

## What the screenshots showed

- **The whole keynote was red.** Any viewer hit drew a red bar with a least height, so that one person in 60,000 would show. But about 1% of
  a large audience is hit by their own links in any second (600 of 56,597 on a healthy sender's track), so no row was ever green.
  Now an audience of 200 or more is drawn as fine below 2%, and the count still stands beside it. The first threshold, 3%, would
  have drawn the room as fine when one relay of 43 failed outright.
- **"Everyone: 60% hit" stood beside "59 of 60 sessions lost picture or sound".** The row summed over tracks, and the sound had survived.
  It now shows the track that hit the most viewers.
- **43 relay rows made the chart two screens tall.** It now shows four: this person's, the one blamed, and the worst hit.
- **A live room was "present" minutes into the future,** as an open stay has no end.
- **A 13 s episode was a sliver** of the ticket's five minutes, so the chart opens on the episode.
- **The box's placeholder was an example ticket.** Above a permanent link's verdict on someone else, it read as the question.
- **A refusal said "no copy of shard 8 answered".** An agent now first reads why there is no verdict, and has that line to pass on.

## 60,000 witnesses

| way | cost |
| --- | --- |
| all rows in the page | 8.1 s of blocked page, just to clone and lay out 60,000 rows |
| all in memory, ten rows in the page (chosen) | 0.9 s to load 6.4 MB once, then 3 to 8 ms a keystroke |
| search on the server | not built: the witnesses are not stored, so each keystroke would judge the ticket again, at 140 to 240 ms |

Agents search by name, and witnesses have only ids. Putting names in them would have made every lane send 100 names for every ticket, for
a list that few agents read. So `/names` is a route of its own, and above 1,000 witnesses neither it nor the full list loads until someone
searches. In a storm, a ticket then costs a verdict, a timeline, a moment and the episodes.

The download is the server's CSV, which keeps the escaping for spreadsheets in one place. It is judged afresh, so the page compares
its digest with the verdict's, and says when they differ.

## Two hours of 6,000, and 250,000 at once

Both were filled by `freezeframe bench --backfill` on three nodes, and driven by a script. Each figure is from one run.

| finding | change |
| --- | --- |
| The verdict came in 70 to 90 ms, and the chart 200 to 290 ms later. 150 ms of that, and 200 of the moment's 240, was the pause meant for drags | A single click or key asks at once. On 60,000 the moment follows the chart by 37 ms |
| A search of 250,000 witnesses loaded 30 MB, and blocked the page twice for half a second | Large answers are gzip, about an eighth of the size, and the list is indexed once |
| A track unfolded into 169 relays, with 2 MB behind them, and each key then took 50 ms | It shows the worst eight, and other views no longer load them |
| Each pan of a view of hours searched all of it for episodes again | Beyond about 80 minutes the row says to zoom in. The list below can still search the whole room |
| "Can still change" lay across the episodes, and "10,024 of 182,799 missing" was cut off | The label moved, and large counts are a share |

## Refreshing

A provisional verdict is asked again by room, participant and span, never by its text: "5 minutes ago" would drift.

At first the evidence below it reloaded whenever the digest changed. In a live room that can be at every refresh, 2 s apart, which would cancel a slow
timeline for ever and fetch the witnesses each time. It now reloads when the status or the blame changes. Spans past the watermark
refresh themselves too, at first every 5 s. Zoomed out to 4 hours, that was 1 MB each time for a quarter of a pixel, so the gap now grows with the span.

## The build

The assets are committed so that `go build` needs only Go, and `web/console/check` builds them again and compares. Their names hold no hash:
behind a load balancer in a rolling upgrade, one node's page would ask another node for a file that it does not have. ETags do the caching instead.
One of the linter's dependencies ships a Go file, which `./...` would pick up, so `go.mod` ignores `node_modules`.

# Ways in, and a page for the customer

| decision | other options | why |
| --- | --- | --- |
| Opening a shared episode goes to the verdict on it | Move only the chart, as before | The chart then showed one time while the verdict, the reply and "Their verdict" were about another, and a person who was plainly hit got "No fault found". With one address for one time, nothing on the page can be about another |
| A link to another episode asks only about its part outside the judged one | Ask about all of it | A verdict judges the worst episode in its span, so an overlap led back to the same verdict. One that lies wholly inside gets no link |
| The page fixes `at` when it first asks, by the `Date` header of the server's answers | The browser's clock; a request to `/v1/time` | An agent's clock may be minutes off, and `/v1/time` refuses while a node's clock is in doubt, which should not stop a ticket |
| The customer's view is a kept copy, opened by a signed token | Sign the question, and judge it at each visit | A link that leaks would let anyone make the cluster judge a keynote, and the page could come to say something that the agent never saw. A copy is one read, and erasure already removes a room's notes |
| Its fields are a list of what may be shown | A verdict with the names taken out | Sentences, reasons and the picture all name people, and the next field to be added would leak |
| A person's page judges each hour of their stays, twelve at a time | Their own rows, unjudged | "Has this happened before?" means "and whose fault was it?", and a sender's episodes are not in their own row |
| Under 760 px each row of the chart takes two lines | Narrower labels, as before | At 390 px the axis had 130 px for seven times. It now has the whole width, and as many times as fit |

Sign out did not sign out because a link's code was kept for the sign-in form. In a tab that was signed in already, the form first appeared after Sign out, and redeemed it.
