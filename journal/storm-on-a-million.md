# A storm of tickets on a room of a million

The target is 100,000 tickets a minute on a room of a million, on one machine of 32 cores, with none refused and a p99 of 250 ms. A ticket there should cost at most twice what it does on 8,000.
**Neither is met.** This entry covers all that lies above a lane: what was changed, what each change gained, and what still stands in the way.

## Where it began

```sh
freezeframe bench --participants 1050000 --keynote 1000000 --pack 100 --edges 8 --ramp 60s --tickets 100000
```

At `52f7eee3`, 257 of 50,000 tickets were answered, after 18 s at the median, and reports fell to a quarter. Other work shared the machine during that run.

## The roofline

Four tickets in five are on the keynote, so 1,333 a second. The generator takes 7 to 9 of the 32 cores, the edges 2, and saving the reports about 6. That leaves some 11, or 7 ms for each ticket.
A ticket on 8,000 took 4.4 ms. So the room's 123 lanes had 2.5 ms between them, or 20 µs each for all of a ticket's rounds. That is about 200 reads from memory, and a lane is seldom in the processor's cache when its turn comes.

I had thought of the room as many sessions. It is as much many relays: the mix gives it 670, and each lane has all of them. A lane's answer to a probe had 2,000 outcomes, and so had the one that the rules read.

## The tool

`bench/peers --only storm` had clients that sent each report at once, and lanes that changed once a second. It now paces its clients, applies entries every 50 ms between the tickets, and can give a small room a million's relays:

```sh
go run ./bench/peers --only storm --viewers 30000 --storm-relays 670 --storm-rate 300 --storm-beside 0
```

It asks one ticket at a time, without a network and with the collector stopped. So it shows nothing of batches, and its figures do not compare with those of [ticket-cpu.md](ticket-cpu.md).

## What each change gained

Each row is one pair of runs on a busy machine. The hashes of the answers were the same in each pair of the tool's.

| change | measured by | before | after |
| --- | --- | --- | --- |
| witnesses beside a relay are a total less that relay's (`9fee24bd`) | the command above, ms a ticket | 45.4 | 11.2 |
| outcomes are not copied to be summed, and pages of layouts share memory (`3b708e6f`) | the same, KB a ticket. Its CPU did not move | 2,428 | 1,720 |
| lanes are told about where the list of witnesses ends (`ca58bab4`) | the same with `--lane-size 1024`, ms a ticket in rounds of probes | 2.52 | 2.35 |
| rounds go in batches (`949aad3e`) | three nodes, 60,000 viewers in lanes of 1,024, 700 tickets a second: the lanes' CPU over the rules' | 3.6 | 3.0 |
| | the same: questions in one call | 1 | 8 |

The first was the surprise. Three quarters of a ticket was in the rules, and not in any lane: the picture asked of each relay how all the others had fared.
My fix had a bug. One rule copies a sender's outcomes to add those who may still be gathering, and the copy kept the old totals, so a blame that should have been taken back could stand. The storm's hashes and the rules' short tests did not show it. I found it by reading (`3c586c01`).

The run with batches had a third of the CPU that the other got, and was overloaded, which is why its row is a ratio. Batches of 15 gave 2.7. So a batch saves calls, and only a little of the lanes' work.

These have no figure of their own:

| change | why |
| --- | --- |
| three nodes hear a large room's tickets (`dda1bab1`) | With 24 gateways, each has 55 tickets a second, which make no batch. One node would make the largest, and would need over 3 of its 8 cores for the rules alone |
| dear questions have their own queue, and hold no turn (`6e931f38`) | One timeline a second took two thirds of the nodes' CPU, and viewers' tickets were refused behind it |
| from 32 lanes, a room stays with one copy of each (`d7ceadd1`, `77c05537`) | A copy that answered its poll 3 ms late lost its tickets, and each hedge warmed another. Keeping windows up and scanning without a raster were 28 of 189 CPU-seconds, and 18 of 161 in the next run, which had other changes too |
| a room has 256 turns on 8 cores, and regains them from tickets of up to 0.55 s | On 24 machines tickets took half a second, so 128 turns could not carry a third of the storm, and none that was lost came back. A test on simulated time holds this. It has not been run on those machines again |

