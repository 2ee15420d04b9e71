# The overload trial saved too little

**How it showed.** On an idle machine, `triple` saved 69% of its best earlier rate and `quarter` 64%, against a limit of 90%. Nothing was lost.

**Cause.** Reports get the CPU that all else leaves. In `quarter` that was about a quarter of the core, so a little more other work, or a slower core, halved the rate.
Much of the other work grows with the sessions, of which an overload has four times as many, and not with the reports that are saved.

| of the core in `quarter` | before | after | fix |
| --- | --- | --- | --- |
| scrapes of 12,000 series of relays | 9% | 2% | They are written as text, not gathered and sorted each time |
| storing each session's state at a seal, and compacting it | 10% | 5% | Up to four slow seals in five are skipped, while the stretch is no larger than a good period's |
| reading the latest erasure from the store at each registration | 1 to 2% | 0 | It is remembered |

In `triple` the joins are not over when the measuring begins. Their postings now pass through fewer maps, and a client that comes back does not have its layout parsed again.
Only the third row is new in 3.0.0: `2874711` has much the same profile, and saved 66% in `quarter`. Spare threads were not tried again; the scheduler and its monitor thread take 5%.

**Tests.** `go run ./test/faults overload`, unchanged. These count work: `TestAScrapeAllocatesNothingForEachRelay`, those of `shard/skips_test.go`,
`TestTheLatestErasureIsReadFromTheStoreOnceForEachChange` and `TestAClientThatComesBackHasItsLayoutParsedOnce`.

**Every run**, as the share that was saved. Idle runs had both cases side by side, on a virtual machine whose host has other tenants.

| code | machine | `triple` | `quarter` | other failures |
| --- | --- | --- | --- | --- |
| `2874711` | busy | 167 | **66** | `quarter` recovered to 53% |
| `61a0e87` | busy | 132 | **80** | `quarter`'s tickets took 1,016 ms |
| `61a0e87`, stopped at the overload's end | idle | 220, 143, **81** | 151, **74**, **50** | not checked |
| the same with 200 relays' series and seals skipped freely | idle | 94, 201, 142 | **72**, 101, 148 | not checked |
| most of the fix | busy | 142 | **58** | `quarter` recovered to 42%. Its core was shared while the capacity was measured |
| the fix, but a seal that was put off waited for its period's end | idle | 147, 163, 140 | 115, 103, 100 | `quarter` recovered to 85 and 84% |
| that, with the monitor's rounds at 4 s in an overload | idle | 155, 161, 187 | 98, 102, 109 | |
| **the fix** | idle | 143, 159, 167 | 101, 134, 107 | |
| **the whole trial**, at `b258bea` | 12 cores of a busy one | 142 | 136 | none |
| the fix, with those slower rounds, which were not kept | idle | 134, 163, 178 | **87**, 100, 121 | `quarter` had one election, and recovered to 89% |

The other eight cases ran on the fix on a busy machine. Six passed. In `reports` and `both` the nodes used 1.3 and 1.9 of their three cores, and 12 of a small room's 240 tickets got 429.

**What is left.** `quarter` has little margin, as the row with the slower rounds shows, and its election there is not explained.
A storm of joins that fills the cores leaves reports a few hundredths of their rate until it ends, since registrations go first.

**Cost.** A node that crashes in an overload replays up to five periods of its slowed log, not three. `/metrics` is served only as text.

## After 3.0.0: every room waited

**How it showed.** The trial, which 3.0.0 passes with little margin, failed on the way to 3.1.0. The profiles of `quarter` had much the same shape at both. What differed was a figure that the trial does not judge:
a healthy room's median time to final was 0.3 s at 3.0.0, and 7 and 13 s after it.

**Cause.** [Registrations that are held up](refused-registration.md) stop their rooms' watermarks, and beyond 96 rooms those of all. An overload holds up more than that.
So finals stopped in every room, and the benchmark, like anyone who waits for one, asked again every 50 ms. Tickets go before reports.

