# A second simulator

## The problem

The rules scored 99.85% on the simulator that they were developed on. Held-out seeds guard against fitting to rooms, and
not against a cause that the simulator never makes. Such a cause is missing from the rules too, and no score shows it.

## Method

I wrote another generator from the report format, the captures and the list of hard cases, before reading the rules or
the first simulator. It is a throwaway of some 450 lines of Python and is not in the repository, so its figures cannot be
rerun from here. What it found is kept as scripts: `edges`, `noise` and `few_fields` in `internal/diagnosis/rules/testdata/scripts`.

It has 43 kinds of case, in rooms of 2 to 2,500. Each room draws its own physics: which fields exist, how loss becomes
freezes, whether senders back off, how a cap shows, and whether sessions end with `last`. Spans are tight, a whole room,
five minutes or free text. Its truth is model-labelled, and which tickets are decidable is my judgement.

Only the first round was blind. I added the others after reading the rules, and aimed them at what the rules assume.

| round | rules | decidable tickets | right | wrong blame | `inconclusive` | false `none` |
| --- | --- | --- | --- | --- | --- | --- |
| 1, first contact | before | 7,875 | 83.40% | 0.23% | 1,262 | 19 |
| 2: connecting, chronic loss, delay with no loss, caps with one sign | before | 10,659 | 83.44% | 1.23% | 1,607 | 24 |
| 3: uneven hits, idle and passing viewers; 100 fresh seeds | before | 16,318 | 82.25% | 1.57% | 2,582 | 52 |
| the same | after (`3bc90ca`) | 16,318 | 98.85% | 0.25% | 85 | 56 |
| the same, after reading its misses | `93524ba` | 16,318 | 99.10% | 0.17% | 58 | 56 |
| 4: 100 more fresh seeds | `3bc90ca` | 16,187 | 98.94% | 0.27% | 81 | 43 |
| the same | `93524ba` | 16,187 | 99.11% | 0.21% | 62 | 43 |

One cause made 1,222 of the first round's 1,307 misses: a span that runs past the end of a recording with no `last`.
Without those tickets it scored 98.7%. Some misses in the first two rounds were errors in my truth, which I mended between
rounds. The last row is the one to quote: 0.17% is on seeds whose misses I had read. One later fix (`b37a119`, the last row
of the next table) came from reading round 4, and mends one ticket of it. The score still misses the targets of 99.5% and 0.2%. One kind is under 95%: no exchanges, at 90%. A sender who leaves went from 93% to 98%.

On the first simulator's held-out seeds, the changes moved 99.85% to 99.88%, and the last seven moved one ticket. It could hardly see any of this.

## What it found

| cause | the rules said | now |
| --- | --- | --- |
| All the room's reports end inside the span | `inconclusive` | `none`, for the time reported on |
| A connection's first 2 s bring no packets | the relay failed | not a loss, for up to 4 s |
| A capped sender counts no loss, and says `bandwidth` | its relay | its uplink, if the flag is new |
| Two stray lost packets, of the three sent in a pause | half the speech lost | 60 ms a packet at most |
| Stray loss beside a slow encoder | the relay | the device |
| Light loss at a few witnesses, with the rest uncounted | "Relay: 1 of 28 viewers" | the viewer |
| Browsers with no freeze counter seem spared | the viewer or a relay | the same share on other relays clears both |
| A sender with no `sent` asks | `none` | judged by their audience |
| A 60 s clock step, and no exchange for 9 s | a sleep, which hid an 18 s outage | placed by the next exchange |
| Clean witnesses had to cover time in which nothing was sent | only the hit could vote | that time is left out |
| A viewer joins or wakes inside a fault, so the sender's "usual" is the fault | the relay | the baseline is taken 30 s earlier |
| A sleep stops the clock too, and is booked as a freeze on waking | the viewer | a freeze that full frames contradict is none |
| A sender's reports stop early in a hidden viewer's long report | the sender is clean, so the relay | not cleared |
| A long report reaches into the span, and its loss came later | an episode | none, if witnesses date it |
| 18% of private loss runs into a shared outage | all of it the viewer | two episodes |
| A stay of under 30 s that ends with `last`, in a recording that begins late | `inconclusive` | `none` |
| All lose an unheard sender on one relay, and the complainant loses another sender too | all of it the viewer | two episodes |

## When the room's reports end

A recording that was cut, a span that is not over, and a fault that holds up everybody's reports leave the same set of
reports. The first two deserve `none`, and the last must not get it. Figures are for 30 seeds of the first simulator.

| option | provisional sides that change | in `late-witnesses` |
| --- | --- | --- |
| always `inconclusive` | 0.28% | 3.47% |
| `none` if the others stop within 3 s and twice the clock's error, and 30 s or half the span is reported | 0.37% | 7.73% |
| **within 2.5 s, and 30 s is reported** | 0.28% | 3.47% |

Allowing for the clock's error was a wrong guess: a straggler with no exchanges passed for up to date, 6 s into a fault.
The chosen rule is not free either. On the held-out seeds `late-witnesses` went from 0.86% to 2.55%, with the total at 0.28%.

## What I left

[Wrong answers under defaults](wrong-answers.md) takes these up, and mends ends that do not line up, part of a relay, and some of the missing counters.

- **The only sender's whole relay fails.** A fifth of undecidable tickets name a wrong culprit, mostly for this. Stale round
  trips would tell, but only those of that relay's own viewers, which most tickets do not read. And in the captures a round trip repeats for
  seconds anyway. `inconclusive` would give up the commonest ticket of all. The verdict now says that the relay is not ruled out,
  and blames it when sender and complainant wait in the same queue.
- **A straggler with a shared episode.** Their outstanding reports may hold a worse one of their own. But a crash after the
  episode looks the same, and must be judged. The side stands, and the advice says how much is missing.
- **Too few counters.** A device at half its frames with no `freeze_ms` looks like a smaller layer. An outage of a second
  with no `concealed_ms` looks like a pause. These are most of the false `none`s that I looked at.
- **Which of two faults is worse.** A bad downlink is charged for what another fault took at the same time. So 30% of private loss
  can outrank a sender's longer outage. Both are listed.
- **A blip on a vague clock.** With no exchanges, a witness's trouble is widened by seconds each way. That probably lets one short
  freeze pass for a share in a 10 s episode: in one room, two witnesses who got a stream well counted as hit. I did not confirm it.
