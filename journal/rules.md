# How the rules came to be

Partly superseded by [blaming only on evidence](positive-evidence.md) and [suspects and their marks](suspects.md).

## The problem

Name the side from reports that mislead: an outage is a row of zeros, a freeze is booked when it ends, a camera switched
off books one too, and a sender hears of its own blackout last. The captures showed all of that before any rule was written.
The rules were written without reading the simulator's source, only its verdicts and the reports that it prints.

## Options

| option | why not, or why |
| --- | --- |
| Find the room's shared episodes first, then look the person up | The starting design, and cheapest in a storm. But it needs a threshold on the share hit before anyone has complained, and a room of three has no shares. It survives for senders' tickets and the list of shared episodes, where it only proposes times. Those tickets are still the weaker ones |
| Score each culprit by likelihood | Needs floating point, and probabilities that only our own simulator could supply. An agent cannot be told why. Never built |
| **Start from the complainant's own loss, and ask who shared it** | Chosen. One person's reports can be read closely, with baselines and the sender's mutes. The crowd only answers "were you hit then?", which works the same for 2 and for 60,000 |

An episode is judged once for each sender in it, and findings with the same culprit are then joined. That is what lets
two faults at once come out as two.

## How it went

| version | seeds | tickets | right | wrong blame |
| --- | --- | --- | --- | --- |
| first (`1ddaddf`); the captures were all right from here on | 1 to 20, 48 kinds | 4,432 | 99.82% | 0.16% |
| the same | 1 to 60 | 13,369 | 99.48% | 0.34% |
| after a first round of fixes, on a harder simulator | 1 to 100 | 26,946 | 99.18% | 0.56% |
| overlapping faults, lumps, crowds (`26dee94`) | 1 to 100 | 26,946 | 99.78% | 0.06% |
| with the scripts' findings (`4af4f8d`) | 200 to 299, new | 26,686 | 99.85% | 0.05% |

Twenty seeds flattered the first version. After the fourth row, each check used seeds that I had not looked at.

## Wrong guesses

- **A sender's loss is what exceeds their baseline.** With moderate loss the first freeze comes ten seconds in, the baseline
  is the fault itself, the sender looks clean, and their relay gets the blame. At most 4% is now written off as usual.
- **A sender's loss must be a quarter of the viewers'.** A cap starves video while the sender counts 6 to 14%. An eighth, and never more than 6%, is enough.
- **The lump of `lost` comes just after the episode.** It comes after the outage, and a viewer who left or slept never saw that
  end. The lump is now matched by size: it counts if that many packets reach back to the episode.
- **A relay's fault hits 85% of its viewers, or it is an office.** True of the captures. A relay that failed 33 of 39 was called
  an office. Seven people who are two thirds of a relay are now the relay. The reports cannot settle this line; it is a prior.
- **A sender who keeps their bitrate is not in a blackout.** Chromium backs off within 2 s, but a sender that never does got its viewer
  blamed. It no longer clears a sender whose outage has not ended.
- **A round trip that rises is a queue.** A real Chromium that is starved of CPU reports 730 ms, because it answers late,
  and never says `cpu`. Of 38 tickets on fresh recordings all had the right side, and these three the wrong cause. Its
  own reports take 1.46 s in place of 1, which no network does to them.
- **A still screen sends nothing.** It may send a frame a second and book a freeze for each.

The scripted tests render each cause a second, cruder way. That found what thousands of simulated rooms had not: a hidden
tab's minute-long report taken for a slow decoder, and a rejoined sender's old tracks taken for an outage.

## What each part is worth

One part switched off at a time, at `3cbbee8`, on seeds 700 to 739 (10,636 tickets, final verdicts).

| without | right | wrong blame | start within 1 s |
| --- | --- | --- | --- |
| nothing | 99.96% | 0.00% | 98.97% |
| the sender's account of loss, delay and frames | 92.49% | 1.68% | 99.08% |
| the sender's mutes and still screens | 96.46% | 1.89% | 98.60% |
| the lower bar for a crowd on one relay | 99.42% | 0.45% | 98.96% |
| the check of the sender's own relay | 99.54% | 0.42% | 98.96% |
| witnesses dating a vague episode | 99.96% | 0.00% | 97.70% |
| splitting overlapping faults | 99.95% | 0.01% | 98.83% |
| matching lumps by size; the test of an episode's opening; 85% in place of a majority | each as with nothing | | |

The last three change nothing on these seeds. I kept them because each decides a script that the simulator seldom or never
makes: a viewer who leaves during a blackout, two private faults that overlap, and an office of three on a relay of four.

## Where it guesses

When the only sender's whole relay fails, the reports are those of a bad uplink. Saying `inconclusive` there would also
give up every uplink fault in a room with one sender, the commonest ticket of all. So the rules blame the sender, and
these are most of the undecidable tickets that name a wrong culprit. The relay's own counters would settle it.
