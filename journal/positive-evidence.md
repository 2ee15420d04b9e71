# Blaming only on evidence

## The problem

Release 1.0.0 scored 99.9% on its own simulator and 30 of 55 on rooms recorded from a real SFU. In small rooms that share relays it blamed a customer
for 22% of the relays' faults. The misses had one shape: a side was blamed because nothing else was left.
A sender who lost packets was the uplink, though a stopped relay looks the same from there. A viewer who lost one track was the downlink, with no loss on it.
All truth here is model-labelled, from the fault that was injected.

## Where to correct a report's meaning

Half of the real SFU's misses were misread reports: a relay that drops silence, the smallest simulcast layer, a loss of 16,777,214.
The reading of one report is kept in the stored windows.

| option | result |
| --- | --- |
| Change package `symptom`, and raise the window format | Not built. One report cannot tell a dropped pause (2 packets, 950 ms concealed) from an outage's last second, so the sender's reports are needed anyway. Every keynote's history would be rebuilt from its reports at the first ticket, and nodes of two releases could not answer one ticket |
| **Correct it where the senders' reports are at hand** | Chosen. The probe already has "idle" ticks for each stream, and the pauses go there. The format stays 1, and both releases give the same answers |

The price is that witnesses' pauses are masked by time, with a second or two to spare, so speech says little in such rooms. The picture carries the comparison.

My first version took the sender's highest packet rate for its speaking rate. A recording in which nobody ever spoke for a whole second broke it.

## The uplink or its relay

The journal of 1.0.0 had found no sign of a working relay in a room with one sender. There is one. A round trip is measured only when the relay answers, so
it changes during a sender's blackout and stands still when the relay stops. 1.0.0 had dismissed that because a Firefox viewer can repeat its round trip for 10 s.
So the rules do not ask whether it changed, but how many changes were due at that viewer's own earlier pace, summed over twelve viewers.
Four due and none seen convicts the relay. Two due and none seen is `inconclusive`.

With fewer than two due, or with partial loss and no other stream or room, the sender is still blamed, and the reply says "most likely".
Saying `inconclusive` there would give up a third of all uplink loss, as [before](wrong-answers.md). Other rooms settle nearly all of those in production.

| how to find the others on a relay | result |
| --- | --- |
| Keep round trips in the windows | Not built. A rise needs a baseline, and the windows have none by design |
| A new question to the lanes, "who was on this relay" (`e7e4cce`) | Worked, but 1.0.0 does not answer it. A rolling upgrade refused 77 of 9,170 tickets |
| **The existing question "who was hit at this instant", with a filter that the asker checks** (`298fa61`) | Chosen. An old node ignores the filter, and the asker then asks for a longer list. None refused |

That question lists only those who were frozen at one instant. In a slide show nobody is but the few with a bad link of their own, whose round trips had all risen,
so the relay was called overloaded. A sample now counts only if it is at least half of what it could have been.

I had first made every answer of `sender-all-relays` wait for such a sign. Provisional verdicts that name the right side fell to 94.2%.
What mended it was the missing reports themselves: they do not pass through the relay, so if only the sender's stop, that points at the sender. It went to 98.7%, with no more innocents blamed.

## Other rooms

A fact that needs other rooms notes its question and answers "unknown". The episodes are decided once, all questions go out in one batch, and those episodes are decided again.
So no list of "when to ask" has to be kept in step with the table, and a ticket that never reaches such a row pays nothing.

| step | right | wrong blame |
| --- | --- | --- |
| 1.0.0 | 88.0% | 10.8% |
| convict when two thirds of the rooms are hit, or three are hit from the same second | 98.7% | 1.05% |
| those three must also recover with the episode, and the room's own spared witnesses raise the bar | 99.6% | 0.35% |

The first row is ten seeds of the fleets of small rooms and of the lookalikes, and the others are 15 and 30 seeds of all kinds, so the rows only show the trend.

Wrong guesses:

- **Rooms hit at the same second share a cause on that relay.** A room that spans two relays is hit on both when one fails. The healthy relay then has a tenth to a third of its rooms hit, all alike.
  So the worse relay wins, and a few rooms do not outweigh a sender's own loss.
- **A room votes when half of it is hit.** A relay that fails 40% of its clients then has no votes from larger rooms, and each looked like an office. Counting a quarter for "alike" took the wide mix from 99.50% to 99.96%.
- **A relay that lets one sender out is working.** One that fails 80% of its clients lets a fifth out. In galleries, ten senders were each blamed for their uplink in one second: 42 of 8,809 tickets.
  The room had also counted as settled, so other rooms were never asked. Three senders lost together now reopen it.
- **A relay that fails nearly all its rooms spares no sender.** I tried that to separate a person's fault from a relay's in the same seconds. It mended about as many as it broke, and those it broke blamed a customer, so it went.

The Firefox captures were recorded side by side, with one relay name and faults at the same second. Other rooms at first got 8 of their 35 tickets wrong.
The checks that mended them are the ones above: two rooms do not outvote the ticket's own, and alike rooms must end together.

## Provisional verdicts

