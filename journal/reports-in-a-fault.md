# What a keynote's fault costs with no tickets

## The problem

When a host's fault hits a whole keynote, a report costs the nodes over three times what it does when calm. Half of that was the incident monitor's.
It judged the open case on everybody every 2 s, and hedging sent its questions to all three copies, each of which then made and kept up the windows and rasters of all new reports.

## Method

The standard mix on one room of 60,000, packed 100 to a connection, with no tickets or timelines, and one shared fault, which the seed picks, through the measured minute. The generator was patched to inject that one fault, and to ask nothing.
Three nodes, an edge and the generator shared four cores of a busy virtual machine, so the figure is the nodes' CPU time for each report.

## Each change

One run each, seed 7. Other work on tickets landed between the rows.

| | µs a report | of the profile |
| --- | --- | --- |
| release 4.0.0 | 20.6 | |
| `a36dc14d` | 20.3 | the lanes' answers 5.6, keeping up windows 3.5, counting votes and notes 2.0 |
| open cases on the panel, and a quick path for signs | 15.0 | answers 1.6, and votes and notes 1.5. So the quick path is about 0.5 of the gain |
| everybody's counts only from the leaders | 12.3 | making windows fell from 3.6 to 1.5 |

That is 0.60 of release 4.0.0's, but on the seed that I worked with. **On two new seeds the target of 0.6 was missed.** Each pair ran one after the other, at `d8ea0e29`:

| µs a report | release 4.0.0 | now | ratio |
| --- | --- | --- | --- |
| seed 8, the fault's minute | 13.7 | 10.6 | 0.77 |
| seed 9, the fault's minute | 14.7 | 10.9 | 0.74 |
| seed 9, with the three minutes after it | 8.7 | 8.3 | 0.95 |

The new code costs about the same on all three seeds, and the old one far less on these two. I did not find out why. In those three later minutes the nodes took 0.44 cores against 0.40, perhaps for the counts of everybody.

**The panel.** A room of several lanes is followed on [its panel](../docs/large-rooms.md), whatever its size, and the counts are scaled up and marked.
An estimate may only open an incident or follow it. Everybody is counted when one would end, resume or be withdrawn, and when the case closes.

A panel cannot see a stream that a few dozen watch, and the webhook must hear of that sender's fault as soon as before. So each estimate first reads everybody's counts by the second, and hears everybody if such a sender was lost.

| for that check | |
| --- | --- |
| none | Such an incident would open only when final |
| the counts from the usual copies | The second row above. Three copies still made all windows |
| a census of the sessions' layouts | Not built. It needs no windows, but does not say who was lost, so one backstage stream would end the gain |
| **the counts from the leaders, unhedged** | A leader makes those windows anyway, as it seals |

**The quick path** tests a track of a troubled report for being plain before it makes a sample of it, and keeps the latest notes of trouble at hand. No result changes.

## In the real storm

I expected the same gain there, and the first run on 16,000 showed none: 63.5 µs before and 70.7 after. Its panel has 500, and a jury costs much the same on 500 as on 16,000.
A log of the juries on 40,000 showed the other cause. One slice was heard about 45 times in 100 s: for its own case, its neighbours', and those of each relay that serves only this room.

So a node now keeps what a large room's last jury said of a slice, while the watermark has not passed it. It stands for a quarter of the slice's age, unless the time watched or lost moves by 2%, or the jury was in doubt.
That took the juries from 171 to 102. The nodes' CPU was 20.5 µs a report without it, and 22.3 and 24.5 with it, while applying alone varied by a quarter between those runs. So no gain in CPU has been shown.

Where everybody dates a fault otherwise than the panel, each estimate had everybody counted again. That was four of the nine counts in one run, and such a difference is now remembered.

## What is left

- In the fault, applying on three copies is a third of the nodes' CPU, and windows and sealing a quarter. The floors of 0.15 and 0.3 µs need fewer copies that apply, or edges that classify.
- The wide mix took 7.2 µs a report at 80,000, with a flat profile: applying 26%, sealing 23%, and the monitor about 10%.
- Registering those who reload was about 1% of the nodes' CPU in the storm, so it was left alone. A real connection's handshake at an edge is as dear as it was.
- A room of one lane is still judged on everybody.
