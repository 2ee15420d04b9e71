# Blame while the healthy are still gathering

## The problem

Trouble is sent at once, and healthy reports up to ten seconds later. [An earlier entry](waking.md) mended two rules for that and left one wrong verdict in 1,900.
With more seeds it was worse. `gathering_test.go` plays every kind with nobody woken, and compares the verdicts at 3, 7 and 14 s with those from prompt reports. On seeds 1 to 4, 41 of 30,276 blamed somebody innocent.
Over half of them were not about the ticket's own room at all. Other rooms in which only the hit had reported looked as if they had failed as a whole, and so did the relays that should have been the control.

## The options

| way | why not, or why |
| --- | --- |
| One more doubt for each rule that counts witnesses | That was the earlier attempt. There are dozens of such facts, and each new one would have the fault again |
| Blame nobody for an episode of the last 12 s | The first right verdict would take 12 s in place of 2.3 |
| Ask the lanes who owes reports just now | The verdict would depend on a clock, and so differ from `diagnose` on the same reports |
| **Decide twice, the second time with all who have fallen silent counted as spared** | It needs no knowledge of any rule. The present is the newest report read, so the verdict still follows from the reports. In a room that is awake nobody is silent, and it costs little |

The second decision fetches nothing, but the count of the silent takes a round. It is asked only when a sender or a relay is blamed for a recent episode.

## What each step gained

Seeds 1 to 4, in the order tried. The last two columns count the tickets that blame somebody, so a fall is the cost in undecided ones.

| step | wrong | prompt | gathered |
| --- | --- | --- | --- |
| before | 41 | 13,414 | 12,022 |
| deciding twice, with the room, the relay's rooms and the control filled up | 5 | 13,373 | 11,883 |
| and no blame on any sender who may itself be gathering | 3 | 12,426 | 11,342 |
| that only if few lost its packets, and whole rooms on other relays taken for partly spared | 3 | 13,038 | 10,959 |

The third row cost 7% of all early blames for two errors, so only its narrow form stayed. Taking whole rooms for partly spared gained nothing, also when I tried it again for heavy trouble alone, and went.

Seeds 101 to 108 then showed another effect. A sender who is cut off still holds its last healthy reports, so its account stops up to ten seconds before the episode, and the rules took that for a harmless backlog. Allowing for it took 12 wrong of 55,562 to 8.
Six of the rest are one provider that fills a relay, for which prompt reports convict that relay too.
Last, a slowed stream was called healthy while its sender's confirming reports waited. The first form of that doubt made 60 of 44,615 verdicts undecided, of which prompt reports call 34 healthy.

[The pace](../docs/pace.md#no-blame-rests-on-who-reported-first) has the outcome on seeds that no step had seen. Errors come in clumps, so one bad scenario more would multiply that figure.
In a live cluster of 30,000 the first right verdict took 2.3 s at the median, with the pace of ten and with a pace of one.

## Wrong guesses

I spent a round on false incidents that no change moved. The replay's watermarks had passed everything, so it judged each incident as final and never ran the code for recent seconds. It also took a planted provider's incident for a false one.
The earlier figure of one incident in 200 was thus partly the test's.

## Backlogs, and rooms out of reach

An overloaded cluster of three machines, one of them lost, blamed a sender's uplink for a relay's fault in 2 of 8,334 tickets. Holding back rooms or sessions of the wide mix by up to 50 s gave no such error in 10,136 tickets on relays.
Hiding the other rooms gave over 50, as the rules took rooms that were out of reach for none. They now withhold any blame on a link or a relay that needed those rooms, which left no error. That is the likely cause, but the real run kept no replay.
Stopping a third of the sessions also let a few hit viewers convict their relay. That now takes the reports of over half of its viewers.

## What is left

A stutter of a few tenths of a second counts only if witnesses share it. In its first seconds it can still be called no episode.
With a third of the sessions stopped, 7 of 15,080 verdicts also called a sender's fault no episode, and 2 of 389 incidents blamed a sender for a drained relay.
