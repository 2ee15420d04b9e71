# What a report costs

## The problem

A report's bytes say little of what it takes. One that is [alone in its half minute](bugs/scattered-times-fill-memory.md) opens a page of votes, a sheet of marks and notes of trouble, which came to 2.5 to 3.8 kB in the property test. Windows and names had each been charged for after an earlier bug of this kind.

## Options

| option | why not, or why |
| --- | --- |
| refuse reports from far-off times | A clock can be a year off, and such reports are promised to be kept |
| refuse in `Apply` by what the book has really opened | That depends on when each copy has sealed, so copies would differ |
| tell the gateway the real cost with each outcome | 2 MiB of such reports, which take 300 MB, are under way before the first outcome |
| drop at once the notes that the next pruning would drop | Each note takes a serial number, so copies of two releases would part. It came back for old logs: see below |
| **count the real growth in the shard, and bound it for each session at the gateway** | Chosen |

## The two parts

**The shard** counts each page, sheet, note and relay that its book opens as unsealed memory. So a seal comes early, a leader admits no more, and a copy rests, whoever sent the reports and whichever release logged them. This changes no state, so it needs no cluster version. By itself it would let one session get others refused.

**The gateway** gives each session a rate of pages. It remembers the 64 around the last report, so retries and disorder are free, and a page with no neighbour costs eight. The rate is set so that reports which adjoin meet the limit on bytes first. A stream's run is cut at 64 pages, or one message could overdraw the burst by 10,000.

A seeded test draws odd habits, passes them through a gateway, and weighs a shard's heap. The heap must stay within four times what the shard has counted, and one session's burst within 24 MiB.

## A wrong guess

A log of 5.0.0 with such reports replayed within its memory, and the nodes were killed all the same. The pass that follows an upgrade read the whole lane into a fresh book, which took 690 MB.
With that mended there were still 12 kills: between two prunings the log made 1.5 million notes of trouble on far-off times, and each seal copied them. So a book with 100,000 notes takes no more of those, and all copies number their notes anew at cluster version 8.

## What an independent test then found

- **Tracks times pages.** Six posts of 256 lossy tracks, a minute apart, still killed the nodes. Each troubled track has its own pages of 8 s in the windows, which the shard's bound left out, so that it was five times too low. The property test had missed that, as windows are made only on demand. The bound and the gateway's rate now both count tracks for each page, one request may overdraw only so far, and the test weighs the windows.
- **Retries used the rate up.** A long backlog that got 503 in an outage paid for its pages at each try. A refusal by the cluster now gives them back.
- **One participant with 250 sessions** still stalled a shard for 4.5 s. The search now begins with the session that had the last track.
- **The charge for tracks was then too high.** A second test had a gallery of 98 tracks in a background tab deliver a backlog of six hours. It got 429 for 212 s, and its live reports were late. The gateway cannot see which tracks are troubled without decoding every row, so a page now costs one more for 32 tracks, and not for 8. With only that, the six posts took a node to 914 MiB, so one request's tracks have a bound of their own.
- **A narrow report opened a page for a wide one,** which then paid nothing. A third test killed nodes of 512 MiB that way. A report now pays again if it is wider than one that opened a page.

## Cost

The gateway works out each report's corrected time once more. That was not measured by itself. With nearly all the fixes of 6.0.0, `bench --participants 300000 --pack 100 --node-cores 12` took 10.6, 10.0 and 11.2 µs of CPU a report, and 5.0.0 took 11.3, 10.5 and 10.3 in turn with it. A background tab can deliver about a day of reports at once, or ten hours of a full gallery, where it could deliver a month. Live reports behind a longer backlog wait, and can be late.

## What is left

The two parts were not tried one without the other. Many sessions that all scatter still slow their shard, as any flood does. Notes of trouble on past times stay until they have been judged.