| | fix |
| --- | --- |
| every room waited | Up to 1,536 rooms are named, in commands of 96, which an overloaded leader lets pass. The median time to final is 0.3 s again |
| each repeat of a ticket decoded the viewer's sealed reports: 6% of the core, now 2% | They are kept from the second read |
| the relays' watermarks and the monitor's pulse walked maps: 3%, now about 1% | They walk lists |
| scrapes: 2.2%, now 1.5% | They are compressed at the fastest level |

The shares are from `perf`, in single runs on a machine whose load varied. Go's own profile put a quarter of the core on `asyncPreempt`. Only the first row is new since 3.0.0.

**Tests.** `TestWhichRegistrationsAreAwaited`, `TestManyRoomsWaitForTheirRegistrationsInSmallCommands`, `TestAViewersReportsAreKeptOnceTheyAreAskedForAgain` and `TestTheBooksListsAgreeWithItsMaps`.
The last checks the lists, and not their speed. No test covers the level of compression.

**Every run.** The first two rows are alternating runs on a quiet machine of 32 cores. From the fifth row on, a run had 9 cores of a busy virtual machine, and its nodes were profiled.
Stolen time is what the host took from the nodes' core during the overload.

| code | machine | `triple` | `quarter`; its recovery | |
| --- | --- | --- | --- | --- |
| `0b09cac` (3.0.0) | quiet | passed, at 67,000 to 74,000 a second | 107, 98, 92; 100, 94, **85** | `quarter` saved 96,000, 118,000 and 108,000 a second. `triple`'s tickets had a p99 of 500 to 650 ms |
| `4459ffc` | quiet | passed, at 66,000 to 67,000 | **78, 85, 85; 89**, 101, 93 | 93,000, 100,000 and 112,000. 640 to 720 ms |
| the whole trial, at `3090a81` | beside other work | tickets' p99 was **1,139 ms** | **83; 87** | `cut` had **2 elections** |
| the whole trial, at `4459ffc` | noisier | **85**, and **1,065 ms** | **68**; 132 | `quarter`'s tickets took **1,004 ms**, and a small room's in `streams` **2.5 s** |
| `caebe92` | 5 to 28% stolen | | **23**; 132 | **6 elections**, and tickets took **1,786 ms** |
| `0b09cac` | 1 to 16% stolen | | **51**; 131 | tickets took **1,237 ms** |
| the lists and the scrapes alone | 2 to 13% stolen | | | stopped after the overload, for its profile |
| and 1,536 rooms | 2 to 10% stolen | | **41**; 132 | tickets took **1,024 ms** |
| the fix | none stolen, but tests ran on four of the load generator's cores | | **68; 88** | 63,000 a second |
| the fix | none stolen | 173 | 102; 105 | 62,000 and 80,000 a second. Tickets' p99 was 549 and 688 ms |
| `0b09cac` | none stolen | | 116; 108 | 96,000 a second, and 569 ms |
| the fix, at `4d7d441` | none stolen | | **73**; 113 | 63,000 a second, and 782 ms |
| `0b09cac`, in turn with the next row | quiet, not profiled | 159, 179, 128 | 132, 109, **89**; 101, **85, 80** | in the third `triple`, **memory grew** from 3,831 to 4,862 MiB |
| `4cd38ae` | the same | 187, 135, 120 | 116, 116, **77**; 91, 93, 91 | in the second `triple`, **memory grew** from 4,042 to 5,305 MiB |
| `94003d4`, the other eight cases | nearly idle, not profiled | | | all passed; `both` accepted 72% of capacity |

**What is left.** `quarter` still has no margin: of two undisturbed runs of the fix one failed, and both saved less than the run of 3.0.0 between them. Both versions fail it where the host steals time. The whole trial was run on the fix only in the parts above. Why `triple`'s memory sometimes grows was not looked into.
Two profiles differ in nothing large. The fix had a fifth more requests for verdicts, spent 1.3% on looking up whether a lane's room waits (`timeAt`), and as much more on compactions and on page faults.
In an overload a few healthy rooms still wait 16 s or more for a final, which is not explained. All relays still wait while any registration does.

**Cost.** While registrations are held up, each tick puts up to 17 commands of under 2 KiB in a shard's log, in place of one. That took about 1% of the core in `quarter`.
