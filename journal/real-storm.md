# A benchmark that plays the real storm

## The problem

On the standard mix, release 4.0.0 answered tickets with a p99 under 30 ms. A throwaway driver with livelier viewers then got 56% of the
tickets of the same room right at once, and 43% of its calls refused. The standard mix flatters the design in four ways:

- Its healthy viewers write nearly the same report, so a raster has a handful of stories and a probe judges each once.
- Every client has time exchanges, so no report ever waits.
- Its room is young, and its tickets are on random people and spans, of which most had no episode.
- Each ticket is one call. Real callers poll, and retry what is refused.

`bench --storm` has all of these. `internal/tools/load/README.md` gives the method, and this entry the reasons.
The standard mix's bytes are unchanged, which its hash test shows.

## Viewers

Each viewer is a function of the seed and their seat, as in the standard mix, so any process can make any share of them, and the checks can make them all again.
No new physics was written. Loss is a `Fault` of up to 3% that lasts for the whole stay, and a lower layer is a `Spell`.

That choice has a price. A track with any fault or spell is played in ticks of 20 ms, and cannot use the memo that the standard keynote's viewers share.
A report costs the simulator 6 to 8 µs on average. Live that is half a core for 60,000. A closed form for mild loss would be cheaper, but would be a second physics
that nothing was fitted to, so it was not built.

## Ageing the room

| option | outcome |
| --- | --- |
| wait ten minutes | a comparison of three runs on two builds, with and without tickets, would take three hours |
| the existing `--backfill`, where each viewer sends their whole past as they connect | not tried, for two reasons that the code shows. Each block would hold all ten minutes of a few sessions, so every question would open every block. And registrations spread over a ramp of over 10 s are late, so no verdict would turn final and consoles would stop polling |
| register the whole past at the start, and play it in order of time at 11 times the speed | chosen. Nothing is late, since a session's allowance runs from its registration. That bounds the ramp, at 100 s |

What stays untrue is the number of blocks: the past is sealed two or three times, where a live one would be sealed twenty times. A ticket on the whole stay opens fewer, larger blocks.

While the past is played, a session sends once a second all that has come due. A worker is one thread, so it takes 5,000 seats in place of 17,000.

## What counts as right

The standard mix leaves a ticket ungraded if two episodes in its span are of like size. Here that would leave out 50 to 67% of the tickets (four seeds, every 25th ticket), since a span of
minutes holds two or three incidents. Leaving them out would also hide their refusals and `inconclusive` answers. So they are graded, and the culprit of any episode that the worst does not
dwarf is right. A flapping link's faults count together for that. Anybody else is wrong, also the culprit of a lesser episode.

The list of all who cost the person anything, which the standard mix uses for stragglers, would have been too kind: a third of the viewers lose a few packets all the time, so `viewer` would always have been right for them.

Whether a ticket is left out comes from the simulator alone: from when the person's link, or the faulty sender's, lets the reports on the span go. Had it come from the
verdict's `waiting`, a cluster that fell behind would have improved its own score. Over ten seeds, 6 to 10% of the tickets were left out for their own link and 0 to 39% for a sender's, 29% in all on average.
The spread is wide because there are only two faults of senders in a storm. Compare builds on the same seeds.

## Callers

A console polls every 2 s, and a silent reload keeps a verdict provisional for over two minutes, so one console ticket is some 60 calls. The share of consoles therefore sets the cost of a ticket more than
any other assumption. It is 2 to 4%, chosen so that a ticket is two to three calls, as it was in the throwaway driver. The cost of a call is printed too, for any other share.

## CPU a ticket

It is the difference from a run of the same seed with no tickets, and not a share of a profile. So it includes what tickets cause elsewhere: windows that are kept up, woken clients, and the collector.
The two runs begin at different times, and the physics draws its luck from the time, so they have the same people and faults but not the same packets.

## What was wrong with it at first

- **It graded right verdicts as wrong.** Some viewers got the lowest layer, which has a quarter of the frames. Of a sender with 15 a second that is a slide show, which the rules rightly take for lost picture, while the truth counts no layer as harm.
  On one seed 0.7% of the tickets were wrong for that reason. All five that were read offline had that layer. The lowest layer is now used only if every sender has 24 frames or more, and the same seed then had none wrong.
  The simulator still calls that layer harmless in its kind `lowest-layer`, and calls 3 frames a second a fault in `slide-show`.
- **A page that vanished stayed connected** for up to 30 s, waiting for an ack that the server had put off. It now asks for its acks at once.

## It still flattered the design

Release 5.0.0 had over 99% right at once here, with no call refused. An independent storm refused up to 4% of its calls, in some 15 s in which the host's uplink flapped. This one differed from it in three ways, and each is mended:

| what hid it | now |
| --- | --- |
| Only a relay flapped, which reaches a tenth of the room. The host failed once | The host has two incidents within a minute, one of them in flaps. Each has its own wave of reloads, and as many tickets as the one had, while the busiest minute stays at 6,000 |
| Callers tried the next node after a refusal or 300 ms, so a call counted as refused only if all that were tried refused | A call goes to one node. Callers hedge only in a run with a fault, or with `--hedge` |
| Rows and profiles of 20 s, and a p99 over the whole run | Rows and profiles of 10 s, with refusals counted as endless waits, and a line for the worst |

The flaps have the relay's timing, and the link's effect and its chance of holding reports back are drawn as for any other uplink. Nothing was adjusted after a run.
The last flap may end up to 10 s after the 15 to 30 s that were meant. I saw that only after the first runs, and left it, as it makes the storm no easier and a change would have moved every seed.

The rules' tests have tickets that are pinned to seeds of the milder storm. So the host's second incident is a field of the mix, `HostFlaps`, which the benchmark and the replay set, and without which every seed draws what it drew.

## Other cliffs

Each is one storm of 2 minutes on 8,000 viewers, seed 11, with 1,500 tickets in the busiest minute, beside the same with no tickets. They ran on five busy cores, where CPU time varies by a quarter, so only the large differences mean anything.
All had the fault of the lowest layer.

| storm | CPU a ticket, ms | calls a ticket | nodes and edges with no tickets, cores | what grows, as a share of the nodes' CPU |
| --- | --- | --- | --- | --- |
| `--twist consoles`, with ten times the polls and timelines | 82 | 7.1 | 0.34 | Nothing in particular: a poll costs what a first call does. 4% of the calls were refused, and reports too |
| 45 minutes of past | 64 | 2.3 | 0.80 | Reading people's own reports from history, from 8 to 29%. The past had not been saved in time, so both runs carried its backlog |
| `--twist tabs` | 44 | 2.7 | 0.44 | A minute's report stands alone, so each probe loads its session beside the raster: from 0.4 to 10%. Only 82% were right at once |
| JSON posts, of ten reports each | 37 | 2.1 | 0.53 | Scans and new rasters, from 17 to 37%. The past had not been saved in time here either |
| `--twist unsynced` | 36 | 2.0 | 0.51 | Placing reports, 5.7%; mending the waiting ones, 4.3%; storing them at each seal, 2% |
| `--twist gaps` | 30 | 2.0 | 0.38 | Counting debts, from 0.6 to 7.2%, and [3.5% since](bugs/waiting-reports-summed-again.md#the-debts) |
| `--twist steps` | 29 | 2.0 | 0.43 | Nothing. But 0.45% were wrong, also with the lowest layer mended. The cause has not been looked for |
| no twist | 28 | 2.0 | 0.34 | |

Galleries are no cliff at this size. A minute of the wide mix on 8,000, with no keynote and 1,500 tickets, cost 9 ms a ticket. Tickets on galleries alone were not timed.
