# A provider's fault was blamed on the relays

[Weighing the causes](weighing-causes.md) replaced the rules and thresholds that this entry describes.

[Timing and reach](timing.md) supersedes much of what is left here.

Where sessions have tags, [the search for cohorts](cohorts.md) now corrects the control.

[Owners for votes](owners-of-votes.md) supersedes how a control's late votes are dated here, and what it costs.

**How it showed.** In recorded rooms, one internet provider lost a quarter of its packets for 40% of the viewers on three relays. Each viewer's ticket blamed their own relay, and all three relays got an incident.
In simulated fleets with faults of providers, TURN servers and browser releases, 22 to 34% of the tickets of each kind blamed somebody innocent.
The votes on one relay cannot tell that from a relay which fails some of its clients, and nothing looked at the other relays.

## What to compare

| option | why not, or why |
| --- | --- |
| The other relays of the ticket's own room | It needs no new plumbing. But many rooms are on one relay, and an incident has no room |
| One total of all relays | A provider serves a few relays of 300, and vanishes in their sum |
| A sample of other rooms, by least hash | The same dilution. A sample of the troubled rooms alone is swamped by private trouble |
| **A total for each relay and second** | It does not depend on the question, so an export can carry it. Hashing relays into 4,096 groups bounds it |

The first three were rejected on paper, and not built.

Before any threshold was chosen, the totals of 18,885 questions were printed, by kind of fault. The share of people who were hit did not separate the kinds: a relay that stops costs the other relays up to 32% of their people, who watch its senders, and a small provider costs them 10%.
The share who were hit *beside spared neighbours* did. On the other relays it rose by 0 to 5% for nearly every fault of a relay, and by 6 to 36% for providers. So a total keeps the two apart.
Each room weighs the same, as it does in the votes. That share is not a sum over lanes, so a shard passes on as pieces the rooms that it does not hold whole.

## What each step gained

Wrong blame on seeds 5000 to 5007, in final verdicts:

| after | `provider` | `provider-both-ways` | `provider-fills-relay` | `turn-stalls` | `relay-hits-some` |
| --- | --- | --- | --- | --- | --- |
| release 3.1.0 | 29.4% | 22.7% | 33.5% | 21.9% | 3.8% |
| the control | 0.1% | 0.5% | 4.1% | 1.4% | 2.6% |
| spared neighbours no longer clear a relay that singles people out, and a room with some spared does not settle it | 0.3% | 0.1% | 2.4% | 0.5% | 1.2% |
| it takes 25 who were all hit, not 10, to settle it, and the room's own control covers the sender's relay | 0.1% | 0.1% | 1.5% | 0.3% | 0.6% |
| rooms that are hit as a whole on many relays count too | 0.1% | 0.1% | 0 | 0.3% | 0.6% |

Telling a second relay's own fault by when it began took `two-relays-hit-some` from 69% right to 87%. [The manual](../docs/accuracy.md) has the figures on new seeds, which are worse than these.
On those seeds, release 3.1.0's rules were right in 69.9% and blamed wrongly in 25.8%. The control also costs answers: `shared-loss`, in which only a relay fails, fell from 97.8% right to 94.9%, as one fleet of ten was taken for a provider's fault and left `inconclusive`.
The other ten older kinds of fleet moved by at most 0.4 points.

## What went wrong on the way

- **Controls were read for every blamed relay.** A room that had its relay to itself then depended on every room of the cluster, and the fault harness found its finals revised by strangers' late reports and erasures.
  Now the relay's own other rooms must show trouble first. That also keeps the standard mix from reading all votes for every small room's relay.
- **An erased room of several lanes revised every verdict that read a control**, as it does for witnesses. Its pieces are now joined, and only a changed digest revises.
- **The totals' watermark is one for all time**, so a second past event was late as soon as it was sent. Starting every relay's watermark with it would have been worse. A vote behind it now has a flag of its own, which counts only if its lane is newer than the first question on the relay.
- **The totals' key equalled that of the note which stands for every relay.** Skipping that note kept incidents from being judged again.
- **A relay on which nearly everybody was hit seemed to need no control.** But a provider that fails both ways takes the hosts too, and hit 15 of 15 rooms. It now takes 40 rooms.
- **With one relay and no control, every partial failure was `inconclusive`.** That took the answer from the commonest small deployment, so two thirds of the rooms still convict.
- **Changing what a report shows**, so that packets with no picture are no hit, was the plan for a broken release. Stored votes would then have differed from `diagnose`. The control covers it instead.

## Left

With under ten rooms on a relay, a fault of a fifth of its people is three or four private faults. Each draw then has a few wrong verdicts either way, and moving a threshold only trades one kind for the other.
A provider that has most of one relay's people and few elsewhere looks like that relay. Tags would settle both.
A control's room that was late and is then erased no longer has a lane to date it. If that changes a final verdict, only the stored final makes it `revised`, and the node logs a warning.
The cost of a control was measured for one shard, and not at the peak. Totals are worked out for each question. Keeping them as reports arrive would make that cheap.
