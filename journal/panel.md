# A panel for a large room

## The problem

Every round of a ticket asked every lane. A ticket took 6.1 ms of CPU on 60,000 viewers, 9.6 on 250,000 and 26 on a million, and at 100,000 tickets a minute on a million, 85 to 89% were refused.
[A round of tuning](storm-on-a-million.md) did not change that. Probes were over half of the cost, and a room-wide fault also has each lane retell every report into its rasters.

## Two designs

Both were first built as throwaway changes to `696cfdd0`, and asked the same 4,980 tickets on a million.

| | the exact desk | the panel |
| --- | --- | --- |
| what it is | all lanes' rasters, merged in one place | the senders and one viewer in 32, in lanes of their own |
| probes, ms a ticket | from 13.4 to 3.7 | with the grids, from 14.6 to 1.0 |
| upkeep in a room-wide fault | about 9 cores for each desk | from 1.9 cores to 0.3, on 250,000 |
| answers | all equal | five blames went from `inconclusive` to the true side, and five verdicts gained "shared link" |
| state | a second copy of the windows, outside the logs | ordinary lanes, so replication, late reports and erasure need nothing new |

The desk's upkeep grows with the room, and is paid just when the storm comes. So the panel was built.

## How it is built, and what was weighed

| question | choice | the other way, and why not |
| --- | --- | --- |
| What does a panel's answer mean? | That of a room with no other sessions. A test compares the digests | Counts times 32. Seven of eight witnesses would become 224 of 256, which the rules take for a crowd |
| How does a mixed lane answer? | From windows that it makes of the picked sessions' reports alone | A filter on its stored windows. That serves probes, but a grid is a sum over everybody, and the rules compare the two |
| Who is a sender? | Hosts and speakers, and for one verdict those whose streams its person took in | Whoever has sent. A session cannot change its lane, so each probe would have to ask every lane whether somebody had begun |
| How do the person's own sessions take part? | The query service makes windows of the reports that it has read anyway | Asking their lane, which is one more shard in each round |
| Which rate? | One in 32 at every size | A rate that falls with the size. The mix has 1,500 viewers on a relay whatever the room, and at one in 64 their 23 witnesses are under the 30 that clear a relay. The panel of two million costs what a room of 65,536 does |
| When does placement begin? | At 16,384 sessions, so only the first lane is mixed | At 65,536, which leaves four mixed lanes on four shards |
| What about a rolling upgrade? | At first, compare everybody and stay provisional. [Now](one-release-an-answer.md), ask upgraded copies | A final of everybody, whose digest would change under the same `rules_version` |

## Does it give everybody's blame?

