# The record of 5.0.0

Clients were recorded under load while real processes failed, and the record was held against each promise, by a check that had no part in writing the product.
The frozen code is cf6939e3. c722327a and e6cd5f18 have the same product code, and their runs are the record. It has all 79 kinds of fault that the harness draws from.

No acknowledged data was lost, nothing erased came back, and no two finals on one question differed.
**Six of the record's twelve finished runs of the harness failed a check.** Most failures are refusals on cores that were full. Two checks of answers failed too, and [their explanations](#what-failed) come from reading the code and are not proven.

## Method

The fault harness in `test/faults` ran on new seeds, on one machine that other work shared. Three long runs shared 10 or 12 cores at a time, so most runs say little about time. No run was repeated to make it pass, and all are listed.
Unlike in [4.0.0](record-4.0.0.md), no second driver repeated the older promises, so they rest on the harness's own checker. That caught the three mutants that were tried: `ack-before-fsync`, `no-dedup` and `lane-skipped` (e6cd5f18, seed 5120).

The harness holds no ticket, plants no observation, and checks only about eight counts of `everybody` in a run. A script that is not in the repository checked those, on three nodes and an edge that were killed, stopped, paused and emptied.
It opens a past room of ten people every 0.7 s, with five planted observations and a straggler who froze. Three tickets are held while the straggler delivers. With a panel from 1,000 people on, it adds keynotes whose host fails a known share of the viewers.

## The runs

| seed | commit | faults | count | acknowledged reports | finals | checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 5110 | c722327a | the roll from 4.0.0 with both releases' Go and browser clients, and four more, alone on 8 cores | 6 | 361,097 | 3,913 | `prompt` 16 of 3,491, all after the roll |
| 5111 | c722327a | changes of members, with `--panel` | 12 | 312,426 | 9,811 | `same-as-offline` 4, `final-stands` 2, `prompt` 9, `seamless` 20 |
| 5112 | c722327a | the archive's, and backups | 15 | 291,143 | 7,752 | `archive` 70 of 12,278 |
| 5113 | c722327a | disks, power and clocks | 28 | 239,174 | 8,446 | none |
| 5114 | e6cd5f18 | outages, cut edges, overlaps, slow disks and keys | 17 | 270,847 | 7,871 | `prompt` 25, `seamless` 18, `overload` 1 |
| 5115 | e6cd5f18 | single faults, with `--panel` | 27 | 295,717 | 6,488 | `prompt` 168 of 8,901, `seamless` 10 |
| 5116 | e6cd5f18 | vouches, double faults and strangers | 15 | 390,717 | 7,335 | `final-stands` 2 |
| 5118 | e6cd5f18 | the three overloads | 4 | 721,216 | 4,021 | none |
| 5119 | e6cd5f18 | kills, pauses, a cut and a wipe, on 12 cores that were mostly free | 6 | 147,156 | 1,400 | none |
| 5121 | e6cd5f18 | two rolling restarts, alone on 12 cores | 3 | 201,012 | 1,772 | none |
| 5122 | e6cd5f18 | the drill `slow` | 4 | 139,757 | 1,919 | none |
| 5123 | e6cd5f18 | the drill `links` | | | | it was stopped for lack of time, and not checked |
| 5106 | e6cd5f18 | the drill `reuse`, mended | 4 | 440 | | none |

The counts include the leap of all clocks that ends a run. These runs came before the last fixes:

| seed | commit | faults | count | acknowledged reports | finals | checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 5101 | 0ce9d4f8 | as 5115, sharing 5 cores with the next | 27 | 354,037 | 8,473 | `prompt` 355 of 7,751, `seamless` 1 |
| 5103 | 0ce9d4f8 | as 5116 | 15 | 247,335 | 8,221 | `prompt` 272 of 898 |
| 5105, 5107, 5108 | b569eb83 | the drills `churn`, `lopsided` and `slow` | | 75,199 | 2,531 | none |
| 5106 | b569eb83 | the drill `reuse` | 4 | 440 | | `expires` 8 |

The script ran four times, and only the last run was on the frozen code.

| seed | commit | faults | result |
| --- | --- | --- | --- |
| 5102 | 0ce9d4f8 | 2 | The check was wrong 69 times. It did not expect `meanwhile` for somebody who never reported, which the contract gives |
| 5104 | 0ce9d4f8 | 8 | The check was wrong twice. It took a killed edge to be back a moment too early, as `status` does not wait for edges |
| 5109 | 0ce9d4f8 | 3 | The check was wrong for one keynote of three. It expected a panel, but the rules may compare everybody, and the counts and digests were right |
| 5117 | e6cd5f18 | 7 | Everything held |

## What failed

**Refusals beside a fault.** The failures of `prompt`, `seamless`, `archive` and `overload` that were printed are a 429, a 503 or an answer that took over 2 s. One is an export that broke off while a name was erased from its room.
The cores of those runs were 95% busy or more whenever they were looked at during the faults, except in 5110, where nobody looked in time. There the median ticket went from 43 to 579 ms and refusals began in the nine seconds before the fault, so the load had outgrown the cores.
With cores to spare, in 5119, all 1,410 tickets beside a fault were answered, the slowest in 1,002 ms. The archive's faults had no such run, so P40's promise of prompt tickets is not shown.
The harness called the machine starved in none of the runs that failed. It measures only its own waits, which stay short while the nodes lack CPU.

