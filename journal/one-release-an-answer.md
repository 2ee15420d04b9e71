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
So only somebody who never connected waits, and only on a time from before the upgrade. The gateway asks the shards how far they are before it reads the votes, as they may be added in between.
At first a repeated question was final all the same, since it is not judged again while its stamp stands. Such a verdict now leaves no precedent.

### The ticket's own minutes first

That person at first waited for the whole pass, which broke P47. Release 4.0.0 left no trace of such people but their reports, so some reading cannot be avoided.

| option | why not, or why |
| --- | --- |
| give the final at once, and revise it | The final blames the person's own line for a relay that nobody reached |
| go through history newest first | A ticket on last week still waits for days |
| read the other rooms within the ticket | At the peak, three minutes are 270 million reports |
| **the ticket names its minutes, and each leader searches those first** | Chosen. The wish and the progress are in the log, so every copy agrees on when the wait is over |

A search looks each old lane up in the index of blocks, reads only the blocks of those minutes, and counts only the lanes in which somebody had no connection.
In the test, a ticket behind 40 older rooms is settled after at most 13 entries, where the pass takes 52. The search has not been timed at the peak.

The end of a wait had a race. An owner keeps the settled votes that it has gathered until a notice comes, and the notices of added votes went out in the background. So the leader now tells the owners before it proposes the entry that ends a wait.

### Taking votes back

Release 4.0.0 gave each report a vote, so a session that reported twice a second had two. A report that lasts a little more or less than a second now and then does the same.

| option | why not, or why |
| --- | --- |
| mark the lane's votes as erased, and count them under a new id | Troubles, cohorts' marks and late reports all name the lane by that id |
| a kind of tally that subtracts | Every sum, cache and codec would have to know it |
| **a correction whose counts wrap around** | Chosen. All sums are right as they are. Only the count of late reports, the export and one guess at who has been heard looked at a single tally |

The pass counts each lane by both releases' rules, and takes back no more than their difference. So the votes of reports that it did not read, such as those that have expired, stay.

## Pages and issued verdicts without an upgraded copy

A node of 4.0.0 takes only tickets from its peers. That is enough for a list of all witnesses, and for what is issued or shared, which are made from its answer.
The upgraded process hears those tickets first all the same, as a note must say how the room stood before it was read, or an erasure could miss it.

For a toll, the gateway exports the room from the old lanes and counts as `diagnose` does. That stops at 100,000 reports, to keep within a page's time.
Beyond them a summary is an estimate and says so. A refusal there would keep P8 and break P31, and would leave the agent with nothing. `affected.csv` has no place for such a mark, and P54 allows its 503.

Six nodes of 4.0.0 were rolled once, on a busy machine. With one upgraded, its summary of 95,200 reports took 1.4 and 1.6 s, and had the lost time that it had in the end, which was not that of 4.0.0.
A ticket on a relay that nobody had reached named it 0.8 s after the version rose.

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

Seed 701 was run three times on four cores of a crowded machine, once before the searches and corrections and twice with them. It broke no promise but the two on time: 88, 522 and 819 tickets were not answered during the upgrade.
In the last, 238 of 1,431 were refused in the first 20 s, while every process still ran 4.0.0. So those runs say nothing of P31.
The second also showed a gap in the checker. It let an erasure break an export off, but not refuse one that had sent nothing yet.

## What is left

- A large room's toll is an estimate while one of its shards has no upgraded copy. A design could mend that, by fetching the room a lane at a time, but not within a page's time.
- Another verdict can be final before its votes are corrected, and is revised if that changes it.
- No vote can be added until the version has risen, as a node may yet go back. So somebody who never connected waits for the end of the upgrade.
