# What a poll costs, and what it can reuse

Superseded by [quick answers that equal the exact ones](quick-equals-exact.md), which removed the kept verdicts.

## The problem

In [the real storm](real-storm.md) half to two thirds of the calls are polls or retries, and each cost as much as the first.
The aim was that a question which is asked again costs next to nothing, unless its inputs have changed.

## How often they have not

A throwaway build logged each hearing of a storm on 6,000 viewers (seed 41, 200 s, 700 tickets a minute), with each of its questions and the number of reports that this could read.
Of 3,413 hearings, 2,019 were repeats.

| of the repeats | share |
| --- | --- |
| probes, grids and moments that were the same question as in the hearing before | 86% |
| those whose reports were the same too | 10% |
| hearings in which that held for all of them | 11% |
| hearings with the same digest as the one before | 41% |

**My wrong guess** was half, since a probe reads only the time around its episode. But that is 68 s at the median, and stragglers change any time until 90 s after it.
Of the questions on a time that had ended less than 90 s before, 1% had unchanged reports. Of the older ones, 72% had. A console stops polling soon after that, as the verdict turns final.
In a larger room the stragglers are more, so the share can only be lower.

So no cache of answers can make a storm's polls cheap. Their answers do differ, and it is the lanes that must mend a count by the few reports that are new.

## Options

| option | outcome |
| --- | --- |
| Keep each later round's answer under a change number for its span | Not built. It would serve 10% of a storm's rounds, and the rules would still run |
| Put all of the last hearing's questions in one round, and skip the rules if the answers are the same | Not built. It saves under one round of 1.8, and the lanes do all their work |
| Keep the episodes that were found while the person's and the senders' reports are unchanged | Not built. That is about 35% of the repeats and 60% of the rules' time, but later steps change the episodes in place |
| **Keep the whole verdict under a stamp of all its inputs** | Chosen, for rooms that are at rest: a final that is opened again, or a call that waits for somebody who has crashed |
| **Make the rules cheaper** | Chosen too, as it helps every call |

## The stamp

Copies must agree on it, or a poll that another copy answers would miss. So it is no counter. It is a hash of the lane's id, the count of the reports in the time that is read,
the places of those that may still move, and the registrations of the people whom the verdict read. Votes and incidents are fetched again and compared.

- Without the lane's id, a room that was erased and loaded with as many other reports got the old verdict. A test has that.
- A repeat reads no account, so a note that was made of it would not have listed whom it quotes. The stamp's people are therefore listed.
- A name can be read from a resting lane, which gives no stamp. Such rooms are not served this way, and nor are verdicts of a panel or those that searched for cohorts.
- A storm must not pay for stamps that never match. So a question gets its first only when its room has closed, or when two hearings had the same coverage. The first repeat that is served is thus the third or fourth call at one process.

I asked 400 tickets seven times each, at one of three nodes on four busy cores. They were on four minutes of a storm's room of 4,000, whose reports had stopped, and all were provisional.
The first three times took 9.7, 7.1 and 8.6 ms of CPU a ticket, the fourth 5.1, and the last three 1.3, 1.6 and 3.3. The nodes' idle use is taken off, and varies by more than a millisecond a ticket.
An earlier build kept no verdict that had read other rooms, which is over a third of these, and its last three took 4.1 to 4.5 ms.

## The rules

With the lanes' answers on tape, 300 tickets of a storm on 2,500 viewers took 3.7 ms each in the query service. The profile is flat: 15% unpacks reports, 13% is the senders' times, and no other function has over 7%.
Four small changes were made together, and not timed apart: one baseline for all the samples of one trouble, a median with no branches, one allocation for a union of spans, and no copy of a sender's times for each sample.
On a seed that I had not tuned to, three runs in turn took 3.03, 2.62 and 2.81 ms before, and 2.45, 2.46 and 2.44 after. All 600 verdicts of both seeds kept their bytes.
Sharing a sender's unpacked reports between tickets would save up to a quarter more, but each ticket reads them over a span of its own, and what is found at that span's ends differs.