**A provisional digest.** In 5111, four processes gave one question the same provisional digest, which was not that of `diagnose`. They were asked within 2 ms of the room's last acknowledgement, and 618 of its reports were under 5 s old.
The verdict was waiting for a relay's votes, and P23 lets it read those 5 s behind. The checker allows that only in fleets, though a room on its own relay can now read votes too. The room's own reports give the digest of `diagnose`, so the stale votes would have been its own, which P10 does not clearly allow.
The provisional verdict blamed the viewer, and later ones were `inconclusive`, as `diagnose` is. It was not reproduced.

**A count of late reports.** In 5111 and 5116, one revised verdict each had `late` at 30,029 and 12,274, where its own room had at most 3,495 and 50. Their digests were those of `diagnose`.
`late` adds the late votes of other rooms if they change the answer to a question that the rules ask, and the checker's bound leaves those out for a room on its own relay. That sum was not recounted. Both checks are unchanged, so a long run can fail on them again.

**The drill `reuse`** looked for a sender's incident that did not exist. Its host's loss came with no longer round trip, and `diagnose` of 4.0.0 calls that `uplink-or-relay` too. The host's round trip now rises in that drill, and the same seed passes. No check changed, and the change had a second reader.

## Each promise

`test/faults/COVERAGE.md` names the check of each.

| promises | result on the frozen code |
| --- | --- |
| P1 to P7, P74, P80, P81: saved means saved | held. The Kotlin client was not run |
| P8 to P15, P69, P86: the same verdict, from all that was acknowledged | held for finals. For P8, P10 and P12, see the provisional digest and the count of late reports |
| P16 to P20: watermarks and the allowance | held. A relay's watermark cannot be seen |
| P21 to P27, P43, P44, P82: other rooms, incidents and blame | held, on the few faults and the one form of free text that the harness has |
| P28, P96: a clear refusal, and whole exports | held, also in overloads |
| P29, P30: a verdict within 2 s | held with cores to spare, at a small load, and failed without |
| P31: a rolling restart fails no client | held in the roll from 4.0.0, on 7,035 calls, and with cores to spare, on 13,086. It failed on full cores |
| P32, P33: overloads and cut edges | nothing was lost, and service came back. Memory, capacity and open connections were not checked |
| P34 to P36, P46, P61, P89: recovery and changes of members | held |
| P37, P59: the upgrade | held, from 4.0.0 only |
| P38, P39, P42, P83, P87, P88: backups, erasure and retention | held |
| P40, P41, P84, P93: the archive | nothing was lost or partial. Some recent tickets were refused |
| P45, P63 to P65, P79, P94: keys, links, strangers and the browser client | held, in the parts that the harness checks. On full cores, some calls were refused while the cluster key was rotated |
| the panel | held, for 6,752 verdicts that rested on one in the harness, and 382 in the script |
| `everybody` | 200 final counts were as planted, and 16 were those of a replay |
| `wait` and `since` | 479 tickets were held for over half a second, 241 of them across a fault. None came back early without news, except six at a node that was stopping. A new digest came within 248 ms of the acknowledgement, and a new status within 1.7 s of a poll's |
| observations | 1,763 finals had those of `diagnose`, and those that were planted: `muted`, `removed`, `rejoined`, `delay`, `no-reports` and `meanwhile`, or none |
| waiting streams | streams waited for room over 4,000 times in 5118, and every acknowledgement was true. That each stayed open was not checked |
| slow machines | held: twice a slowed node was called slow and lost its leads within 30 s |

**Not checked under faults.** P47 and P90 were checked only before the last fixes, by `churn` and `lopsided`. The drills `large`, `large-brief`, `regions` and `up` were not run, which leaves out P48, P67, P70 and P92. Nor were the overload trial, the limits and the other mutants.
P49 to P58, P60, P62, P66, P68, P71 to P73, P75 to P78, P85, P91, P95 and P97 have only other tests, as do the other kinds of observation and the 200 ms wait for gathered reports. Nothing here ran at the peak, or with a panel at its real size. Relays' reports are not built.

## Where the documents promise less than the contract

- The observation `low-resolution`, and `delay` by a buffer, are not built, as reports lack the fields. `muted` and `not-sending` are not observed in a meeting of over 16 tracks.
- A held ticket is answered early by a node that is stopping or is of 4.0.0, and gets 429 beyond a limit. The contract names neither.
- [The promises](../docs/promises.md) have no entry for the panel, `everybody`, held tickets, observations, waiting streams or slow machines. Other pages describe them.
- That page leaves out some clauses of the promises as they were set: P27's secret for each URL and one id for repeats, P30's "no 503", and P63's token that was issued to this client. It denies none of them.
- After this record, that page got those clauses back, and P98 to P100 for the panel, observations and held tickets.
- The known issues list open breaches of P8, P13, P21, P26, P29, P31, P32, P39, P43, P44, P47, P49 and P54, as bugs.
