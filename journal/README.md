# The journal

The journal says why Freezeframe is built as it is. An entry gives a problem, the options with their figures, the choice and the wrong guesses.
It describes the code of its day, and [the manual](../README.md) describes today's. An entry that was superseded names its successor under its title. Where an entry cites *the contract*, it means the requirements that are now [the promises](../docs/promises.md).

This page lists the design decisions by the problem that they solve. The notes on bugs have [their own index](bugs/README.md), by cause. *Partly open* marks an entry that still has [a known issue](../docs/known-issues.md). A new entry needs a line in one of the two indexes, which `go test ./test/docs` checks.

## Ten entries for a newcomer

1. [rules](rules.md) shows how comparing people finds the side of a fault.
2. [suspects](suspects.md) shows why a blame is withheld while it has a rival.
3. [watermarks](watermarks.md) says when a verdict can be final.
4. [right-before-quick](right-before-quick.md) settles the conflicts between promises.
5. [forgetful-disks](forgetful-disks.md) explains why Raft alone does not keep a report safe.
6. [sealing](sealing.md) follows reports from the log into history.
7. [tickets-in-rounds](tickets-in-rounds.md) shows how a ticket is answered from many nodes.
8. [real-storm](real-storm.md) describes the load that the product is built for.
9. [where-the-time-goes](where-the-time-goes.md) sets its cost beside the hardware's limit.
10. [fault-harness](fault-harness.md) shows how the promises are checked from outside.

## Commits

| code | commit |
| --- | --- |
| [the baseline](baseline.md): the whole system and its benchmark, before the work on speed | `6d99d84` |
| release 1.0.0 | `3c7ca7c` |
| release 2.0.0 | `8c148cd` |
| release 3.0.0 | `0b09cac` |
| release 3.1.0 | `9c8fdc42` |
| release 4.0.0 | `696cfdd0` |

The commits after those make release 5.0.0.

A commit that is marked † is not in the repository. All of those are steps of the work just after 2.0.0, which the history holds as the one commit `28747115`.
Their figures cannot be measured again on the very same code.

## Blame

- [rules](rules.md): How the first rules were chosen, and what each is worth. *Partly superseded by [positive-evidence](positive-evidence.md) and [suspects](suspects.md).*
- [positive-evidence](positive-evidence.md): A side is blamed only on evidence against it, as rooms on a real SFU required.
- [premises](premises.md): One guard checked what each blame took for granted. *Superseded by [suspects](suspects.md).*
- [suspects](suspects.md): A blame is withheld while another suspect has left its marks.
- [other-rooms](other-rooms.md): A small room's ticket uses the evidence of other rooms on its relay. *Partly superseded by [owners-of-votes](owners-of-votes.md).*
- [echo](echo.md): A control reads the timing of the trouble on other relays. *Superseded by [weighing-causes](weighing-causes.md).*
- [controls](controls.md): A control tells a provider's fault from a relay's. *Partly superseded by [weighing-causes](weighing-causes.md), [timing](timing.md), [cohorts](cohorts.md) and [owners-of-votes](owners-of-votes.md).*
- [cohorts](cohorts.md): Tags show which provider, release or country shared a fault. *Partly superseded by [timing](timing.md).*
- [timing](timing.md): When a fault began, and how far it reached, decide what counts cannot.
- [two-faults-in-phases](two-faults-in-phases.md): An episode with two faults is cut into phases.
- [late-reports](late-reports.md): What a provisional verdict may say before all reports have come.
- [gatherers](gatherers.md): How to blame while trouble is reported sooner than health.
- [report-fields](report-fields.md): Why reports gained fields for the connection, short pauses and lost devices.
- [absent-tracks](absent-tracks.md): What an absent track and a zero may be taken to mean. *Partly superseded by [like-a-choice](bugs/like-a-choice.md).*
- [wrong-answers](wrong-answers.md): Five ways to a wrong verdict, and which of them the reports can reveal.
- [twin-worlds](twin-worlds.md): Some rare faults leave the same reports as common ones, so no rule can tell them apart.
- [twin-witness-claims-health](twin-witness-claims-health.md): Why a witness who falsely claims health cannot be found out.
- [rules-6](rules-6.md): Rules 6 against rules 5, on the same rooms.
- [rules-7](rules-7.md): Rules 7 against rules 6 and 5, on the same rooms.
- [lost-once-or-twice](lost-once-or-twice.md): An uplink loses a packet once and a relay twice, which tells them apart.
- [weighing-causes](weighing-causes.md): The control weighs a relay's fault against a provider's by their likelihoods.
- [chronic-relay](chronic-relay.md): A relay that fails its people one at a time is surveyed over 90 s. *Partly open.*
- [room-sizes](room-sizes.md): The sizes of a relay's rooms in its control.
- [way-in-and-background](way-in-and-background.md): Faults on the way into a relay, and in background tabs.

