# One release for each answer

## The problem

The upgrade from 4.0.0 rolls, so a process of either release can ask lanes of either. Five known issues came of that.

| what a user saw | cause |
| --- | --- |
| A keynote's verdict stayed provisional, with a digest that `diagnose` never gives | An old lane takes a question on the panel for one on everybody |
| A process of 4.0.0 got 503 for a summary. Edges are replaced last, so in the end every edge did | Today's toll needs the senders' reports, which 4.0.0 does not send |
| An upgraded process gave lost times of neither release | Old lanes counted its toll in their own way |
| The list of incidents lacked one that both releases find | Each case went to any node. A fault is a room's case or a relay's, and two releases can each leave it to the other |
| A relay that nobody reached was not named | Release 4.0.0 counted no vote for somebody with no track |

The promises allow each release its own `rules_version` (P37). They do not allow a third answer (P8), a refusal (P31) or a verdict that waits for the operator (P47).
The cause of the fourth was found by reading the code, and was not reproduced.

## The principle

An answer is wholly that of one release. A connection's handshake already says which one a peer runs.

| who asks | what happens | the other way, and why not |
| --- | --- | --- |
| 4.0.0, for a toll | The upgraded lane runs that release's reader, which is kept in package `release4`. It is some 700 lines | The lane could fetch the senders' reports and use today's reader. That is short, and gives a third answer |
| 5.0.0, for a toll or a panel | The round prefers upgraded copies, and uses a method that 4.0.0 does not serve. So a node that has just gone back cannot answer by mistake | A mark in the answer. The old node would first have counted everybody |
| 5.0.0, while a shard has no upgraded copy | A node of 4.0.0 hears the ticket | To make the panel's windows from its reports. On a million those are 31,000 sessions' |
| either, for a case | An upgraded node passes it to one of 4.0.0, while one serves | To have only upgraded nodes judge. A monitor of 4.0.0 picks any node, and cannot be changed |

The kept reader gave the same answers as 4.0.0 to all 91 tolls on five groups of the simulator's kinds. A smaller recording of that sort is its test.

## The votes

The pass that has old incidents judged again already reads every old lane. It now counts that lane's votes by today's rules, and adds what the shard lacks.
Those are late votes, so a verdict that they change is `revised`, and no final changes in silence. The pass had also counted by the old rules, and so would not have noted the relay's trouble.

After the upgrade from 1.0.0, verdicts waited for such a pass. Here that would keep every old verdict that reads other rooms provisional for days at the peak, for the sake of a few.
So only somebody who never connected waits, and only on a time from before the upgrade. The right answer wins over P47 there. The gateway asks the shards how far they are before it reads the votes, as the pass may end in between.
At first a repeated question was final all the same, since it is not judged again while its stamp stands. Such a verdict now leaves no precedent.

## What the harness found

A stopping node closes its way to the leaders before it stops answering its peers. Asked to announce late reports in between, it said that their owners were out of reach, and three posts got 503 in one run.
It now refuses the call, so the gateway asks another copy. Release 4.0.0 has the same bug, which nothing can mend as it stops.

The checker had two gaps. It held a verdict of 4.0.0 that lacked other rooms against `diagnose` with them, and now builds its search for the gap from that release's source.
And it held a verdict against its incident as rules 7 judged that in the end. Until then, the incident may be the one that the old `diagnose` gives.

Neither gap failed any of these four runs, which each had four cores. The new oracle was tried by hand on the second's record, and gave the digests of both verdicts of 4.0.0 that had a gap and shared no relay.

| seed | code | what broke |
| --- | --- | --- |
| 1 | before | those three posts, and 12 tickets were refused after a kill, most as overloaded |
| 2, with a panel | all but the stopping node's fix | nothing |
| 33 | all but the wait for votes | one ticket was refused as overloaded, while a compiler ran on the same cores |
| 33 | with that wait, and the cores left alone during the faults | nothing |

Six nodes and an edge were also rolled by hand, with a room of 1,500. No call failed, every verdict was final with one digest for each release, and the old processes' summaries never changed.

## What is left

- A page, a list of all witnesses and an issued verdict cannot be passed to a node of 4.0.0, which takes only tickets from its peers.
- Another verdict can be final before the added votes come, and is revised if they change it.
- A vote cannot be taken back, as counts only add up. So a session that reported twice a second keeps both.
