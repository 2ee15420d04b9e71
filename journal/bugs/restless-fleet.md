# A relay was doubted for the trouble that a restless fleet always has

**Found by** the fault harness's `other-rooms` check, in two runs. A relay failed all ten of its rooms, and the verdict was `other-relays-too`. Release 4.0.0 blames the relay in both.

**Cause.** [The control](../weighing-causes.md) takes what is usual from each relay's own calmer seconds. A relay with one room is calm in most seconds, so all its trouble counted as an echo. A brief fault's stagger of 3 s each way lets nearly any bout seem to keep step.
The 45 and 60 other relays thus showed an echo of 12 and 18%, and a provider had chances of 62 and 76%. Yet taken together they had 10 and 13% of their people in trouble during the fault, and 18% before it.
This was no rare draw. Of 24 fleets in those two runs, eight had a control in which a provider had over 60%, and four had one that ended in doubt.

**First fix.** `relayvote/unrest.go` compares the other relays as a whole with themselves, in the earlier seconds in which the accused one was calm. A relay that spared nobody was convicted if their trouble less than doubled, and rose by less than twice what it falls by anyway.
That takes ten other relays and eleven calm seconds. Each relay weighs the same. Trouble that stands, an earlier outage and a provider that began sooner elsewhere do not pass for unrest.

| option | why not, or why |
| --- | --- |
| another threshold for the chance, or a wider `onlyOwnFaultsEchoed` | The echo itself is mismeasured, so any threshold also convicts in calm fleets. Not built |
| take the rates of private trouble from the fleet | It is the fuller remedy, and also helps relays that spare some. It would move the chances that were fitted. Not built |
| a rise of once or 1.5 times the fall | They left 9 and 4 of 800 drawn relays in doubt, and twice left 1 |
| **compare the others with their own past** | Chosen. All four doubts of the two runs became convictions |

**Figures.** I replayed the 136,803 controls of 14 untagged seeds from 13,800,000, in `shared`, `shared-masked`, `shared-pairs`, `shared-cohorts`, `shared-providers` and `shared-few-controls`. None changed, nor did any count of the wide mix on two seeds. Those fleets have few relays, so that says little of the cost.
I therefore drew totals, 2,000 for each cell, after the limits were chosen. One relay loses all ten rooms, beside 25 or 55 lone rooms and three relays of ten. The cells are the share convicted, before and after.

| cause | 3% of the lone rooms are in trouble anyway | 22% are |
| --- | --- | --- |
| the relay | 100, 100% | 89.5, 99.6% |
| a provider that also takes a tenth of the hosts elsewhere, in step | 87, 87% | 86, 95% |
| the same, staggered | 73, 74% | 88, 98% |
| a fifth, in step | 52, 52% | 86, 89% |
| a fifth, staggered | 55, 55% | 89, 96% |
| 35%, staggered | 58, 58% | 94, 95% |

So in a restless fleet the fix does convict more relays for such a provider. The old doubt fell on the relay's own fault about as often as on the provider's, and so told nothing.


## The doubts that remained

About 4 drawn relays in 1,000 stayed in doubt, so the harness could still fail by chance. To see why, I drew totals from a model of its workload: its live rooms, its past rooms and the other fleets, each at a phase of its own.
That gave 112 doubts in 60,000 fleets. The harness's rooms fail in clumps, three seconds in ten. So the median of the earlier seconds was 3 to 11%, and an ordinary clump of 20 to 27% more than doubled it.

Half a minute holds only three such clumps, and cannot show how far they swing. The limit is now worked out: the upper quartile of the earlier seconds, plus four binomial deviations of the trouble that comes and goes.
Relays with many rooms count as more witnesses, so a large fleet's limit is narrow.

| the rise is measured from | deviations that 1 fleet in 10,000 passes | those of a provider of 35%, staggered, in a restless fleet |
| --- | --- | --- |
| the mean | 4.7 | 5.3 |
| **the upper quartile** | 3.6 | 4.0 |
| the 85th percentile | 3.0 | 3.3 |
| the worst second | 1.6 | 2.1 |

They separate about equally well. The quartile is the highest that an earlier outage of a few seconds does not move.
On new seeds from 14,000,000, the 112 doubts became 3. The ten fleets of two real runs had 0.4 deviations at most.

## A provider beside lone rooms

I had suspected `onlyOwnFaultsEchoed`, and that was only half of it. Where it did not hold, the chances convicted too: a lone room that is lost is a relay that failed outright, so any number of them pass for the accused one's site.
But a site's relays fail in the same second and single nobody out. `manyRelaysShowAProvider` now leaves a doubt if the rise is beyond the unrest, a tenth and what can spill over, and it either straggles or singles people out.

These are 300 new draws for each cell, from seed 14,000,000. The generator is another than above: its faults last 4 to 17 s. The cells are the share convicted, before and after.

| cause | 3% of the lone rooms are in trouble anyway | 22% are |
| --- | --- | --- |
| the relay, whose senders 0 or 4 lone rooms watch | 100, 100% | 100, 100% |
| the same with 9 | 100, 100% | 100, 99% |
| the same with 16 | 100, 100% | 100, 95% |
| a provider that has a tenth elsewhere and fails both ways, in step | 85, 68% | 100, 96% |
| a fifth | 72, 18% | 100, 56% |
| 35%, staggered | 78, 3% | 100, 25% |
| a provider that fails only hosts, a fifth of them, staggered | 98, 83% | 100, 95% |
| 35%, staggered | 92, 63% | 100, 72% |
| a tenth to 35%, in step | 100, 100% | 100, 99 to 100% |

The last row is the [twin](../twin-worlds.md) of a failed site. Counting the rise in all rooms, and not in witnesses, convicted fewer providers. But it overstates the rise beside a few large relays, and doubted more true relays, so it went.

**Tests.** `TestARelayIsBlamedInARestlessFleet` has both exports. `TestOnlyTroubleThatSwingsAnywayIsTakenForUnrest` has the limits, and now takes a doubling among 35 lone rooms for chance.
The scene of `TestControls` in which 20 lone rooms fail around the relay now has the earlier unrest of the fleets that it stands for. Without any, it is a provider's.

## What is left

A provider that has a tenth of the other rooms, or one that fails only hosts, still mostly gets the relay blamed. Its trouble is within what spills over or swings anyway.
A relay that spared some gets no help from the unrest, and nor does one beside under ten others.