## Time and finality

- [corrected-time](corrected-time.md): How reports are moved from their clients' clocks onto one.
- [watermarks](watermarks.md): When a window closes, so that a verdict can be final. *Partly superseded by [gateway-clocks](gateway-clocks.md).*
- [serving-time](serving-time.md): One clock for the cluster stopped the lateness allowance in an outage. *Superseded by [gateway-clocks](gateway-clocks.md).*
- [gateway-clocks](gateway-clocks.md): Each gateway has a clock of its own for the lateness allowance. *Partly superseded by [margin](margin.md).*
- [margin](margin.md): Silent sessions get a margin, and a gateway that stays overloaded lapses.
- [status-in-rounds](status-in-rounds.md): When a verdict that took several rounds of questions is final.
- [debts](debts.md): A ticket counts the reports that are owed without visiting every session.
- [wide-model](wide-model.md): The seeded model of the serving clocks runs on several shards.
- [right-before-quick](right-before-quick.md): Where two promises conflict, the right answer wins over the quick one.

## Taking reports in

- [stream-protocol](stream-protocol.md): Why the report stream acknowledges and batches as it does.
- [welcome-saved](welcome-saved.md): A client that reconnects is told what is already saved.
- [json-posts](json-posts.md): What reports as JSON over HTTP cost, and how that fell.
- [edge-event-loop](edge-event-loop.md): An edge runs an event loop, and no goroutine for each connection. *Partly superseded by [edge-records](edge-records.md).*
- [edge-records](edge-records.md): An edge handles TLS records itself, to halve its memory.
- [hubs](hubs.md): Hubs keep the calls from growing with edges times nodes.
- [pace](pace.md): The server sets how many reports a client sends in one message. *Superseded by [waking](waking.md).*
- [waking](waking.md): Healthy clients gather their reports by default, and are woken when needed. *Partly superseded by [whom-to-wake](whom-to-wake.md) and [gatherers](gatherers.md).*
- [whom-to-wake](whom-to-wake.md): Which sessions a ticket or a fault wakes.
- [reports-in-a-fault](reports-in-a-fault.md): A keynote's open incident is followed on its panel.
- [ingest-cost](ingest-cost.md): What a report costs between the edge and its copies.
- [apply](apply.md): What applying a report costs each copy. *Partly superseded by [packed-runs](packed-runs.md).*
- [packed-runs](packed-runs.md): A session is touched once for a whole run of its reports.
- [cost-of-a-report](cost-of-a-report.md): What saving costs the nodes at the peak, and the attempt to halve it.
- [what-a-room-costs](what-a-room-costs.md): The fixed cost of a room, measured on calls of two or three.
- [limit-of-apply](limit-of-apply.md): Applying a report takes four to five times its limit, and why no small change closes that.
- [beside-the-reports](beside-the-reports.md): Seals, controls, totals and memory at the peak: longer stretches, coding that is spread, and why there is no profile for the compiler. *Partly open.*

## Rooms and sessions

- [lane-size](lane-size.md): How many sessions a lane of a large room holds.
- [registering-together](registering-together.md): Registrations share log entries, so that a million can join in a minute.
- [resting-lanes](resting-lanes.md): A room's id can be used without end.
- [session-reused](session-reused.md): What happens when a session's id is used for a second stay.
- [departed-sessions](departed-sessions.md): Memory no longer grows with everybody who has left.
- [people-index](people-index.md): An index finds a person without the id of their room.
- [names-in-a-million](names-in-a-million.md): A name is found in a room of a million.

## Answering tickets

