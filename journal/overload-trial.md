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
