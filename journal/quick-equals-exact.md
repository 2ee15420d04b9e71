# Quick answers that equal the exact ones

## The problem

Release 5.0.0 became quick by keeping things: verdicts, pages of votes, searches and counts. Each had its own idea of what is fresh. Two independent tests of the real programs then got
[a wrong verdict stored as final](bugs/final-from-stale-votes.md) with no fault at all. So the two failures that [the record of 5.0.0](record-5.0.0.md#what-failed) put down to its checker could both be the product's.

## Kept verdicts are gone

| option | outcome |
| --- | --- |
| Add the own room's votes to the hash of a kept verdict | It passes the script. But the same day showed a second input that the stamp lacked ([an expired name](bugs/expired-name-in-verdict.md)), and each new input of the rules would be a third |
| **Keep no verdict** | Chosen. [By its own figures](asking-again.md) the cache served 11% of a storm's polls at most, and no ticket with a panel or with tags |

The very same question on a room at rest now costs what its first asking does. The lanes' stamp stays, as what prompts a held ticket to be heard. No answer is given on its word.

## The ticket's own room

A provisional verdict may read other rooms 5 s behind, and none of its own. But the own room is counted among the others in three places: a survey of its relay, the totals of all relays, and a search for cohorts.

| option | outcome |
| --- | --- |
| Gather again whenever the own room has changed | Every live room has. Each ticket would add up all rooms of the cluster, which is what the owners (`internal/cluster/owner/doc.go`) are there to spare |
| Take the own room's old share out of the totals, and put the new one in | Nobody knows the old share. A shard adds a room of one lane into a total, and keeps no history of its counts |
| Pass rooms that are asked about, or that owe reports, in pieces | At the peak each ticket has another room, and in the newest seconds every room owes |
| Keep each shard's part of a page, and read only the own shards again | A keynote is on all of them |
| **On a relay, ask the room's own lanes. Read the totals and the search anew where that is cheap** | Chosen |

Cheap means up to 256 rooms on other relays than the accused one, each counted once for each of those, and for a search up to 20,000 marks in trouble too.
In a larger fleet, the totals of the accused relay and of the room's other relays are made up again from their rooms' pages, with the own room as it is now.
I first did that for the accused relay alone, taking one room among hundreds to weigh nothing. A scene in which the room had a relay to itself showed that it does: the control looks at the worst of the other relays.

**What is left.** In such a fleet, the own room can still be as far behind as any other:

- on its other relays, if it has over 32 or an audience of over 2,048, and for a page's jurors. A keynote's storm would otherwise read hundreds of relays for each ticket. `TestAProvisionalVerdictHasItsOwnRoomOnEachOfManyRelaysInALargeFleet` shows it, and is expected to fail;
- in a second for which another room of the relay has reported between two readings, and on a relay that shares its total with another;
- in a shared search for cohorts, and in the pool that a chronic relay is compared with.

That touches only provisional answers, for 4 s. To close it with what the shards keep would take adding up the whole cluster for each ticket, against P29.

A room's reports are also [late only by its own watermark](bugs/late-counted-twice.md). In the totals only the room's lanes know which pieces are its own. They are asked only once late votes have changed a control, since at the peak some are always late.

## One way to judge

The panel was a mode that a hearing switched on itself, and the second judgement [did not know the way back](bugs/late-rooms-and-the-panel.md). `apply` now takes a hearing that has had only its first round, tries the panel, falls back, and returns the hearing that it used.
Both judgements are calls of it. A page's jurors still have their own fallback in the rules, as they have no guests and no first round.

A verdict, a view and the other rooms get their status from one function. I did not go on to one value that every read returns: incidents join statuses otherwise than tickets do, since they may turn provisional again.

## Everybody's count

It had been read off a shared episode in one slice of 30 s, or off the sender's incident. [Both miss people](bugs/everybody-miscounted.md).

| option | outcome |
| --- | --- |
| The incident's count | It is free, but a relay's is over all rooms, and a sender's was that of its fullest part: 120 where 140 were hit |
| **The room's rows of the fault's `affected.csv`** | Chosen. There is then one reader of who was hit |

The fault is the stored incident. If there is none yet, the case is judged on the spot, or else a count would depend on whether the ticket or the monitor came first. A fault that is no incident is followed through the room's shared episodes.
If it has none of those either, it is counted over the verdict's own episode, and then two victims can get two counts.

Over 60 of the simulator's kinds with a small panel, every verdict of the panel that blamed a sender or a relay had a final count, and no culprit had two.

## The test

`TestEveryQuickAnswerEqualsAColdOne` delivers eight scenes in random parts to real shards behind an owner's pages. After each part it holds a long-lived service's whole answer against a new one's, and checks that a glance would have woken a held ticket.

**My wrong guess** was that its first version, which passed, showed anything. With the own room read from pages again, it still passed: the pages were seldom filled just before a delivery, and the backlog seldom came last.
It now renews all pages before each step, and fails for eight of ten undone fixes. It misses the accused relay's total in a large fleet, which has a test of its own.
It caught totals that were not read anew until the room's relays were made up again, which in its scenes does as well.

## Cost

The CPU of three nodes for a provisional ticket on a call of four, in ms, less their idle use. These are three alternating runs of 1,500 tickets, on a machine that others kept busy.

| | 5.0.0 | now |
| --- | --- | --- |
| healthy | 0.80, 0.87, 0.96 | 1.28, 0.98, 0.88 |
| reads a control, among 30 rooms | 2.56, 2.19, 3.23 | 4.58, 4.37, 3.85 |
| is settled by other rooms, among 1,000 | 2.58, 2.71, 2.58 | 2.48, 2.25, 2.65 |
| the same question again and again, among 1,000 | 1.18, 1.25, 1.31 | 2.50, 2.48, 2.43 |

A small storm (`bench --storm --keynote 4000 --participants 5000 --tickets 900 --backfill 2m --duration 150s --slice 15s --pack 20`) ran once on each build for each of two seeds. The new build has this release's other changes too.

| seeds 711 and 712 | 5.0.0 | now |
| --- | --- | --- |
| the servers' cores | 0.62, 0.42 | 0.58, 0.44 |
| right at once | 99.64, 99.68% | 99.65, 99.47% |
| calls refused | none | none |

It was not measured at full size.
