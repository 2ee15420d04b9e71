# Views of a million

In an early run on a room of a million, 60 timelines a minute took about two thirds of the nodes' CPU, and nearly none was answered. Grids of all relays took 40%, the census 13% and encoding 9%.
Most of the cure lies elsewhere: each node keeps running totals of its lanes' tallies, and a large room's dear questions have a queue of their own. With those and the changes below, all 30 timelines of a run were answered, with a median of 1.8 s, while tickets overloaded the nodes. Grids and censuses, the tickets' own included, were then about an eighth of the CPU.

`go run ./bench/peers --only views --storm-relays 670` times each view on a live keynote, and hashes the answers, which none of these changes altered. The machine was busy, and two runs differ by 15%.

| change | gain by itself |
| --- | --- |
| Those who ask for the same steps at the same time share the room's part of a timeline | any number of them cost two timelines at most. It does nothing for the benchmark, whose spans all differ |
| A grid of over nine minutes is vetted in pages of two, and a sealed page's result is kept | The vetting had read every session's intervals in every block, and was half of a lane's work on an hour: about 35 ms for 8,000 viewers. It is gone from the profile, but the whole timeline at 16,000 viewers stayed at 670 ms |
| A steady session's owed reports are counted directly, and not found by halving | none that we could see while the nodes keep up. The halving had taken 9% of their CPU under a backlog, which we did not repeat |
| A toll keeps its marks without pointers, tries only the faults near each block, and adds up sessions with equal tags first | 5 to 14% of a summary, which is within the noise, and 7 to 18% of its garbage. A lane now takes twice as many marks in less memory |

## Why sharing waits for the next answer

The usual way lets a caller join work that is already running. That work may have begun before a report was acknowledged which the caller knows of, and a timeline must hold it. So callers wait, and share the next one.
We also thought of keeping a gateway's merged seconds once they are behind the watermark. Each use would have to prove that no report had come late, been erased or expired since. A node's totals get that for nothing, as they know which blocks they hold.

## What still grows

| | 160,000 viewers, two minutes old | 16,000 viewers, an hour old |
| --- | --- | --- |
| five minutes | 0.37 s of CPU | 0.63 s |
| an hour | 0.27 s | 0.67 s |
| the summary | 0.82 s | 6.1 s |
| the affected of a sender's fault | 0.51 s | 0.08 s |

- Much of each figure goes by relays times seconds, whatever the number of lanes. The second column overstates that part, because with two dozen viewers on a relay any straggler makes its series worth searching.
- The census still reads every session's stay, at about 0.1 s for a million.
- An hour's grid is still added up from every lane, at about 25 ms each, or 3 s for a million. We began totals by ten seconds for it, and gave them up: each shard's would take an estimated 50 MB, and push out the totals by second, which tickets need.
- A summary reads every session. Its toll took 0.35 to 0.4 s for each hour of 8,000 viewers, which makes 45 to 50 s of CPU for a million, before its grids and the disk. No summary of a million has been run. Only a toll that is stored as blocks are sealed would change that, and it cannot know the faults by then.
