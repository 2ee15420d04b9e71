# Seals grew for many periods in a flood

**Found by** [the overload trial](overload-trial-4.0.0.md), in `streams`, and by a run that pauses one of three starved nodes.

**How it showed.** In the trial, a node's memory went from 434 to 602 and 761 MiB in 24 s. In the other run, three nodes with half a core each took 200,000 participants, and saved next to nothing for 40 s.

**Cause.** When reports come faster than they are sealed, each seal is larger than the last, until the copy's share of memory is full. The leader then admits nothing until the seal has ended, which takes a starved node a minute. The share was also sized for a period of 30 s, whatever the period was.

**Fix.** The share follows `--seal-every`, down to 128 MiB. While a leader codes a seal, it admits at most a quarter of its share: a quarter of that at once, and the rest in step with the reports that it has coded. So reports come in at the pace at which they are sealed.

| the starved nodes, one run each | acknowledged a second, in the worst 10 s | on average | largest node |
| --- | --- | --- | --- |
| `f3bbd4f0`, with the smaller share alone | 0, twice in a row | 136,000 | 4,187 MiB |
| with all of that quarter let in at once | 0 | 159,000 | 4,280 MiB |
| in step with the seal | 75,000 | 144,000 | 3,664 MiB |

The machine was busy, and the second row is of another hour, so the averages cannot be ranked.

**What failed.** The second row kept the trial's memory flat, and was suspected of causing the stall. It only failed to cure it.

**Tests.** `TestUnsealedReportsAreBoundedByThePeriodHoweverLargeTheMachine`, `TestALeaderHoldsReportsBackOnlyWhileItCodesASeal` and `TestEachSessionThatALeaderHasCodedLetsMoreReportsIn`.

**Cost.** With a short period, a stalled disk stops reports sooner. A burst that comes while a slow seal is being coded is refused sooner, and waits in its clients.

**What is left.** A new leader that is still fetching its predecessor's blocks is not paced, and is bounded by its share alone.
