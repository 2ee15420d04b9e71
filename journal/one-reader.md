# One reader of loss

## The problem

"Was this person hit, and by what" had several answers. A verdict read the person's reports. A room's episodes were judged on its audience's counts by the second, with a jury of tickets for doubtful cases. A summary and `affected.csv` went by the windows' marks, with patches for hidden tabs, reconnections, removed tracks and long reports. Each loss went to the first fault in the list that could have caused it.

[Thirteen disagreements](bugs/pages-against-verdicts.md) had been mended one by one, and a test found eleven more at once. A file listed 34 of 84 people whom another fault had hit. A relay that 8 verdicts blamed was in no list.

## The design

| step | who decides | where |
| --- | --- | --- |
| Who may have lost something, and when | In a small room, the reader on everybody. In a large one, the windows, which only nominate | `episode/leads.go`, `timeline/nominate.go` |
| Which faults the room had | The real tickets of a few people of each **lead**, a group that lost alike on one relay | `rules/jury.go` |
| What a session lost | The verdicts' reader | `episode/losses.go` |
| Which fault gets each loss | A contest: the person's own ticket, then a neighbour's, then the briefest fault on the way | `fault/contest.go` |

`timeline.TollQuestion` is the one question for "who was hit in this span". It reads only the sets' intervals of watching and of trouble, so the windows can change behind it.

## Options for the room's faults

| option | |
| --- | --- |
| Keep judging the counts, and ask a jury more often | Not built. It was the design that had bred the bugs, and a list could still say what no ticket does |
| Everybody's ticket | Not built. It is exact, but a ticket costs 2 to 10 ms, and more in a gallery, for each person and fault |
| **Tickets of a few, until the faults found account for every lead** | Chosen. A listed episode is somebody's verdict by construction, with its sentence and counts |

I expected incidents to suffer, as they are made from the same episodes and a single ticket can be wrong. They did not. On 6 new seeds of every kind (`grade --seed 6100 --seeds 6 --final-only`), the commits before and after had 16 and 14 false incidents of 865, and both missed 28 of 635. The verdicts' scores were the same.

The first version took one juror's word for each lead, and passed all but 18 of 1,100 scenes. What it took to mend those and later ones:

| what showed | change |
| --- | --- |
| Where two faults overlap, neighbours' verdicts differ by what their browsers count | Those people are heard one by one, up to 32 for a timeline and 200 more for a summary or a file. They do not move an episode's times, so the pages list the same |
| A ticket dates its episode by the worse of two faults, and left the first seconds as everybody's own | What the faults leave of a lead is a lead of its own |
| A sender whose line failed both ways claimed their neighbours' losses of other senders | Such a claim holds only for its juror |
| A call's two tickets were inconclusive, and it had no episode | A doubt is listed if no viewer is suspected, or if two tickets suspect the same sender or relay |
| A drained relay's viewers list no track, so no count shows them | A relay whose audience vanishes and is soon back elsewhere is a lead |
| A relay that fails its viewers one at a time gave no lead, or dozens of episodes | A relay whose median second stands out is a lead, and its bouts are one episode |
| [An odd juror](bugs/odd-jurors-and-ended-sessions.md) dated a fault, or blamed a healthy relay | They need a second |

## Options for a keynote's lost time

Reading one report takes about 3 µs, and a fault takes some 35 of each viewer. So one outage of a million viewers is 100 s of CPU, and the limit is 15 s.

| option | |
| --- | --- |
| Read everybody who is nominated | Done up to a budget of about a second of CPU. A room of 2,000 with two faults took 3.5 s at three times that budget, against 0.04 s before |
| Keep the marks as an estimate for large rooms | Not built. It keeps the second reader and all its patches |
| Read a panel by hash, and scale it | Not built. A file must name everybody, and a small provider would have no sample |
| **Sessions whose windows look alike share a reading** | Chosen. Three of a large class are read, and the others take the middle one, stretched to their own time. Each is then given to a fault by its own relay and tags |

Classes are made in each lane, so an `estimated` summary is the same on every copy, but may differ a little from a replay with other lanes.

**Wrong guess.** I took the reader for the cost. On real nodes, decoding the blocks was twice that, as one session's reports take a page of sixteen. Small classes are scattered over all pages, so they now get a quarter of the budget, and the rest are joined whatever their fault and streams.

