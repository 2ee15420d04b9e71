# Owners for votes

## The problem

Votes lie on the shard that saved the reports, and a ticket that read other rooms asked every shard. That had three costs.

- With 4 shards of 48 down, every such ticket got 503, also for times that had long been final.
- One took 6 ms of CPU on 3 nodes, and 69 ms on 100.
- Each control added up the votes of every room in the cluster. That was [12% of the nodes' CPU](cost-of-right-answers.md) on the wide mix.

A final verdict must hold all that was acknowledged. So it can do without a shard only if that shard cannot acknowledge anything relevant unseen. Every design below therefore makes a late report's ack wait for some other shard.

## The options

| design | why not, or why |
| --- | --- |
| Push every vote into the log of a shard that owns its relay | It was the plan, and it alone survives the loss of all three copies of a shard. But it stores every vote twice. An owner needs the rooms' hashed ids, so an erasure would have to rewrite blocks and packs on every shard. A backup cuts the shards at different moments, so a restore would have to reconcile them. Thirty days of votes would have to be migrated, some from the archive. And 200 shards would make 40,000 pushes every few seconds, or send them all through one node |
| A cache at each gateway | It needs no further hop, but 24 gateways would each gather everything |
| **The owner gathers on demand and keeps that in memory. Only notices of changes go into its log** | Nothing is stored twice, and no stored format needs migrating. A cluster without late reports writes nothing more than before |

The first two were rejected on paper, and not built.

The third seemed at first to fail the main case: a time that nobody had asked about before the shard went down. But a shard without a majority nearly always has a copy left, and settled votes change only with a notice.
So a notice carries the index of the change, and any copy that has applied that index answers alone. An old disk has not, and waits.

Three smaller choices followed.

- **How a verdict stays final.** One copy of the owner may give `final` while another holds a watermark from 3 s before. I first meant to put each relay's watermark in the owner's log, which puts a commit into tickets.
  Asking the one shard that was slowest proves the same with one read.
- **Where the ack waits.** The outcome of a part names the owners that its session waits for, and the gateway makes one call to have them told. Having the gateway send the part again would starve a client whose every report is late.
- **What a notice voids.** With one counter for each owner, a single client with a wrong clock would void all settled totals every second. A notice therefore names stripes of 64 s.

## What each change gained

All of it was measured on shared machines that were busy.

| change | before | after | method |
| --- | --- | --- | --- |
| A shard adds up a control in place | 4.7 ms, 11,836 allocations | 1.3 ms, 349 | `BenchmarkTotals` |
| That, and owners: share of the nodes' CPU in `readTotals` | 9.5% | 0.2% | one profile each of `bench --wide --participants 60000 --keynote 6000 --relays 40 --pack 100 --seed 5171` |
| Owners: CPU of a ticket that reads other rooms | 6 ms on 3 nodes, 69 ms on 100 | 8.5 ms on 3 nodes, 6.8 ms on 60 | 480 tickets on six calls of one relay and one time, less the idle load. That leaves some 5 ms of noise on 60 nodes, and the earlier figures are of another day |
| Owners: tickets refused on rooms of healthy shards, with 4 of 48 down | all | 11 of 126 | 144 calls on 24 relays, each asked before the loss |

By the first row, adding in place would alone have left about 2.7%, and sharing gives the rest.

At 200,000 participants on the wide mix, 3527edef and a535de2e ran in turn three times. The nodes took 44.6, 39.1 and 18.8 µs a report before, and 22.9, 17.2 and 20.6 after.
The host took CPU away in every run, so only the quietest of each, 18.8 and 17.2, say anything. That fits the profile. The rest of the third over 3.1.0 was never found in a profile, and was not measured again.

Counting a healthy report's vote, with the flush, is 0.35% of the nodes' CPU in such a profile, so I left it as it was.

## Wrong answers that went with it

- **A past room was late for a control if its lane was newer than the relay's start.** An erased lane has no date, and an older lane can report late too. A vote now stores the latest start among the watermarks that had passed it, which is exact.
  That needed two more changes. Starts within one tick now differ, and a relay that started early is no longer merged with the rest after an hour, which had moved its start.
- **The erased lanes on one relay were all taken for one room** in a control. They now keep the numbers of their room's first lane.
- The inexact notes of cluster versions 1 and 2 are gone.

## What went wrong on the way

- I numbered changes by their log index. A notice can be written while an entry is half applied, and would then have stood for the other half. They have serials of their own.
- A ticket that had proved a relay open could then gather a page, find that the watermark had just passed, and be final with older pages in hand. It now stays provisional.
- A copy from before the upgrade may lack late votes of which no owner was ever told. It does not answer alone.
- The seeded model caught six of eight deliberate bugs. The two that it missed let an ack out early, and a wrong answer then needs a ticket in the moment before the notice is sent anyway. It now checks each ack, and catches all eight.

The first three were found by reading, before any test failed.

## Left

- If all three copies of a shard are gone, settled votes that the owner does not hold get 503. So do they if the last copy lacks the shard's last late report on that owner's relays.
- The first ticket on a relay and a time still costs a question to every node. Open seconds are gathered at most every 3 s for each relay and 16 s that tickets ask about, so a node's share of that depends on the relays in question and not on the number of nodes.
  Tickets that are spread thinly over many relays and times gain little. That was not measured on 100 nodes.
- While shard 0 is down, no late report is acknowledged, as each changes the totals. Its client's later reports wait behind it, and [their allowance stands](bugs/late-behind-a-lost-owner.md).
- While an erasure is broken off between two lanes of a room, a control takes the erased lanes and the others for two rooms. Only the stored final then shows a change.
- Final incidents read all shards, since the monitor may hear of a late report before its owner does.