- [tickets-in-rounds](tickets-in-rounds.md): A ticket is a few rounds of small questions to the lanes.
- [windows](windows.md): What a lane sums up ahead of any ticket.
- [windows-on-demand](windows-on-demand.md): Which lanes keep their windows current. *Partly superseded by [packed-runs](packed-runs.md).*
- [polls](polls.md): Tickets that ask the same question share one count. *Partly superseded by [rasters](rasters.md).*
- [rasters](rasters.md): Rasters make a probe cheap when no other ticket shares it. *Partly superseded by [totals-by-story](totals-by-story.md).*
- [totals-by-story](totals-by-story.md): A lane adds up groups of like sessions, and not each member. *Partly superseded by [kept-counts](kept-counts.md).*
- [kept-counts](kept-counts.md): A raster outlives seals and keeps its counts, since a storm asks few distinct probes. *Partly superseded by [counts-from-a-bitmap](counts-from-a-bitmap.md).*
- [fewer-rasters](fewer-rasters.md): One raster serves all of a page's probes, and is filled outside the lane's lock. *Partly superseded by [counts-from-a-bitmap](counts-from-a-bitmap.md).*
- [reads-without-a-leader](reads-without-a-leader.md): A ticket reads from any two copies, without the leader.
- [owners-of-votes](owners-of-votes.md): A ticket asks the owner of a relay's votes, and not every shard.
- [kept-totals](kept-totals.md): What the totals of all relays and the searches for cohorts cost at the peak: pools, digests, and work that fed an overload. *Partly open.*
- [ticket-cpu](ticket-cpu.md): Where a ticket's CPU goes.
- [judging-cpu](judging-cpu.md): The rules and the decoding of a ticket, made cheaper by small steps. No large one keeps the findings.
- [storm-cpu-and-memory](storm-cpu-and-memory.md): What a storm's ticket still costs, why its memory rose, and the wait while a node fails.
- [ticket-path](ticket-path.md): A first round finds the lanes that the later ones need, and what a ticket costs on its way there.
- [waits-on-a-million](waits-on-a-million.md): A ticket on a million waited in queues and behind timelines, and what ended each wait. *Partly open.*
- [ticket-tail](ticket-tail.md): What made the slowest tickets slow at the peak.
- [ticket-shapes](ticket-shapes.md): What tickets cost in galleries, under reused ids and on old keynotes.
- [storm-on-a-million](storm-on-a-million.md): What a storm of tickets costs in a room of a million.
- [panel](panel.md): A large room's verdicts compare one viewer in 32, and why not one exact merged view. *Partly open.*
- [asking-again](asking-again.md): A storm's polls seldom have unchanged inputs. *Superseded by [quick-equals-exact](quick-equals-exact.md).*
- [holding-tickets](holding-tickets.md): A ticket is held until its verdict changes, or briefly for its person's gathered reports.
- [reading-recordings](reading-recordings.md): How `diagnose` reads a large recording quickly.
- [quick-equals-exact](quick-equals-exact.md): Quick answers that equal the exact ones.
- [counts-from-a-bitmap](counts-from-a-bitmap.md): A count judges 64 sessions at once, and a raster reads a session again only when its reports move.
- [judging-in-a-storm](judging-in-a-storm.md): A fifth off the CPU of judging, a survey that crowds did not need, and why there is no factor. *Partly open.*
- [probes-on-a-lattice](probes-on-a-lattice.md): Shared probes on a lattice blamed innocent relays, and counts are now too cheap for them to pay.
- [where-tickets-are-heard](where-tickets-are-heard.md): Two designs with no network in a ticket lost, and the slowest seconds came from cold copies.

## Reading a ticket's text

- [reading-tickets](reading-tickets.md): The room's people settle what free text means. *Partly superseded by [weighing-readings](weighing-readings.md).*
- [weighing-readings](weighing-readings.md): Each reading of a text is weighed against the person's episodes.
- [observations](observations.md): A verdict tells what happened beside episodes, and answers the complaint first.
- [desk](desk.md): A help desk gets one private note for each ticket.
- [unused-words](unused-words.md): Words that a reading leaves unused can have a ticket asked back. *Partly open.*
- [whose-ticket](whose-ticket.md): Ask unless the writer's own words name one person, and list the episodes at other times.
- [plain-forms](plain-forms.md): Know the plain forms, and doubt the rest.

## Incidents, timelines and the console

- [incidents](incidents.md): Shared faults are found, stored and posted without a ticket.
- [timeline](timeline.md): How a keynote's timeline is made, and what "hit" means in it.
- [views-of-a-million](views-of-a-million.md): What timelines cost in a room of a million.
- [after-an-event](after-an-event.md): An event's summary was first made from windows alone. *Partly superseded by [one-reader](one-reader.md).*
- [console](console.md): How the console shows a keynote, and the ways into it.
- [one-reader](one-reader.md): Pages are sums of people's own verdicts. *Partly open.*
- [chronic-incidents](chronic-incidents.md): A chronic fault is one incident.
- [exact-lists](exact-lists.md): A list of people is exact.
- [the-monitors-node](the-monitors-node.md): Why one node was a core busier at the peak: small rooms' overdue cases, and not the keynote. *Partly open.*

