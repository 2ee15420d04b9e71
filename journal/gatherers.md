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

On seeds that no step had seen, with nobody woken, gathering added 2 wrong blames to 100,449 simulated verdicts from a fault's first 14 s, and 1 false incident to 3,108. Three more verdicts called a fault no episode (`go test ./internal/tools/grade -run HitReportsThatComeFirst -gathering-seeds 14 -gathering-first-seed 201`). Errors come in clumps, so one bad scenario more would multiply that figure.
In a live cluster of 30,000 the first right verdict took 2.3 s at the median, with the pace of ten and with a pace of one.

## Wrong guesses

I spent a round on false incidents that no change moved. The replay's watermarks had passed everything, so it judged each incident as final and never ran the code for recent seconds. It also took a planted provider's incident for a false one.
The earlier figure of one incident in 200 was thus partly the test's.

## Backlogs, and rooms out of reach

An overloaded cluster of three machines, one of them lost, blamed a sender's uplink for a relay's fault in 2 of 8,334 tickets. Holding back rooms or sessions of the wide mix by up to 50 s gave no such error in 10,136 tickets on relays.
Hiding the other rooms gave over 50, as the rules took rooms that were out of reach for none. They now withhold any blame on a link or a relay that needed those rooms, which left no error. That is the likely cause, but the real run kept no replay.
Stopping a third of the sessions also let a few hit viewers convict their relay. That now takes the reports of over half of its viewers.

## Health on a guess

Three of 100,449 verdicts still called a fault no episode. I had put that down to missing witnesses, as a stutter of a few tenths of a second seemed to count only if they shared it. Printing the reports showed other causes. In each, "no episode" rested on a guess about reports that had not come.

| cause | now |
| --- | --- |
| With its sender unheard, a stutter passes for a pause in speech. The doubt about that weighed each second's loss alone, and ended after 11.5 s | It adds up a stream's losses, and lasts as long as the sender is behind |
| A sender's own reports showed a starved picture. That is no trouble to a viewer's client, so none had reported on it, and the episode was dropped for want of a witness | `audience-missing` |
| A sender looked healthy, and all its viewers on one relay had yet to report. Seeds 301 to 314 showed this one | `audience-missing`, for the last 11.5 s |

```sh
go test ./internal/tools/grade -run HitReportsThatComeFirst -gathering-seeds 14 -gathering-first-seed 401
```

| seeds | verdicts | a fault called no episode | wrong blames |
| --- | --- | --- | --- |
| 201 to 214, before | 100,449 | 3 | 2 |
| 301 to 314, after the first two rows | 97,769 | 2 | 6 |
| 201 to 214, after all three | 100,449 | 0 | 2 |
| 401 to 414, which no step had seen | 99,693 | 0 | 11 |

With nobody woken, the verdicts that say "no episode" in a fault's first 14 s fell from 6,220 to 4,915. A live cluster wakes a small room together with its sender, so the cost there is small: 1 of 1,235 graded tickets on the wide mix was `audience-missing`.

## What is left

Gathering still adds the wrong blames of the last column, and rarely a false incident. Most blame a relay or a sender for a fault of a provider or a country.
With the rules at `9e118b51`, seeds 401 to 414 have 11 wrong blames in three fleets, a false incident and one false "no episode". `TestAProviderThatFillsARelayConvictsNoRelayWhileOthersGather` shows one of the blames.
The false "no episode" is mended. The sender's episode was found, left in doubt for the gatherers, and then dropped, since that doubt did not count as one about the sender's relay. The test is `TestASenderIsNotCalledHealthyWhileTheirRelayFailsAViewerAndOthersGather`.
Before the last changes, with a third of the sessions stopped, 7 of 15,080 verdicts called a sender's fault no episode, and 2 of 389 incidents blamed a sender for a drained relay. That was not run again. A sender whose whole audience is over 11.5 s behind can still be called healthy on their own reports alone.
