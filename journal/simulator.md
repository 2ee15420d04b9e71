# One simulator for load and for accuracy

## The problem

Two jobs pull apart. The load tool needs 1.5 million reports a second from many processes, so a report may cost about
1 µs and processes cannot talk. The grader needs the browsers' quirks, which come from state in the decoder: a freeze
is booked when it ends, concealment fades to silence, a key frame is awaited. With two simulators, the answers checked
under load would rest on physics that nobody had tested.

## Options

| option | a report with two tracks | verdict |
| --- | --- | --- |
| play every track in 20 ms ticks | 2,940 ns | right, but six tracks at peak would take some 13 cores |
| a closed form from the rates | 125 ns | cannot book a freeze |
| the closed form until a fault or a spell is near, then ticks for that track | 810 ns on the standard mix, with six tracks | chosen |

Figures are from `go test -bench . ./internal/tools/sim/world ./internal/tools/sim/mix` on a busy 32-core EPYC. Both paths count
frames from the same grid, so nothing in the reports marks the change from one to the other.

A packet-level model with real queues was not built. Its parameters would have been fitted to the same 16 captured
rooms, and the reports show only a second's sums.

## Randomness is looked up, not drawn

Whether a packet is lost is a hash of the fault, the track and the tick. On the last hop the viewer is hashed in too.
So all viewers of a bad uplink lose the same packets, whichever process simulates them, and the truth for one ticket
is a replay of one person (0.5 ms) with nothing stored.

The cost is that two uses of one key are the same number. The first mix sent 0.17% of reports twice instead of 2%:
"sent twice" and "the timer was late" both hashed the report's end time, and a late timer moves that time. A test of the
mix's shares caught it.

## Mistakes found by reading its output

- During an outage, concealment stopped whenever the sender fell silent. The decoder cannot know that. It now keeps
  doing what it last heard, so an outage that starts in a pause books no concealment at all.
- A freeze that began while a device slept was dropped whole from the truth, though the viewer woke into it. The rules
  blamed the sender and were marked wrong. Harm is now clipped to the time awake.

## The first version was too kind

On the first 48 kinds, the first rules were right on 99.70% of 6,644 tickets. That said more about the simulator: every
sender backed off like the captured ones, every relay fault hit all of its clients, and every fault ended inside the
ticket's span. With senders that do not back off, steadily slow devices, other report intervals and nine more kinds,
the same rules scored 98.78%, and wrong blame went from 0.24% to 0.77%.