## Clients

- [browser-client](browser-client.md): What the browser client keeps while no server answers, and how it sends it.
- [kotlin-client](kotlin-client.md): A client for Android, and a kit that tests any port of it.
- [livekit-and-mediasoup](livekit-and-mediasoup.md): One call connects an app on LiveKit or mediasoup. *Partly superseded by [like-a-choice](bugs/like-a-choice.md).*

## Overload

- [overload](overload.md): An overload of reports must not feed itself.
- [read-overload](read-overload.md): Neither must an overload of tickets.
- [admission](admission.md): Which tickets are let in, so that a storm does not stop a small room's.
- [tickets-at-the-peak](tickets-at-the-peak.md): Tickets were refused beside idle cores, as the budget took every place for a busy core.
- [one-budget](one-budget.md): Tickets give way to reports, a full queue holds a stream back, and one budget shares the cores.
- [tickets-on-a-starved-node](tickets-on-a-starved-node.md): How tickets fare on a node with a third of a core.
- [no-wait-in-apply](no-wait-in-apply.md): A slow seal does not hold up the log.
- [slow-entries](slow-entries.md): How large an entry a gateway gives a slow shard. *Partly superseded by [entries-in-flight](entries-in-flight.md).*
- [entries-in-flight](entries-in-flight.md): A gateway has several entries in flight to each shard.
- [bounds-on-real-nodes](bounds-on-real-nodes.md): The bounds on one request, tried on nodes with little memory.
- [what-a-report-costs](what-a-report-costs.md): What a report costs.

## Replication and membership

- [replication-cost](replication-cost.md): What replication costs, and where the log is kept. *Partly superseded by [log-beat](log-beat.md).*
- [log-beat](log-beat.md): Nodes and gateways write a busy log on one beat. *Partly superseded by [hubs](hubs.md).*
- [elections](elections.md): A leader is elected in under half a second.
- [slow-machines](slow-machines.md): A node that gets far less CPU than the others hands them its work. *Partly open.*
- [forgetful-disks](forgetful-disks.md): How a copy starts on a disk that may have forgotten its writes.
- [anchors](anchors.md): How a copy restarts while a peer is dead.
- [power-cut-with-a-node-away](power-cut-with-a-node-away.md): Why a power cut needs a vouch if one node stays away.
- [catching-up](catching-up.md): A copy that is far behind fetches only the difference.
- [init](init.md): Only `init` founds a cluster.
- [growth](growth.md): A cluster gains shards as it grows.
- [growth-under-overload](growth-under-overload.md): A move goes on once the new copy keeps up with its leader.
- [zones-after-a-death](zones-after-a-death.md): Why a dead node's copies can all go to one node of its zone.
- [regions](regions.md): What changes when the zones are 250 ms apart.
- [cluster-settings](cluster-settings.md): Settings belong to the cluster, and not to a node's flags.
- [rpc-libraries](rpc-libraries.md): Our calls between processes, measured against gRPC, DRPC and Connect.
- [detours](detours.md): A call gets around a broken link through another node.
- [trial-or-replacement](trial-or-replacement.md): A restore records whether it is a trial.
- [one-shard-goes-back](one-shard-goes-back.md): One shard goes back in time.

## Storage and erasure

- [history-store](history-store.md): History lies in segment files, with Pebble for the index.
- [column-coding](column-coding.md): How reports are coded in fewer bytes than Parquet takes.
- [sealing](sealing.md): One copy seals, and the others take its blocks. *Partly superseded by [no-wait-in-apply](no-wait-in-apply.md).*
- [cost-of-a-seal](cost-of-a-seal.md): What a seal costs in CPU and in bytes, and the attempt to halve it.
- [archive](archive.md): Old history moves to packs in an object store.
- [s3-identity](s3-identity.md): How a node gets its credentials for the object store, and retries.
- [erasure](erasure.md): How erased and expired data is kept from coming back. *Partly superseded by [numbered-erasures](numbered-erasures.md).*
- [numbered-erasures](numbered-erasures.md): Erasures are numbered, and a restore repeats them before it serves.
- [session-tombstones](session-tombstones.md): An erasure remembers the sessions that it covered, and not only its time.
- [erased-data-returns](erased-data-returns.md): Four ways in which erased data returned were closed one by one, and why no ledger was built. *Partly open.*
- [erasures-in-steps](erasures-in-steps.md): Erasures in steps.
- [sifting-by-the-slot](sifting-by-the-slot.md): A repeated erasure leaves the earlier meeting's slots vacant, where a later one has joined its lanes.

