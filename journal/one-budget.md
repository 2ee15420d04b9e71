# Tickets must not have reports refused

## The problem

In [the real storm](where-the-time-goes.md) reports were refused hundreds to thousands of times, and 2.6 million times among 1.5 million participants.
Applying and sealing were only 3 to 7% of the nodes' CPU in the first case, so it was not their own cost.

## The causes

I found all three by reading the code, and tests show the first two. The refusals of the full-size runs were not traced one by one. I had expected the third to be the main cause.

**1. Apply saved one report for each question.** It takes a lane's lock for each report, and Go's `RWMutex` lets every waiting reader in between two writes.
In a storm a keynote's lane always has some, so each report waited for a whole probe. The lane's shard stood behind it, with all its other rooms.
In `TestQuestionsDoNotComeBetweenTheReportsOfAnEntry`, four readers that each hold the lock for 1 ms got in 3,995 times during one entry of 1,000 reports, which so took over a second.

| option | |
| --- | --- |
| Apply keeps the lock through an entry | Not built. A shard takes hundreds of entries a second, and would still wait for the longest question before each. Apply also takes that lock in other ways, so it would have to be reentrant |
| questions read a snapshot | Not built. It is the cure for the longest question too, but every structure of a lane would have to be copied on write |
| **once Apply has had to wait, questions wait outside the lock until its batch of entries ends** | The batch grows with the wait, as in a group commit. It may keep the lanes for three times as long as it waited, so questions get a quarter of the time in a flood of reports. At first that was checked only between entries, which let a short question wait for all of a long one |

**2. Any stall of a second was a refusal.** A gateway's queue holds 1.5 s of what its shard has lately taken, and that shrinks by half with each entry that the leader refuses.
A burst can do the same, and probably did so outside the measured time: when the benchmark plays the room's past, or all stragglers send their backlog as the room closes. Each refused client then waited, said Hello, and sent all that it held.
It also slowed the pace of the whole gateway for a minute, and stopped its waking of witnesses.

| option | |
| --- | --- |
| a frame that gives credits | Not built. It needs new clients, and a second way for the old ones |
| stop reading the connection | Not built. The time exchanges share it, and so do the other sessions of a packed connection |
| a longer queue | It is one line for all, so a small room and a sender would wait behind a keynote's viewers |
| **the stream holds its reports back, in the line for turns** | To the client that is a slow ack. It gives a crowded server 45 s for one, and the server gives up after 31.5 s |

A stream holds back 128 items at most, and all together 32 MiB. Past either, it is refused as before, so a lasting overload still ends in refusals, with flat memory.
A stream that waits counts as kept waiting, so its allowance stands as that of a refused one does.

**3. Each kind of work had a limit of its own, and none knew of the others.** One room's questions could take three quarters of the cores, its pages a third, handshakes half, applying five eighths and seals a third.
Three nodes that share eight cores each count all eight.

`internal/lib/cpubudget` now has all those numbers. A kind is sure of a share, and borrows only the cores that the other kinds leave.
No count can see a neighbour on the same cores, so nothing is lent for a second after any log has been behind while Raft's ticks were late. The monitor then also puts off the cases that are over.

| not chosen | |
| --- | --- |
| one queue for all kinds, by the time that each has used | A question cannot be interrupted and an applier yields every millisecond, so questions would hold every place before they were charged |
| fewer places whenever ticks are late | They are late on any busy host, and tickets would give up cores that no report needs |
| the alarm whenever a log is behind | A slow disk would then throttle tickets beside idle cores |

Tickets have since [stopped counting the places of other kinds](tickets-at-the-peak.md).

## Results

These are single runs on four cores of a virtual machine whose load average was 60 to 200, so only the counts mean much.

A storm on 16,000 viewers with 9,000 tickets a minute, which is far more than those cores could answer, seed 101:

| | times that reports were refused | prompt acks' p99 |
| --- | --- | --- |
| `9a6f1d79` | 71 | 3.4 s |
| with the first two mended | 0 | 1.9 s |

The standard mix of 80,000, packed, with 60,000 tickets a minute on three cores, at `d8ea0e29`. No report was refused in any of the three.
Most tickets got no answer in time, and the generator shared one core with the edge.

| | prompt acks' p99 | tickets answered |
| --- | --- | --- |
| as it is | 1.1 s | 14,433 |
| with fixed places, as before | 1.6 s | 8,598 |
| and with no precedence for Apply | 1.6 s | 7,049 |

At full size on an idle machine, `90836312` refused no report with seed 402. The storm among 1.5 million has not been run again.
My own run at full size showed nothing, since other work made the generator up to four minutes late.

The overload trial's `both` and `streams` passed in one run, at a load average of over 200. They accepted 150 and 203% of the capacity that they had measured, which that load had made low. The other eight scenarios were not run.

## What is left

- The gates of the HTTP API, the leader's window and the monitor's turns are still limits of their own. Registrations and the rules' work at a gateway take no place in the budget.
- The monitor's questions wait in their room's queue like a ticket's. Putting them last would delay the webhook in just the storm that it is for.
- Apply still waits for the longest question that holds its lane.
- Reports that have been in a gateway's queue for 5 s are refused, as they were.