## Lanes of 16,384

These are single runs of `b2a717b6` on a quiet machine of 32 cores: the command at the top with `--join-in-ramp`, and its 60 timelines a minute.

| tickets a minute | lanes | refused, of all | in the last 15 s: refused | and the answers' p99 in each 5 s, ms |
| --- | --- | --- | --- | --- |
| 100,000 | 8,192 | 77% | 61% | 1,790 to 2,490 |
| 100,000 | 16,384 | 51% | 27% | 2,070 to 2,380 |
| 50,000 | 8,192 | 20% | 2% | 230 to 1,700 |
| 50,000 | 16,384 | 4% | none | 150 to 200 |
| 50,000, a node killed | 8,192 | 34% | 9% | 1,390 to 1,790 |
| 50,000, a node killed | 16,384 | 30% | 1% | 300 to 1,960 |

No answer was graded wrong. With 60,000 viewers and 30,000 tickets a minute, the larger lanes took 3.6 cores in place of 4.0, and the p99 was 24 ms in place of 21.
So 16,384 is the default. It is also the most for which a lane gets rasters, whose numbers have 16 bits. The price is that a room of 60,000 lies on four shards and not eight.

## The ratio

```sh
go run ./bench/peers --only storm --viewers 1000000
```

A ticket took 23.9 ms on the million and 3.2 on 8,000, which is **7.5 times** and not 2. That is one run with lanes of 16,384, on a machine with three times more to run than it had cores, and it needs 16 GB.
Rounds of probes were 13.1 of the 23.9 ms, and first rounds 6.2.

## Calls on twelve nodes

Twelve local nodes held a room of 4,000 in lanes of 64, so its lanes lay on all of them. These are the whole cluster's counts over 10 s, on the same busy machine.

| tickets offered a second | questions a second | calls to lanes a second | polls of the logs a second | refused |
| --- | --- | --- | --- | --- |
| 50 | 140 | 1,650 | 950 | none |
| 400 | 480 | 1,900 | 3,300 | 63% |

So the calls to lanes no longer grow with the tickets. The polls still do, until each process sends its 800 or so a second, and they are then the commoner call.
On 24 machines at `60b1bad7`, four tickets in five were refused, while adding up the votes of other rooms took 29% of the nodes' CPU. That run had none of the later changes.

## What stands in the way

- **The first 15 s.** The storm begins on cold lanes, just as a sender's fault has the whole million send each report at once. Reports are then 7 to 12 s behind.
- **A ticket's cost.** At 50,000 a minute the nodes take 16 cores once that is over. If 6 are for reports, a ticket and its share of the timelines take 12 ms, against the 7 that there are.
- **Stragglers' probes** are the largest part that grows with the room. One viewer's own episode has a time that nobody else asks about, so each lane judges its stories anew, in about 170 µs. Such a ticket asks three or four, as its episode is split where it meets a shared fault. They were a fifth of all probes, and nearly half of the lanes' work.
- **The fixed cost** is still over 3 ms. About a quarter of it is decoding the complainant's reports from pages of 16 sessions.

## Weighed, and not built

| | why not |
| --- | --- |
| asking a batch's equal questions once | None are equal. Five probes make 55% of a storm's, but each ticket leaves out its own session and follows its own relay, and a batch has three or four probes while the nodes keep up. The lanes keep the shared part instead |
| keeping merged answers for times that have not changed | Stragglers' late reports change each lane's last 90 s about three times a second |
| a limit on the batches under way | Three tickets on a cold minute would then hold up the whole room. The gap between batches grows with those under way instead |
| fewer probes for a split episode | It changes digests |
| regaining a turn from any ticket that is not slow | Tried. At ten times their capacity, the simulated nodes answered 74 tickets a second in place of 96 |
| not compressing a verdict of 50 KB | It would save 0.2 ms |