## Deployment and upgrades

- [cluster-version](cluster-version.md): A cluster version let two releases apply one log. *Partly superseded by [one-stop-upgrade](one-stop-upgrade.md).*
- [one-stop-upgrade](one-stop-upgrade.md): An upgrade to 4.0.0 takes one stop, and converts each log's tail.
- [one-release-an-answer](one-release-an-answer.md): In the upgrade from 4.0.0, no answer mixes the two releases. *Partly superseded by [roll-from-the-release-before](roll-from-the-release-before.md).*
- [kubernetes](kubernetes.md): The Helm chart founds a cluster only once.
- [edge-keys](edge-keys.md): An edge holds keys that can do less than a node's.
- [keep-alive](keep-alive.md): Idle connections outlast those of a load balancer.
- [roll-from-the-release-before](roll-from-the-release-before.md): A cluster rolls only from the release before.

## Simulation and testing

- [simulator](simulator.md): One simulator serves both load and accuracy.
- [truth](truth.md): What counts as a right answer.
- [second-simulator](second-simulator.md): A second simulator looks for causes that the first never makes.
- [shared-relays-in-the-simulator](shared-relays-in-the-simulator.md): Simulated rooms share relays, which have a real relay's quirks.
- [harder-kinds](harder-kinds.md): The simulator gained the families of faults that recordings showed it to lack.
- [fault-harness](fault-harness.md): A harness checks the promises from outside, under faults.
- [wide-simulation](wide-simulation.md): The consensus is simulated with snapshots, damage and full disks.
- [record-4.0.0](record-4.0.0.md): What the checks of 4.0.0 from outside found. *Partly open.*
- [record-5.0.0](record-5.0.0.md): What the fault runs of 5.0.0 showed of each promise, and what they left unchecked. *Partly open.*
- [changed-tests-4.0.0](changed-tests-4.0.0.md): Which tests 4.0.0 changed, and whether their successors are as strict.
- [splitting-the-shard](splitting-the-shard.md): Incidents, the people index, notes and erasure left the shard's package. It also counts the source, and says why the tests were slow.
- [size-of-5.0.0](size-of-5.0.0.md): Where the source grew by 15%, how little of it was dead, and how the router was split. *Partly open.*
- [quick-ci](quick-ci.md): CI runs its steps side by side, and deals serial tests over processes.

## Measurements

- [benchmark](benchmark.md): How the load generator was made cheap and believable.
- [checking-a-million](checking-a-million.md): How the benchmark checks the answers in a room of a million.
- [baseline](baseline.md): The figures before any work on speed, and what that work bought.
- [peers](peers.md): Comparisons with Flink, DuckDB and Parquet.
- [runs-of-1.0.0](runs-of-1.0.0.md): The measured runs of 1.0.0. *Partly superseded by [performance](../docs/performance.md).*
- [large-runs](large-runs.md): The runs of 2.0.0 on many machines.
- [many-machines](many-machines.md): The runs of 4.0.0 on many machines.
- [many-machines-5](many-machines-5.md): The runs of 5.0.0 on many machines. *Partly open.*
- [cost-of-right-answers](cost-of-right-answers.md): What the controls and the gateways' clocks cost in CPU. *Partly superseded by [owners-of-votes](owners-of-votes.md) and [a-third-of-the-cpu](a-third-of-the-cpu.md).*
- [a-third-of-the-cpu](a-third-of-the-cpu.md): How near 4.0.0 came to a third of 3.1.0's CPU.
- [runs-of-3](runs-of-3.md): Overload, tickets by shape, JSON and churn, as measured up to 3.1.0.
- [targets-4.0.0](targets-4.0.0.md): Each target of 4.0.0 for cost and scale, with its figure and what stops it.
- [cost-of-the-bug-fixes](cost-of-the-bug-fixes.md): What the fixes of bugs after `427a993f` cost.
- [digests-in-a-large-room](digests-in-a-large-room.md): The cluster's digests were compared with those of `diagnose` in a room of over 100,000.
- [real-storm](real-storm.md): The benchmark's real storm, with viewers who all differ and callers who poll.
- [where-the-time-goes](where-the-time-goes.md): The main job's time beside the hardware's limit, and what stands in the way. *Partly open.*
- [many-machines-6](many-machines-6.md): The harder storm among 1.5 million, before and after the work on speed, and why 5.0.0 was no regression there.
- [runs-of-6](runs-of-6.md): The runs of 6.0.0 on one machine.
- [speed-of-6](speed-of-6.md): What the work on the storm gained, and what stands in the way.
