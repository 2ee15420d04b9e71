# Why one node was a core busier at the peak

## The problem

At `39010ebd` [the storm among 1.5 million](many-machines-6.md) refused nothing, but its p99 was over 250 ms in 10 of 24 slices. The monitor's node had 4.3 of its 5 cores busy from 130 s on, and the others 3.1.

## Two wrong guesses

**It was not the keynote.** The host first fails at 125 s, so its incidents were suspected. But in that node's profiles, hearing large rooms is about 2% of the time under `holdInquest`.
The rest is small rooms and relays. Their cases fall overdue some 200 s after their slices begin, and the rooms had opened 130 s before the measuring did. So this is the steady state, and a shorter run never sees it.

| that node's cores, from 130 to 240 s | |
| --- | --- |
| jurors' tickets | 0.22 |
| reading their reports, more than on the other nodes | 0.30 |
| the control that says whether a sender's fault may be a provider's | 0.14 |
| leads, sequels and the rest of a judgement | 0.15 |
| the collector, more than on the other nodes | 0.11 |

**Adding up sealed totals holds no lock that Apply needs.** `Shard.read` only keeps the shard open. The tickets in those dumps [gave way to an Apply that itself waited for a core](bugs/gave-way-to-a-waiting-apply.md).

## What changed

| option | |
| --- | --- |
| **a room's cases go to the copy that its id picks** | They still share that node's juries. Relays' cases stay with the first copy to answer, since those of a keynote's relays all hear the same jury |
| spreading by slice | Not built. A case reads its neighbours, so each node would hear every slice |
| **no repeats before an overdue case may close** | It was judged after 0, 2, 6 and 10 s, and now after 0 and 10 |
| keeping a control's answer while its case is provisional | Not built. At the peak a case is seldom judged twice within the time for which that would be safe |
| fewer early judgements in a round | Not built. Small incidents would end later |

The builds before and after ran side by side, in a storm among 60,000 with a keynote of 2,000, on a busy machine. They ran for 4 minutes on each of the seeds 814, 815 and 816.

| | before | after |
| --- | --- | --- |
| CPU-seconds of judgements and jurors, on the monitor's node | 19.5, 17.1, 17.1 | 12.2, 10.4, 8.9 |
| the same on all three | 22.0, 19.6, 20.4 | 19.6, 17.9, 19.0 |
| all CPU-seconds of the monitor's node | 86, 83, 79 | 71, 67, 61 |
| the mean of the other two | 45, 46, 43 | 50, 51, 49 |
| judgements of overdue cases, for each that closed | 2.1, 1.9, 2.1 | 1.7, 1.6, 1.7 |
| judgements that closed a case | 2,856, 2,798, 2,490 | 3,027, 2,755, 2,689 |

So that node's excess fell by half or more, and the work itself by only a tenth. As many tickets were right. **This machine cannot show the tickets' tail**, and these runs say nothing of it.
At the peak relays' cases are only some 4% of the time under `holdInquest`, so more of the work should move there.

## The limit, and what stands in the way

Each case needs one judgement when it is overdue, and an even share is a third. Here the monitor's node still does 47 to 62%.

- **Relays' and cohorts' cases** stay on the monitor's node, as do the pulse and the gathering of totals for them.
- **An open incident** is judged in every round, and an ended one some eight times before it is overdue.
- **The monitor starts at most 120 overdue judgements a second.** These runs closed some 30 cases a second once they were overdue, with a 25th of the peak's people. So at the peak the lightest cases probably fall behind. That was not measured.
- **Judgements have the same priority as tickets** in Go's run queue, and a control on 18,000 relays takes 23 ms in one piece.
