# One guard for what a blame takes for granted

Superseded by [suspects and their marks](suspects.md): the premises are now marks.

**How it showed.** Three kinds of wrong verdict had one cause: a blame rested on something that the reports did not show, and could not have shown.

- A host on TCP stalled for 3 s. TCP loses nothing, so the host's count of no loss "cleared" the uplink, and the relay was blamed.
- Packets came and gave no picture, and the downlink was blamed at 0% loss, since the neighbours were fine.
- With `packets` absent, the smallest layer was a relay's fault.

Each such room had been answered with one more row that takes a blame back.

## Options

| option | outcome |
| --- | --- |
| Make every fact three-valued, and let an unknown row keep its suspect open | Not built. `viewerQueued` alone is in dozens of rows, so a browser with no `rtt_ms` would get no answer at all, though the rows make up for it with other fields |
| More rows | It is how there came to be 267 |
| **Premises of a kind of blame, each true, false or unknown** | Eleven of them, checked after every row. They do not depend on which row gave the blame |

The premises are a first piece of a design in which each suspect has marks and clearing evidence. The old rows are nearly all still there.
Over the tests and some 25,000 simulated tickets, each row was logged with whether a premise would have stopped the same blame. Only `resending-uncounted` was both always covered and about the same thing, and it went.
Several rows about troubled relays are covered half of the time or more, by the premise that the relay singled nobody out.

## Stalls

A line that stands still does so both ways, so its owner hears nothing from the relay, and afterwards all that waited comes in a burst. The uplink is blamed on those two marks if the relay is seen to have run.
On seeds 5000 to 5011, `tcp-host` went from 48% right and 21% wrong to 100% right, and `shared-tcp` from 76% and 1.1% to 95% and none. The rest are stalls of about a second, which leave no report empty.

Two wrong guesses. Silence alone was first taken for a stall, before the burst had come, and blamed a sender whom a relay had cut off with some of its other clients.
And a deaf sender's count of loss was first disbelieved altogether, which took the blame from a relay that had stopped for both ends of a call.
The price is that a relay which pauses and then replays its backlog, in a room with one sender and no other rooms, is now `inconclusive`.

## Absent fields

Wrong verdicts of 5,421 on seeds 9,961,000 to 9,961,013, with one field taken out of every report. The second column is after two more premises, which were written for this draw.

| without | first | then |
| --- | --- | --- |
| `relay` | 6 | not run again |
| received `packets` | 3 | not run again |
| sent `packets` | 21 | 15, for 30 more `inconclusive` |
| time exchanges | 7 | 3, for about 60 more |

On another draw of 6,083, before the guard, those four had 14, 16, 29 and 8. So the guard about halves them, and does not reach 0.05%.
Most of what is left is in finding the episode, as when a pause in speech is taken for a loss, or is a [twin](twin-worlds.md) of a commoner fault.

One such twin was none. The viewer was not alone on the relay that failed: the other person there was a sender, who is no witness of their own stream. That one stream convicted the downlink. What the sender lost of the others now counts: `TestALoneViewersRelayIsNotTakenForTheirDownlinkInReportsWithoutRelays`.

## Nobody is cleared in their own incident

A verdict called every party `cleared` that it neither blamed nor suspected. Now one that shows a fault of its own in those seconds is `unknown`. That took the flaws in 1,000 checks from 36 to 22.
The rest were hidden from the room: a relay that fails while its viewers get nothing of the host anyway. Calling every such relay `unknown` would have spoilt the commonest picture, so the query service looks up their incidents, as it does the culprit's. None is left.
The price is that `picture` and `ruled_out` can change once an incident has been judged. Neither is in the digest.

## The benchmark's provisional verdicts

[The grader was wrong](harder-kinds.md#the-benchmarks-wrong-tickets) about `bench --seed 4102`. The standard mix was replayed again with 4,000 people, on seeds 4102 to 4104, with and without a backlog, and asked at six times each. No verdict blamed anybody innocent.