## How exact it is

Against reading everybody, in 1,098 rooms of all kinds (`-run OnEveryKind -agree-seed 200 -agree-seeds 6 -v`):

| | sessions hit | time lost | sum of the rooms' errors |
| --- | --- | --- | --- |
| everybody read | 25,951 | 478,970 s | |
| only the nominated | 25,920 | 479,301 s | 0.1% |
| and shared readings | 25,926 | 480,309 s | 1.1% |

Against the simulator's decoders, with [the earlier trial's command](after-an-event.md#the-outcome) on two seeds:

| | marks | the reader |
| --- | --- | --- |
| time lost, against the truth | 5.6% too low | 1.8% too high |
| a listed person's seconds lost | 1.5 s off | 0.9 s off |
| of those hit, listed | 6,079 of 6,200 | 6,043 of 6,173 |

Nearly all of the 1.8% is the minute after a crash, which the verdicts count and the truth does not. The truth goes by time alone, so it takes another fault's victims for omissions.

## Cost

These are seconds of CPU on three local nodes together, on a machine with a load of about 100, so they vary by half. The two builds took turns on the same data from `freezeframe bench`. Each range is of six to nine requests, the first after a restart.

| room | page | before | after |
| --- | --- | --- | --- |
| 60,000 for 10 minutes, 6 faults | summary | 0.9 to 2.4 | 2.2 to 4.7 |
| | five minutes' timeline | 0.11 to 0.30 | 0.09 to 0.24 |
| | `affected.csv` | 0.3 to 0.6 | 0.7 to 2.7 |
| 15,000 for an hour, 48 faults | summary | 3.3 to 6.7 | 9 to 15 |
| 250,000 for 154 s, 1 fault, before the classes had a budget | summary | 1.4 to 2.8 | 3.6 to 6.7 |
| | timeline | 0.25 to 0.58 | 0.38 to 0.74 |

The hour's summary waited 4 to 7 s, where it had waited 2 to 3. One lane is one thread, so four hours of such a keynote will now be refused, and must be asked in parts.

Small rooms with many faults pay for their tickets. A class of 25 with 148 faults in 50 minutes took 1.1 s for its summary before, and 5.0 s at first, of which the episodes were nearly all. Serving the jurors from the reports that the headcount had read took the episodes from 5.3 s to 1.9 s, and the summary to 4.5 s, in one run each.
A hall of 350 with 36 faults in 15 minutes takes 1.3 s for its summary and 2 s for its timeline. Its summary took 0.9 s before. Before that last change, a gallery of 49 took 3.8 s for its summary against 0.8 s, and a call of six 0.85 s for its episodes against 0.17 s. The change does not apply to galleries.

A large room's timeline with a fault takes a ticket's three or four rounds in a row, where it took one probe. A ticket itself does what it did, and looks up a cached incident for each of its other episodes.

A million viewers were not measured. A lane's work does not depend on the others', so I expect four times the figure for 250,000.

I looked for cheap gains later, and found none. In `BenchmarkStormPages`, in memory, a room of 60,000 with three minutes of a storm took 2.9 to 3.5 s of CPU for its summary, and 1.3 to 1.5 s for its list. The first list took 10.6 s.
In a profile on 15,000, making rasters was nearly three quarters of the jurors' time, and tickets share those. Reading reports was half of the toll, and has its budget. The rest is flat.

### A timeline's jurors on the panel

A storm's consoles load timelines. In a profile of `BenchmarkStormPages` on 8,000 viewers, such a timeline heard about ten tickets, and nine tenths of their CPU went to probes of everybody. One ticket for each fault is the least that a jury can hear, and it heard 10 for 7 faults, so hearing fewer would gain little.

| option | |
| --- | --- |
| Keep jurors' answers from one timeline for the next | Not built. Held reports change a time for 90 s, and a timeline must have all that was acknowledged |
| Hear the jurors on [the panel](panel.md), for a timeline alone | Four to five times cheaper. But the list then had other jurors, and on one of two seeds it lacked a bout and dated a fault 6 s apart |
| **Take every page's jurors from the panel, and let only a timeline's compare it** | Chosen. On that seed the two then had the same nine episodes, with one start 1 s apart |

On 70,000 viewers for three minutes, in memory, a whole timeline took 0.2 s and 1.3 s of CPU on two seeds. The list, whose jury compares everybody as the timeline's did, took 1.2 s and 6.5 s. Each figure is from one warm run. The first timeline took several seconds more, as lanes in memory must work out the panel's windows. It was not measured on a cluster.

A lead of under 320 people, a room with a sender who was registered as a viewer, and any room of up to 65,536 gain nothing. Nor do lists and summaries, whose counts are everybody's.

## Missing reports on a row

A report that has not come names no relay, so a timeline had only the room's count, and drew a silent relay as healthy. A lane could look up each owing session's last relay, but a keynote's timeline reads no intervals, and all of its sessions owe their last seconds. So the asker puts the room's count to the rows whose audience fell as it rose, and shares the rest among all. That takes no round. Like `expected`, it depends on when one asks, which the fault harness took for 206 wrong timelines until it left the field out.

## A large room beside a crash

`TestBesideACrashEveryPageSaysWhatEverybodysVerdictSays` kills a sender in a random meeting, and holds a large room's estimate against everybody's reports and verdicts. Each disagreement was a place where the estimate knew less than the reader does.

| how it showed | cause | change |
| --- | --- | --- |
| The timeline had nobody hit in the 4 s before the sender was back, and the moment had everybody | Each session said by itself when its tracks were off, and a new one excuses the time before it | A lost sender who began a session is read whole, as a verdict reads them |
| Nobody was hit once the viewers' apps had dropped the dead tracks | No count shows a track that is not listed | The toll that found reconnections now counts all that is lost with no track listed. A view that begins in such a time looks back two minutes |
| The list lacked that time, and so the file lacked some of it | A juror's finding had to overlap the lead, which ends with the counts | What goes on after an open lead gets a ticket of its own |
| A brief fault just before a crash was in no list, or only at some zooms | An open lead's ticket ran to the end of the search, and a ticket judges only its worst episodes | Its first ticket keeps to the lead |

I had expected the moment to be wrong, as it had been seen to count everybody. It was right, and the timeline was not. My first count of removed tracks gave a long step more people hit than the room had, so it is now bounded by those who reported.

Of 120 seeds that I had not looked at, 3 still fail. One has a second's difference at the end of a long step, one a loss of 3 s between a mute and a crash, and one three faults at once, of which one gets another side at another zoom.
An estimate also excuses the first seconds of a new session whatever else fails in them, and counts removed tracks for two minutes, on the row for everyone alone.

## Chronic relays

A chronic relay's episode was dated by leads that followed each other, and a large room has no lead for one viewer's bout. It now covers the stretch by which its juror's verdict convicts the relay. Of 40 scenes (`-run OnEveryKind -agree-kinds relay-chronic -agree-seeds 40`), 15 failed before, and 7 of those still do.

Hearing everybody who had a bout mended none of 24 scenes, and was undone. The rest had these causes.

| how it showed | cause | change |
| --- | --- | --- |
| A bout got the relay in one span and the viewer in another | A juror's brief ticket read the other rooms for only 30 s after it | It reads as far as a ticket on the page's span would |
| A large room's list was empty | A relay with few viewers has nobody hit in its median second | Under 75 viewers, the mean of the seconds without a shared fault nominates |
| The episode ended early | Another relay's fault kept this one from standing out, and a last half minute was skipped | A lead goes on for as long as its trouble does |
| A viewer's fault of 30 s was given to the relay | A neighbour's bout within it counted as that neighbour's word | A lead that outlasts any bout is heard |
| A timeline and a list had different doubts, with bouts between them as the viewers' own | Each doubt about a chronic relay covered one bout | It covers its stretch, as a conviction does |
| The list had the relay, and the verdict the viewer | [The verdict was wrong](chronic-relay.md#a-relay-of-a-few-rooms) | |

Of 50 scenes from seed 13,002,000, half with a chronic relay and half with a provider that fills one, 3 failed before and 1 other does now. The test took 82 s of CPU before and 90 s after, in one run each.
What is left lies in the verdicts: a span that ends soon after a bout cannot read the stretch that a longer one goes by.

## Two faults in a room of 1,100

`TestWhereFaultsOverlapALargeRoomsListAndFilesHaveWhatAnybodyIsTold` holds one person in eleven against the pages. On 12 seeds of each of the four kinds with two faults, no list lacked a fault or had one too many.
In 5 of the 48 rooms a file differed from a verdict, for 17 of 4,800 people. Sixteen were in the file of a sender whom they did lose in those seconds, while their verdict named only the other fault. One was told of a sender and was not in that file.

Neighbours with the same losses are told different things there, so no choice of jurors mends it, and everybody's ticket is too dear. Listing a loss in the files of both faults would leave nobody out, but then a file differs from the verdicts of a whole relay. Neither was built.

### Neighbours vote

I had taken the verdicts for right there and the file for wrong. In the marked test it was the other way round: the uplink failed only as the relay recovered, and the file said so.

| how it showed | cause | change |
| --- | --- | --- |
| A verdict gave the relay 3 s in which it was well | Those seconds were a phase of their own, in doubt between the uplink and the relay, and the relay's finding before them settled it | A relay's failure settles no such doubt that lies mostly beside it |
| So did that of a viewer whose downlink was bad throughout | The part that the witnesses shared was never cut into phases | It is, if the sender's line shows two faults and the witnesses were hit in each |
| A whole relay's viewers were in another relay's file | One juror had a fault of their own, and of two neighbours' claims the briefer fault won | The fault that more neighbours claim wins |
| They were in an uplink's file for 14 s, though their relay let nothing through | The relay's one juror told nothing of that sender, and a crowd has no spare tickets | A summary or a file hears up to six more, only of a failing relay whose losses would go to another fault unheard |
| Then they were in it for 26 ms | Two neighbours dated one change a little apart | A moment between two dates stays with the fault before it |

On 10 seeds of each kind with two faults (`-run WhereFaultsOverlap -overlap-kinds pairs,two-faults -overlap-seed 14100000 -overlap-seeds 10`), 3 of 40 rooms had a difference before, for 16 of about 4,000 people. Now 1 has, for one person.
I looked at two of those rooms while I worked, so they are not held out. That person's verdict still differs from their neighbours', which only everybody's ticket could show.

My first cut of the shared part took its fringe for a phase, and blamed a healthy relay for the viewer's own loss there. `TestVerdictsAgreeWithEpisodesIncidentsAndRelayPages` caught that.

## What a span changes

The marked test on a chronic relay was a wrong verdict too. A viewer lost five senders in one bout. The survey put four of them in doubt, and the fifth, by which fewer neighbours were hit, stayed with the viewer's downlink and settled the rest. The costliest now decides.

That mended no other scene: 5 of 45 failed before and after (`-run OnEveryKind -agree-kinds relay-chronic,provider-chronic-fills-relay,relay-chronic-in-one-room -agree-seed 14100000 -agree-seeds 15`).
In `relay-chronic-in-one-room` 14,100,003, one bout of u-1273 is the relay's on a ticket for the whole stay, and the viewer's own on a ticket for those seconds. A verdict reads only so far beyond its span, or it could not become final, and both are final. So no list can agree with every ticket there.
The five failures are not all of that kind. In one a doubt ended where its juror's reports were last read. It now takes in the relay's leads in its stretch, which leaves four.
In one of those the list begins 11 s late, and in one a doubt covers bouts that two viewers' tickets call their own. In one no ticket on the listed span blames the relay, and in one a file has 2.5 s of somebody who has no episode in the incident's time.

## What was not done

- **Less code.** The aim was 1,800 lines fewer. About 1,450 were deleted and 2,400 added, and the later fixes added more. An audience's counts are still needed for a sender's own ticket, and leads, classes and the contest are new.
- **A large room's timeline** is still an estimate from the counts, since it has 200 ms. A long step now has its worst second, as far as a budget allows, so it counts too few if different people are hit in different seconds on one relay.
- **An incident's count** is its verdicts', and not the sum of the contest's decisions. That would need a toll for each judgement of an open incident. So a file can be shorter than the count where two faults overlap.
- **The provisional timeline** that [once differed from its replay](record-4.0.0.md#what-was-not-explained) did not come back in `TestAProvisionalTimelineUnderLoadHasTheEpisodesOfItsReplay`. The code that judged it is gone, and the fault harness now prints both sides' episodes.