The target was 99.9% of tickets, with no more wrong ones. **It first gave 99.06%, and [the target is still missed](#the-differences-by-cause).** At first it was wrong once where everybody was right, and `inconclusive` twice where everybody was wrong.

```sh
go test ./internal/tools/grade -run 'ThePanelGivesEverybodysBlame$' -v -timeout 0 -panel-seed 401 -panel-seeds 40 -panel-rooms storm
```

Each ticket is asked twice on the same reports, with the threshold at 1,000 and with none. These are 93 seeds that nothing was tuned to, at `faff58b7`. Their relays have some 1,000 to 3,000 viewers, where a million's have 1,500.

| rooms | seeds | tickets | another blame | only the panel names a culprit | only everybody does | they name different ones |
| --- | --- | --- | --- | --- | --- | --- |
| real storms on 20,000, with all reports in | 401 to 440 | 17,189 | 209 | 121 | 74 | 14 |
| the same, as the tickets are asked | the same | 3,881 | 28 | 19 | 6 | 3 |
| 9,000 in the wide mix, on shared relays | 201 to 230 | 5,811 | 16 | 14 | 1 | 1 |
| 6,000 with providers, shared relays and pairs of faults | 301 to 323 | 322 | 3 | 0 | 3 | 0 |
| all | | 27,203 | 256 | 154 | 84 | 18 |

The simulator has a clear truth for 72 of the 256. Of those, the panel alone was right 53 times, everybody alone 17 times, and neither twice. The rest are borderline for the simulator too.
Four storms have 150 of them. Those that I read, on other seeds, were nearly all of two faults that overlap, often the person's own and a shared one. The witnesses then say where to cut the episode, and 47 of them may put that a little elsewhere than 1,500 do.
Asking everybody for each such ticket would close the gap, but they come in a storm, and a few a second would have every lane keep its rasters up again.

Everybody was asked for 28 tickets. Other rooms were read for 9,752 in place of 7,329, where the prototype had 30 times as many.
I had expected to scale several thresholds, and one was enough. Three of 47 hit by chance read as a shared link in 9 of some 5,500 tickets. It now takes seven of a panel, and 2 of the 27,203 gained one.

### The differences by cause

On 23 storms from seed 13,300,001, 73 of 12,639 tickets differed. I had guessed that the panel was too thin. But in 62 of them the whole room was the `inconclusive` one.

| cause | tickets | whose flaw | fix |
| --- | --- | --- | --- |
| Beside another fault, nearly all of a relay have some trouble. Seven who "froze together" then outnumber the clean, and among 1,500 there are always seven | about 40 | everybody's | They must be 15% of all on the relay, which is seven of 47 |
| The same handful passed for people who were singled out, as by a provider | about 20 | everybody's | They must be 10% of all on the relay |
| Three of 35 on any one other relay read as singled out. A million has 700 relays to try | 2 | the panel's | Four standard deviations over the private share, or 10% of all other relays together |
| An episode is cut a tick elsewhere, and two faults cost about the same | about 10 | neither's | none |

For the second I first blamed the lucky few who were spared, and a limit on those changed nothing.
The first two change verdicts without a panel, but only on relays with over 30 witnesses. `grade --seed 13360000 --final-only` gave the same sheets before and after, on 2,182 tickets in rooms of 300 and 8,860 on providers.

These 50 seeds, from 13,350,001, 13,350,101 and 13,350,201, were then graded. "Better" and "worse" go by the simulator's blame, also where that is borderline, and put `inconclusive` between right and wrong.

| rooms | seeds | tickets | the panel's is better | it is worse | everybody was asked |
| --- | --- | --- | --- | --- | --- |
| real storms | 30 | 16,250 | 18 | 8 | 1 |
| the wide mix | 10 | 1,965 | 12 | 96 | 0 |
| providers, shared relays and pairs | 10 | 155 | 2 | 0 | 0 |

So storms have 99.84%, and all have 99.26%. In storms the panel was wrong in 4 of the differences, and everybody in 11. One in 16,250 asks everybody, which at 100,000 tickets a minute is six.
All 108 in the wide mix are of two rooms, in which a speaker's uplink and their relay failed together. The panel named one of the two, where everybody was `inconclusive`. One unlucky panel is in all of a fault's tickets.

| the panel's luck | fix |
| --- | --- |
| The relay failed 61% of its viewers, and 74% of its panel, which is over the two thirds that convict it | Beside a sender who lost packets, a panel must pass two thirds by two standard deviations |
| All 41 had trouble for a part of the time and none throughout, which was taken to settle that the relay worked | Such a panel settles nothing, so other rooms are read |

Both were made on those rooms, and `TestAPanelsLuckBlamesNobody` holds them.
With both, the two rooms have no difference. On 20 further seeds of the wide mix, from 13,350,301, one of 3,830 tickets differed, and the panel was right.

### One margin for all shares

The rules compare dozens of shares with thresholds, and a third such room came up in the next 24 seeds. So the first of those two fixes went, for one principle.
The tables decide twice more, with two standard deviations more and fewer hit on the relays on the stream's way. If either gives another blame, everybody is read.
A margin in each share would have needed a change to every rule, and would ask everybody also where the share decides nothing.
Only a relay whose lesser part is three or more, and a tenth, is drawn again. One ticket in ten has such a relay.

These are 30 storms from seed 13,500,201, and 30 rooms of the wide mix from 13,500,301 with the two that were known to differ. Each ticket was decided at all three margins. Eleven runs were cut short by the clock.

| margin | storms: another blame, of 12,312 | everybody is asked | wide mix: another blame, of 5,073 | everybody is asked |
| --- | --- | --- | --- | --- |
| none | 24 | | 26 | |
| one deviation | 18 | 82 | 17 | 9 |
| one and a half | 17 | 104 | 1 | 25 |
| two, which was chosen beforehand | 19 | 128 | 1 | 25 |

The wide mix now has 99.98%. **Storms have 99.85%, so the target is still missed there.** I had guessed that their differences were of this kind too, and only a fifth were.
Those that are left come up to seven to a room, and have not been traced. The panel's was the better blame in 13 of the 19.

It is dear where it applies. One storm has 97 of the 128, in doubt between a sender's uplink and their relay, and in 94 of those the panel had had everybody's blame. Wrong blames in all of a fault's tickets were judged worse than refusals.
Seven more storms, from seed 13,500,401, had another such room: 129 of their 136 tickets that asked everybody. Five of their 3,582 tickets differed, and the panel was `inconclusive` in each.
The two further draws took 3.3% of those tickets' CPU, or 0.27 ms each, beside what reading everybody costs. No storm with a panel of the real size has been graded yet; `-panel-rooms large` has one.
Reading everybody only on the relays in doubt would cost far less, but a verdict's counts would then be neither the panel's nor everybody's.

One more share had no margin. A verdict waited if a tenth of the viewer's relay had yet to report, which five of a panel's 47 often have. That was about a third of the differences in the storms that I read first. It now takes two standard deviations more.
A juror on the panel was also judged without any allowance for chance, and now is as their own ticket is.

## What it costs

```sh
freezeframe bench --participants 250000 --keynote 250000 --pack 100 --join-in-ramp --edges 2 --ramp 30s --warmup 25s --timelines 0 --seed 61 --tickets 30000 --profiles DIR
```

These are single runs on a machine with several times more to run than it had cores, so their waits mean nothing, and the last two refused 15 and 32% of their tickets. A ticket's CPU is the nodes' profiles, less those of a run with no tickets, over the tickets that were answered.

| | ms a ticket | of which probes in lanes |
| --- | --- | --- |
| before, at `7bb5e6af` | 11.3 | 0.98 |
| the panel, with its mixed lane scanned for each probe (`9cca427e`) | 10.4 | 1.05 |
| with rasters for that lane too (`a957f88b`) | 3.8 | 0.15 |

Most of the fall in the first column is not the panel's. The first two runs spent about a third of it on the observation `meanwhile`, which then asked for a grid of every relay, and the last also has [cheaper rounds](ticket-path.md) and quicker rasters.
In the last run, 138 finals on the 250,000 had the digests of `diagnose`. [So had 137 on a million](checking-a-million.md#an-export-that-did-not-end), later.

The second row was my wrong guess. I thought that the 512 picked sessions of the first lane were too few to need rasters. But a scan of them took four times as long as the 7,300 of the panel's own lane did with theirs.
So a mixed lane's panel now has a roster of its own, and to the rest of the code it is a small lane.

## What went wrong

- **The count of everybody outlived its room.** It was kept for ten minutes by the room's id and the time, so a meeting under an erased room's id was told of the old one's audience, and late reports did not move it.
  A sender's count is now read from its incident each time. Any other holds only while the room has as many reports, and as many late ones, for that time.
- **A role can change on the way.** If a viewer's registration reaches only the home, and is repeated as a speaker's, a speaker would lie in a lane that probes leave out. The role that the home heard first now stands.

## Under faults

`go run ./test/faults --panel` builds the cluster with a threshold of 1,000, so that the harness's keynotes have a panel. With seed 611 and nine faults, 2,228 verdicts rested on one, and no digest differed from `diagnose`.
Seeds 6101 and 6102 then had 20 kinds of fault, with nothing timed and 3,815 verdicts on a panel, and again no digest differed. The first stopped early, as [a removal that took effect](../docs/known-issues.md#commands-and-tools) was answered with 404.
The checker also holds each settled count of `everybody` against the clients' own reports. It passed, but each run had only four such counts. There has still been no round of every fault.

## Not done

- A room that filled under 4.0.0 has not been timed. Each of its lanes decodes up to half of a block for the first probe on it.
- A sender's ticket compares everybody, and on a million it meets cold lanes.
