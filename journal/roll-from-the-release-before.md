# A cluster rolls only from the release before

## The problem

To roll from 4.0.0, release 5.0.0 kept a frozen copy of that release's toll reader, had its nodes hear tickets, and put panels off. A roll from both would have needed a second frozen reader, and three kinds of lane in one answer.

## What was done

The least cluster version is that of 5.0.0. A directory of 4.0.0 goes the way of earlier ones: the node waits until the old cluster has stopped, and marks it. Its log needs no conversion. The version then goes to 7 at once, and to 8 some seconds later.
Every gate in `Apply` stays, as old logs must replay. Some 800 lines went, with the gates that only spared processes of 4.0.0.

## One release for each answer

The changes to what a lane answers were read one by one. Stamps and a room's own votes are new fields, whose answers say who heeded them, so a ticket needs no steering. 
The count of late sessions has changed too, and at first seemed harmless. But a hearing whose first round finds nothing late starts again for as long as a later round does, and a large room's rounds go to different copies.
So an upgraded lane counts them as 5.0.0 does until the version rises. That was found by reading, and was not reproduced on real processes.

That leaves the toll, which reads sessions by the rules.

| who asks for a toll | what happens | the other way, and why not |
| --- | --- | --- |
| an upgraded process | It asks upgraded copies, by a method that 5.0.0 does not serve. If a shard has none, it fetches the reports and counts them, as [before](one-release-an-answer.md) | To pass the page to an old node. That takes only tickets from its peers |
| a process of 5.0.0 | The upgraded lane counts in today's way, and marks the toll as an estimate | A frozen reader again, which is the whole of `episode`. Or to refuse, so that an old copy answers: edges are replaced last, when there is none |

A list of the affected is asked for in pages of each lane's slots, and fetched reports have other slots. So the fetch gives everybody on the first page, and refuses a later one.

## On real processes

Five nodes and an edge were rolled from 5.0.0, and two nodes went back on the way. After each step every process was asked for summaries, timelines, verdicts and `affected.csv`, and rooms were erased and backed up. No call failed, and each verdict had one digest for each release.

The fault harness ran on seven cores of a crowded machine. Each roll has a node go back and another crash.

| from | seed | tickets in the upgrade, answered and not | what broke |
| --- | --- | --- | --- |
| 5.0.0 | 1 | 1,933 and 0 | `late`, and a reply that the checker compared in the wrong zone |
| 5.0.0 | 1 | 2,155 and 1 | the same. One ticket got 503 and two timelines took over 5 s as the last edge restarted, beside two other runs on those cores. That was not traced |
| 5.0.0, without races | 2 | 1,838 and 0 | nothing |
| 5.0.0 | 1 | 1,736 and 0 | `late` |
| 4.0.0, without races | 1 | | the workload sent that release a `left_reason`, which it ignores, and the reply's zone |
| 4.0.0, without races | 1 | | nothing, once the workload waited with that |

`late` is a revised verdict's count in a room with a relay of its own, well after the roll. It is higher than the room's own late reports allow, probably as those of other rooms are added. [Release 5.0.0 failed in the same way](record-5.0.0.md#what-failed).

## What is left

- A toll of over 100,000 reports is an estimate while one of the room's shards has no upgraded copy, and its `affected.csv` is refused. In the documented order that takes more than three nodes.
- A stay that was registered late and has ended counts as late until the version rises, as in 5.0.0. Some verdicts are `revised` until then, and `final` afterwards.
- The `affected.csv` of a process of 5.0.0 has no place for the mark. It lists those whom today's reader finds for that release's incident.