An episode's end is what best tells two causes apart, and a provisional verdict often has none. So a last table takes a blame back if the episode is unfinished and a rival is open.
That costs nothing once the episode is over. It is a fact about the set of reports, so a final verdict on the same set is the same.

The target is one innocent in 10,000. [Accuracy](../docs/accuracy.md) has what was reached. Nearly all that remain in the fleets are a person's own fault that
began within a second or two of their relay's. The simulator puts a tenth of its rooms' own faults within 4 s of the relay's, which is far more often than chance would.
I also tried `inconclusive` when a relay's blip could explain the sender's loss in a longer episode. It mended 2 of 24 wrong verdicts in 800 rooms and broke two Firefox tickets.

## Two faults at once

The fleets still blamed an innocent in 0.32% of 31,754 tickets (40 seeds from 100), with 99.56% right. That left no room to decline right answers: 0.06% more would miss the other target.
So I logged every verdict with its branch and facts, and counted the right and the wrong ones for each proposed condition before writing it.

One branch, `senders-relay-failed-senders`, was wrong 16 times in 19. Other rooms had shown a 2 s blip, and rightly not convicted the relay of a 10 s episode.
The rows after them then convicted it on the blip's marks in the room: both senders lost packets, or the round trips rose. Or they blamed the sender for the packets that the blip had lost.
The cause was that other rooms only said whether the relay explains the episode, and not that it had failed in a part of it. They now say for how long.

| step | right | wrong blame | provisional innocents in 10,000 |
| --- | --- | --- | --- |
| before | 99.56% | 0.32% | 14 |
| a dated failure takes its marks with it, and half of an episode is explained only if the rooms began with it | 99.68% | 0.17% | 8 |
| or ended with it; and a few rooms do not outweigh this room's round trips | 99.78% | 0.14% | 7 |
| decline while only the sender's reports are missing, or its encoder fits too | 99.78% | 0.12% | 5 |

The second row's condition broke 16 right verdicts: a person's hiccup just before a long failure makes the other rooms late, not unlike. The end tells more than the start.

What is left is mostly two faults that start and end together, a failure of part of a relay that spares most of one room, and a link that few rooms cross. A ticket that ends wrong is
wrong each time it is asked, so the provisional target needs about a tenth of the final one's misses. Declining cannot reach that without giving up right answers.

I tried `inconclusive` for a blip of a room's only sender, with no sign of the relay, as undecidable tickets ask for.

| declined | undecidable tickets mended, of 95 misled in 250 seeds | right verdicts lost |
| --- | --- | --- |
| half of the packets lost, for up to 3.5 s | 91 | 22 |
| only an outage, under 3 s | 36 | 1, and both of Firefox's recorded `sender-blip` tickets |

Both went. The recorded blip on a real uplink leaves the same reports as a relay's, and is held to be the sender's. For longer partial loss, declining would give up about nine right verdicts for each one mended.
Those replies say "most likely", and other rooms settle them wherever the relay has any.
One track that stops between two relays is now `inconclusive`. It had named the wrong relay 3 times in 7, and no customer is blamed either way.

On the seeds from 9,400,000, whose misses I did not read, the fleets have 0.09% wrong blame and 800 rooms 0.15%, so the final targets are met. The provisional one is missed in every set, by 1.4 to 5.5 in 10,000,
and 98 of 435 undecidable tickets in single rooms name a wrong culprit. The 57 kinds have the same counts there with the rules from before this work, so their 18 provisional innocents, against 4 on the earlier seeds, are the seeds' doing.

## A host who books no loss

A sender's `lost` comes from the relay, which need not report the gap after an outage. A count of none cleared the uplink, the crowd then settled the room, and its relay was blamed without a look at its other rooms.
Such an outage no longer settles a room. If the host's round trip stood still while the viewers' changed, it is the uplink. Otherwise healthy other rooms make it `inconclusive`.
Doing that for a few viewers behind one link between relays lost 6 right verdicts of 8,475, so those keep the link. The simulator's senders book an outage once it is over, so only scripts test this.

## The table

The decision was 600 lines of control flow with 43 tests of whether there was a viewer. It is now rows of named facts, with one table for a viewer's episode and one for an audience's.
What differs between the two is behind one small interface. Rows ask the same facts again and again, which made a gallery's ticket 60% dearer until the few costly ones were remembered.

I considered judging a small room's sender by its viewers' own reports, so that both would agree by construction. It would take another round for each viewer.
With the rows shared, the disagreement that I found left was one track stuck between two relays in a call, so I did not build it.

## Cost

Twenty alternating runs of `BenchmarkJudge/panel`, on a busy machine, gave a median of 256 µs before and 262 µs after, and at best 173 and 186 µs.
A keynote's ticket in `BenchmarkKeynote/verdict` took 32, 34 and 47 ms before and 32, 43 and 41 ms after, which is all noise. Both include later work on the lanes.
The seeds from 9,100,000 and 9,200,000 were meant for the manual, but I read their misses and mended some, so it took those from 9,300,000, and after the work on two faults those from 9,400,000.
