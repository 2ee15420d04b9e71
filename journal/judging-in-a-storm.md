# Judging a ticket in the harder storm

## The problem

Apart from the crowd's counts, a call in the storm on 60,000 took about 5 ms of the nodes' CPU: 3.1 in `rules.Judge`, 1.5 to read the person's sealed reports, and 0.4 to gather those and the senders'.
The limit is about 1 ms, and a ticket makes 1.9 calls. The aim was a factor. **It was missed**, as [before](judging-cpu.md).

The gateway's part was timed on a tape of the lanes' answers to 1,734 calls, from a replay of seed 813 on 2,400 viewers in a room that is 8 minutes old. The machine had three to six times more to run than it had cores, so one binary took from 2.2 to 3.8 ms a call.
The builds therefore ran at once on one core, and smaller gains are shares of one profile.

## What each change gained

| change | measured by | before | after |
| --- | --- | --- | --- |
| A gateway does not decode each row that a lane sends, only those that the rules ask for | its share of the tape | 10.5% | 4.5% |
| A search takes its samples and suspected losses from memory that the next one uses again, and sizes its losses once | KB a call on the tape | 750 | 514 |
| | the tape's CPU | | no gain that could be told from the noise |
| Both together | ms a call on the tape, in two sittings | 2.98 and 2.72 | 2.80 and 2.54 |
| Viewers whom an observation reads do not join the senders that each first round brings | people in a first round, once a ticket had read them | 8 | 4 |
| A crowd's relay is surveyed only if it has more trouble than the room's other relays | CPU-seconds of a storm on 60,000 in a cluster, one run each: in surveys | 4.0 | 0.8 |
| | and in the shards' votes | 7.9 | 4.2 |
| The median of a full baseline takes no sort | CPU-seconds in medians, in the same runs | 2.8 | 0.6 |

In the cluster, the three parts above went from 141 to 112 CPU-seconds for 28,000 calls, or from 5.0 to 4.0 ms a call. Those are single runs, between which other work landed too.

The first three changes kept every byte of the tape's verdicts. Rows that are read from a block now share their memory too, which I did not time by itself.

**The survey** was the one piece of needless work that I found. It is for a relay that fails its people in turn, and was asked if a tenth of the relay's viewers had any trouble in the episode. In a crowd a fifth have, on every relay, so a quarter of all tickets asked for votes.
With 200 witnesses on the relay and three times as many elsewhere, it now takes 2 points more than elsewhere. In eight rooms with a relay that fails each viewer every 15 to 60 s, all 240 verdicts stayed. A bar of 5 points lost one of them.

## The review of undecoded rows

A gateway no longer decodes a peer's rows as they arrive, so a corrupt one panics when it is unpacked. A second reader followed the goroutines that can unpack: those of tickets, jurors, pages, counts, incidents and lanes. Each turns a panic into an `internal` error.
A cluster was also run on the wide mix for a minute, with a row cut short in a tenth of the accounts that arrived. It logged 21 panics, in verdicts, jurors, timelines and an incident, and no process ended. So the change stays.
`FuzzAccounts` again unpacks every row that decodes. It no longer demands that a row which does not decode is refused on arrival.

## What stands in the way

A call reads about 330 reports of the person, and as many of each of two or three senders. These are shares of `rules.Judge` in the cluster, before the changes.

| | |
| --- | --- |
| the senders' passes over their tracks, and their accounts of each episode | 17% |
| making the person's samples | 13% |
| deciding by the tables, with the lanes' outcomes | 11% |
| unpacking reports | 10% |
| measuring the samples, twice | 8% |
| finding episodes, and cutting them into phases | 11% |
| surveys | 6% |

No function has over 3% by itself. Reading sealed reports is two thirds range decoding, one bit after another, and up to half of that is for the neighbours on the page.

| not built | why |
| --- | --- |
| Sharing a sender's passes between tickets | Each ticket reads the sender around its own losses and up to its own end, so few would share. It is worth a sixth at most |
| Keeping a poll's episodes | Half of the calls are polls, and finding episodes is 55% of judging. But later steps change the episodes in place, and a poll goes to any node |
| Keeping a person's rows from their first read | They are kept from the second, and most who ask twice ask many times |
| A decoder apart from the encoder | I estimate 15% of the decoding, for a second copy of the format |

**My wrong guess** was that allocation cost much. A third fewer bytes left the time in `mallocgc` nearly as it was, since most of it is for 1,900 small objects.
A factor needs rules that read only the reports near a loss, and lanes that can say where those are without decoding the rest.
