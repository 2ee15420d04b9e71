# Summing up an event from windows

This is the design of releases up to 4.0.0. [One reader of loss](one-reader.md) has replaced how it counts lost time.

## The problem

After a bad event a support lead asks how many watched, how much they lost, to what, and who. The answer must come for a room of a million, whose hour is 3.6 billion reports.

| option | for | against |
| --- | --- | --- |
| Run the rules' search on each person's reports, as a small room's timeline does | It agrees exactly with tickets | It reads every report, and the timeline already gives that up at 4,096 sessions |
| Add up the grids' lost time | It is stored already, and tiny | It is by track, so one outage of four tracks counts four times. It knows no people and no tags |
| Keep totals for each session and tag as reports are saved | A summary would be a look-up | It costs every report something, on three copies. A mute cannot be told from an outage until the sender's report is in. Stored rooms would have none |
| **Go through each session's intervals in the windows** | No new stored state, and no work when saving. It serves the list of the affected too | An interval says which reports were hurt, and not by how much |

So lost time means time in which picture or speech was missing or broke up. Ten seconds of stutter are ten seconds.

## What the simulator's truth showed

The first build was held against the simulated decoders on three seeds of each kind.

| kind | first build | truth | then | by |
| --- | --- | --- | --- | --- |
| `uplink-loss` | 4,720 s | 4,715 s | | Half a report off each end of a run was right at once |
| `unforwarded-silence` | 9,543 s | 137 s | 137 s | A relay that drops silence makes each pause look lost. A sender's pauses are taken out if the audience as a whole books them |
| `sfu-stop` | 2,145 s | 287 s | 263 s | the same |
| `tracks-removed` | 5,534 s | 9,832 s | 8,929 s | Time without a sender's tracks counts during that sender's fault, if it goes on from a loss |

I had expected badly placed reports to be the worst case, as their marks are up to 7 s too wide. Within a shared fault they are cut to its time, and outside one they lose all of that width. `no-exchanges` came to 1,769 s of 1,748.

Two kinds stay far off. In `everybody-reconnects` and `relay-drained` the apps list no track for some seconds, and the windows cannot tell that from an app that wants none. Under a third of their true loss is counted.

## People

One person's sessions can be in several lanes, so counts of people do not add up. Each lane sends 8 bytes of hash for each session, and the asker counts the distinct ones. A sketch would be smaller, but a lead who sees 59,412 of 60,000 asks where the others went. Tags count sessions, as a person's phone and laptop have different ones.

## Cost

On 31 minutes of 8,000 viewers, six summaries took 3.7 s of CPU to settle the sessions, and 0.9 s to go through the intervals. All of it ran while the lane was being read, and so could not change.
Settling now runs afterwards. Joining marks in place, and not building the complement of each pause, cut it to 1.7 s.

## A wrong guess

A tag's values were first listed by lost time. A screenshot showed the one provider with a fault in the last row, because a host's outage had cost each larger provider more. They are now listed by what they lost beyond the room's share.

## The outcome

The simulator knows what each viewer's decoder lost. These are five rooms or fleets of each kind in twelve groups, on seeds that the counting was not built on:

```sh
go test ./internal/tools/grade -run SummariesAnd -v -aftermath-seed 500 -aftermath-seeds 5 \
  -aftermath-kinds basic,clocks,paths,devices,harmless,gaps,sfu,masked,shared,shared-cohorts,platforms,miscounts
```

| | |
| --- | --- |
| time watched | 0.1% above the truth |
| time lost | 5.0% below it. Mild loss is counted up to two fifths too low, and a stutter with short gaps up to twice too high |
| people who lost a second or more to an incident, and are in its list | 17,091 of 17,287 |
| their seconds lost | 1.4 s off on average |
| people who are listed and lost nothing | 9 |

These times are from three local nodes with `GOMAXPROCS=2` each, on a busy machine with 32 EPYC cores. The rooms were played by `simulate --live`, and the last by `bench --backfill 30m`.

| room | summary | `affected.csv` of a sender's incident |
| --- | --- | --- |
| 9 people for 110 s | 8 ms | 8 ms |
| 60,000 for 110 s | 0.2 s | 0.3 s |
| 8,000 at a time for 31 minutes | 0.5 to 0.9 s | 0.07 s |

A summary's work grows with the audience times the span, and is spread over the nodes that hold the room. The last room took about 1 s of CPU in all. At that rate, an hour of a million people takes four minutes of CPU, so it needs a few dozen cores to be answered in time. That was not run.
