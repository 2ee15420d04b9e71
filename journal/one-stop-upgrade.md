# Upgrading with one stop

## The problem

Up to 3.1.0 a cluster rolled, so every fix to what a shard does with its log kept the old behaviour behind a gate: 150 lines in 64 files, under some 30 names.
Release 4.0.0 redesigns watermarks and erasure, and would have added two more sets. So it takes one stop, and the gates went.

That leaves the tail of each log: the entries after a copy's last checkpoint, 30 s of them as a rule. They were acknowledged, so they must be applied, and only the new code is there to do it.
Three copies need not have the same checkpoint. One was down, or the stop came in the middle of a seal, or the release is 1.0.0, whose copies each cut when they could.
An entry that one copy has in its checkpoint, as the old code applied it, is then applied by the new code on another. The two would differ for good, and nothing would notice.

## Options

| | how | why not |
| --- | --- | --- |
| A | keep the old state machine, frozen, for the tail | It is exact, and needs no protocol. But it is the 20,000 lines of `shard` and `lane` twice over |
| B | ask the old release for a last seal before the stop | A crash gives none, and 1.0.0 to 3.1.0 are already shipped |
| C | a protocol before Raft starts: compare the logs, convert the longest, copy the result | Two majorities can choose two logs, so it needs a consensus of its own. It would also have to repeat the handling of rolled-back disks, moves that were under way, and `vouch` |
| D | let Raft elect a leader on the old logs. It converts, and both followers fetch | Every shard waits for a seal and a fetch before it takes a report. A fetch reads all of a shard's keys on both sides, so that wait grows with the history |
| E | as D, but the leader only names a checkpoint that a majority has. Those copies apply the tail themselves | chosen |

E rests on two things that were already true. Raft's leader has the most complete log of a majority. And from 2.0.0 all copies cut at the same indexes, so with one fault two of three still have the same checkpoint.
The same code on the same checkpoint and entries gives the same state, so those two need nothing from each other, and the third fetches in the background.
Only E was built. The others were ruled out by reasoning, not by measurement.

Every copy applies its tail at once, before it knows whether its checkpoint will be named. That spared a buffer for the entries, and the work is wasted only on a copy that has to fetch anyway.

When no majority agrees, copies fetch the latest old checkpoint first. My first sketch let each copy decide that by itself. It was wrong: a copy that the leader has just counted can move on, and leave the named checkpoint with one holder, or none.
So only the leader orders a fetch, a copy answers only in the leader's term and at its last index, and one that is fetching does not answer.

The directory is marked only when most nodes run the new release and none is heard to run an old one. "No old node answers" alone would let a node that is merely cut off mark itself.

## Figures

A cluster of 3.1.0, with three nodes of two cores each on a busy machine, took 100,000 reports a second from `bench --pack 50` of that release. All nodes were killed after 55 s, and started with the new binary.
They were ready after 3.1 s. The twelve tails had 7 to 629 entries, no copy had to fetch, and all 8,815,777 reports were acknowledged in the end. That is one run. The customer's peak has 15 times the load on 4 times the cores, and was not tried.

With three different checkpoints, the fixture's shards wait about 5 s longer, which is the leader's patience before it orders a fetch.

## What could not go

A tail's entries have told clients their addresses. If the new code refuses one registration that the old code took, every later lane gets another id, and the reports to those lanes are lost.
So about a dozen checks of what is accepted still ask `replaysBefore`. I had expected translation alone to do, but whether a lane's tokens are salted is decided as the lane is made, and is in no command.

`Sift` and its kin have no translation, and use up lane ids. A tail that has one is found before anything is written, by reading the log without opening it, and the operator is sent back to the old release for a minute.

## Watermarks over the tail

They are worked out by today's code, which waits for more than the earlier releases did, so they fell behind what had been served.
Raising the horizon to the old one only at the tail's end was not enough: a session that was registered a few seconds late pulled its room's watermark back. So each old tick moves the horizon as it did then.
That left two differences. A session that owes a report now holds every relay, and a room waits for a short last report that was given up before. In the test a relay stood 12.5 s behind.

| | why not |
| --- | --- |
| keep the old claims' code for the tail | It is exact, but 500 lines in three variants |
| raise every watermark to the old horizon | Each straggler of the last two minutes would be late, on its own relay too, and would overturn finals |
| refuse a ticket until its watermark has passed the old horizon | A keynote always has a silent client, so its tickets would be refused for two minutes |
| wait, over the tail, only for what the earlier release surely waited for | chosen |

So a session holds the relay that it last named, or all if it has named none, and its frontier is the furthest that any release gave it. That is a bound from above, taken at every tick, and it is tight for a straggler that stays on its relay.
It is not tight for a session that changed relay during the tail, which those releases did not wait for as a rule either. Nor is it for an idle room whose last session had been silent for the whole allowance.
If such a session delivers just after the upgrade, its reports of the time before the stop can be late for their relay. They are saved, and the verdicts that they change say `revised`.
The first cannot be mended, since the earlier release has served that watermark, and `TestTheUpgradeHoldsTheRelayOfASessionThatMovedUnheardWhereItFoundIt` shows it. I could not reproduce the second: after silences of 15 to 400 s in the tail, the session still holds its relay.

## What the tests found

The one-node fixtures passed at once, and showed little: a lone copy cannot diverge. The three-node fixtures each make one node fetch.
They also found that the recount's note of "every relay, at all times" had come to walk each period of the retention under the shard's lock, which with a hundred years took minutes.
The tests of the one-time migrations used to make their old state by running at an old version. With the gates gone they still passed, and tested nothing. They now start from checkpoints that the old code wrote.

The fault harness upgraded a loaded cluster of each release, with a mistaken roll first and crashes during the conversion. No run lost a report or saw a watermark go back.
The first runs from 1.0.0 and 3.1.0 had verdicts that late rooms on other relays revised. That was the new controls and not the conversion, and it ended when those were read more sparingly.
The run from 3.0.0 had one question whose `picture` differed from the offline desk's while its relay failed. The likely cause is that the picture reads the list of incidents, which lags.
