# Every question summed the waiting reports again

## How it showed

In [a real storm](../real-storm.md), 3% of the viewers send no time exchanges. Half of the nodes' CPU went to them, and tickets and reports were refused.

A report with no exchange waits for up to 8 s of later ones, since an exchange in those would move it. It may not enter a stretch until then. So such a client always has eight reports
waiting, and keeps them for good if it vanishes. A lane of 16,000 has about 4,000. `WaitingWindows` summed them into a new set on every call, and a question makes several calls: for its outline, its sets, its counts and its coverage.

That set was made for one question, so nothing could be cached of it. That had three more costs:

- Each probe counted every such session out of its raster, and loaded it again from all the sets.
- Each grid vetted every such session again.
- The totals added the new set's tallies, and subtracted the last one's.

## Options

| option | why not |
| --- | --- |
| Keep the set until any waiting report changes | Not built. In a fault such a lane's 490 clients each send every second, so the set would seldom outlive a question. It mends none of the three other costs |
| Sum a report into the open stretch's set while it waits, or keep it out of that set until the seal | Not built. The stretch's set is stored. The first would store reports of the next stretch, and the second would make the stored bytes depend on whether a copy had been asked |
| One kept set for all waiting reports | Its ends would reach back to the first client that vanished. Every raster and every vetted page since then would depend on it, and end when it did |
| Sets by the minute, from which one session can be withdrawn | Chosen |

## The fix

`internal/lane/waiting_pages.go` keeps a set for each 65 s of waiting reports, once a question has asked about that time. Saving a report only notes its slot. The next question withdraws that session's reports and adds those that wait now.
Sums are withdrawn by adding them again with a weight of -1. Intervals are unions and cannot be subtracted, so all of the session's go. That sums 16 reports for a change, where 2 would do, but the cost no longer grows with the questions or with the other sessions.

Rasters count on stories that only grow. A report that settles goes from this set to the stretch's, so the union is as it was, and the set can be a kept one. A report that moves does shrink a story. So there are two sets for each minute:

- One has the reports of clients that have sent 16 with no exchange within reach. Rasters follow it. If one of these moves after all, the set is let go until the next seal, so the rasters are made again once.
- The other has the rest, such as a newcomer's first. It is mended too, but stays out of rasters as before. Had newcomers been in the first, each join would have ended the rasters of the present.

A seal drops the sets that have changed, and all of them if nobody has asked. Nothing that is stored or applied changes, so no cluster version is needed.

## What it gains by itself

These are storms of 2 minutes on 8,000 viewers, with 1,500 tickets in the busiest minute, on one build with and without this change. Each is one run on five busy cores, so read the shares rather than the times.

| clients with no exchanges | | 3%, before | 3%, after | 32%, before | 32%, after |
| --- | --- | --- | --- | --- | --- |
| of the nodes' CPU | summing the waiting reports | 33% | 0.6% | 68% | 4.3% |
| | loading sessions beside a raster | 3.0% | 0.4% | 3.6% | 1.7% |
| | grids, with their vetting | 5.6% | 0.8% | 11% | 1.1% |
| CPU a ticket | | 51 ms | 28 ms | 91 ms | 36 ms |
| calls with no verdict | | 19% | none | 90% | none |

[The table of where the time goes](../where-the-time-goes.md) has the room of 60,000.

It costs a map entry for each waiting report that is saved, in a lane that has been asked, which was 0.04% of the CPU. Making rasters rose from 4.6 to 7.8 s of CPU. The run before had refused a fifth of its calls, so how much of that comes from rasters that end when a waiting set appears or is dropped is not known.

## The debts

The count of what sessions owe was suspected too. It was 0.6% of the CPU, and 0.4% with 32% of the clients unsynced: a session with no exchanges is as steady to its ledger as any other.

Gaps are different. With gaps in 30% of the sessions it was 7.2%, because each such session is counted by itself. Nearly half of that was reading each awaited session's id, to name the first five. They are now named in order of id, which takes six looks. That left 3.5%.

The rest still grows with the sessions that have gaps. Their reports could be counted from running totals. But the verdict also says how many distinct sessions owe any in its span, and no way was found to get that without going through them.

## Tests

`TestKeptWaitingWindowsAnswerAsIfSummedAfresh` holds probes, moments, grids and counts, through all the caches, to the old way. Its clients step their clocks, skip and reorder reports, get an exchange late, vanish and are vacated.
It has 12 seeds, and passed once on 400. It fails if the set is not let go on a move, if the instalments are not begun again, if a move's new page is not noted, or if vacating a slot keeps the sets.

`TestAQuestionSumsOnlyTheWaitingReportsOfSessionsThatChanged` and `TestNamingTheAwaitedLooksAtFewOfThoseWithGaps` count the work.
