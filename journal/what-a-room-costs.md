# What a room costs

The standard mix has 50 people to a room, which hides what each room costs. `bench --calls` has two or three.

## The measurement

We ran 30,000 packed participants with no keynote and no tickets, on three nodes and an edge without TLS, for 60 s after a warm-up of 25 s. The machine was busy, so the CPU figures are rough. At this thin load most of the CPU is the cluster's fixed cost.

| | standard, two runs | calls | each further room |
| --- | --- | --- | --- |
| rooms | about 600 | 12,001 | |
| nodes' CPU, µs a report | 16.6 and 17.0 | 18.6 | 5 µs a second on three nodes together; 10 by one node's profile |
| nodes' resident memory | 0.54 and 0.51 GiB | 1.06 GiB | 17 KB on each copy, of which 6.5 is live heap |
| stored bytes a report, for one copy | 6.8 | 11.5 | 12 bytes a second, or 370 for each seal |

So a room costs about as much CPU as one more participant, and its real cost is memory. By extrapolation, 1.5 million people in calls are 600,000 rooms, and need 10 GB more on each of three nodes. Their history is 70% larger.

## Where it goes

| live heap of a room, on one copy | KB |
| --- | --- |
| parsed layouts, as everybody sends and so has their own | 2.4 |
| the empty lane, with its stretch and roster, and the shard's hold on it | 1.8 |
| pages of votes | 1.1 |
| the unused part of the stretch's chunks | 0.9 |

The added CPU is as flat: the garbage collector takes 0.8 s of the 2.4 s that a node's minute gained, saving reports 0.6, the search for cohorts 0.5, and the monitor's pulse and sealing 0.4 each. System calls took 0.7 s less.

## A wrong lead

The first mix of calls had no stragglers, and its largest added cost was plain: 0.9 s a minute in `Debtors.Limits`, which asked every lane each second how far the relays' watermark may go. The nodes took 21.8 µs a report.
That was the mix's fault. One straggler holds that watermark so far back that the other lanes need not be asked, and a real shard of thousands of calls always has one. With 2% of stragglers, as in the standard mix, the whole tick adds under 0.3 s.

## Not mended

No part is more than about a third, so nothing was changed. The largest step would be to parse a sender's received tracks only when they are needed, as galleries do. It would save about 0.9 KB of the 6.5, but every ticket reads its senders' layouts, and would pay for it.
Votes in 16 bits for small lanes and a first chunk of 512 bytes would save about 0.5 KB each. All three figures are estimates.
