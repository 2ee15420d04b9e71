# Notes on bugs

A note says how a bug showed, its cause, the fix and the test. It describes the code of its day, so it may name a command or a test that is gone, or call something open that has since been mended.
The notes are listed by subject, and the larger subjects by cause. *Open* and *Partly open* mark those that still have an entry in [the known issues](../../docs/known-issues.md), and *Superseded* those whose fix a later design replaced. [The journal's index](../README.md) has the design decisions.

## Wrong verdicts
- [A background tab's own loss was called a shared fault](long-report-invents-a-shared-fault.md). *Partly open.*
- [A school's firewall convicted a relay, and a relay that refused everybody was cleared](newcomers-and-firewalls.md).
- [A provider that filled a relay of calls was taken for that relay](provider-among-calls.md). *Partly open.*
- [A relay's faults on the way in were put on its senders](relay-taken-for-its-senders.md). *Partly open.*
- [Half a minute of hearing nothing was "no episode"](silence-called-no-episode.md).
- [Two wrong blames and four untrue sentences](small-misjudgements.md).
- [What the fixes to version 8 of the rules broke](rules-fixes-tested.md). *Partly open.*

### What was not reported was taken for health

- [An absent field was taken for health, or cleared a part](absent-counters.md).
- [Wrong blame when reports lack `relay`, `packets`, `responses` or time exchanges](absent-relay-packets-clock.md). *Partly superseded by [premises](../premises.md).*
- [A connection that was not in use was misjudged both ways](connection-not-in-use.md).
- ["No episode" of a brief or lone loss](false-health.md).
- [Held reports moved the blame to another sender](held-reports-wrong-sender.md).
- [Somebody whose token came late was told that she was not in the room](late-first-report.md).
- [A loss late in a long report was "no episode"](loss-in-a-long-report.md).
- ["No episode" was said of time that nobody had reported on](missing-is-not-health.md).
- [A host whose sending broke off was misjudged](sending-broke-off.md).
- [An outage ended when its tracks were removed](removed-tracks-cut-short.md).
- [Others who had not reported were said to have shared no trouble](unreported-others-called-well.md).
- ["No episode" was told while the session with the freeze was awaited](all-clear-while-awaited.md).
- [A final lost its observations once its lane rested](resting-observations.md).

### A fault and a switch, such as a mute, were confused

- [Real freezes were excused as "had it off"](excuses-too-wide.md).
- [Faults that only look like a choice](like-a-choice.md).
- [A sender's second device spoke for the first](second-device.md).
- [What a person did as their page woke hid the whole hang](switched-off-after-a-hang.md).
- [Wrong verdicts beside a host's switches, and when one of two connections is closed](switches-and-two-connections.md).
- [A mute or a hidden tile hid an outage](switch-excused-too-much.md).
- [A muted sender's long outage was `inconclusive`](muted-senders-long-outage.md).
- [A muted person in a large gallery was blamed](unread-mute-blamed.md).
- [A relay was blamed for a track that it had been told to hold back](held-track-blames-relay.md).
- [A mute by a sender who does not report was `inconclusive`](silent-senders-mute.md).
- [Paused tiles hid a slow encoder, and a wait for a key frame counted](paused-tiles-misled-the-sender.md).
- [A loss within the wait for a key frame was excused](loss-in-the-key-frame-wait.md).
- [The wrong thing was told first, or against the blame](observation-led-against-the-blame.md).
- [Observations were true of one session, and false of the person](observations-of-one-session.md).
- [Six observations were untrue or lost](observations-against-the-witnesses.md).

### A symptom was taken for its cause

- [A dead or congested downlink was called its owner's uplink](dead-downlink-called-uplink.md).
- [A deep cap, or a slide show, was no episode or the viewer's fault](frames-never-made.md).
- [A relay's heavy loss was blamed on its only sender's uplink](heavy-loss-both-ways.md).
- [A browser that stood still once was taken for the relay or the link](one-long-report.md).
- [A stopped relay was `inconclusive` if it answered old checks](stopped-relay-answers-late.md).
- [A sender's reaction to loss was taken for its cause](backing-off-taken-for-a-cap.md).
- [Packets were taken for pictures or speech](packets-taken-for-pictures.md).
- [A relay that lost packets both ways was taken for an uplink](lossy-relay-taken-for-an-uplink.md).
- [A sender's thin loss seemed to be over, at some times of day](thin-loss-seemed-over.md). *Partly open.*
- [A sender's count of lost packets was taken for their uplink's](senders-count-taken-for-the-uplink.md).

### A part was blamed or cleared on too little evidence

- [A viewer or a relay was blamed for want of another suspect](blamed-by-elimination.md).
- [One viewer's overlapping reports hid an outage](one-viewer-hides-outage.md).
- [Two causes with the same reports got one's culprit](twins.md).
- [A relay was convicted because nobody else was](relay-convicted-by-default.md).
- [A call that began during its relay's fault had the loss put down to its own people](call-begun-in-fault.md).
- [A room settled what only other rooms could tell](crowd-settled-too-much.md).
- [A relay with few rooms that failed a few people was taken for their own links](relay-with-few-rooms.md).
- [Whoever moved onto a failing relay was blamed for it](moved-onto-failing-relay.md).
- [An office that was most of a room's viewers convicted their relay](office-is-most-of-a-room.md).
- [A relay that people could not connect to was cleared](relay-lets-nobody-in.md).
- [A host with no reports was judged on the panel](panel-for-silent-host.md).

### Two faults fell in the same seconds

- [A person's own fault was blamed on a relay that failed in the same seconds](coinciding-faults.md).
- [Two relays at once are not the sender's relay](two-relays-at-once.md).
- [A viewer's outage was given the time of the relay's that followed](own-outage-took-the-relays-time.md).
- [Faults that met in one room blamed the wrong party](one-stream-settled-a-doubt.md).
- [The lesser of two faults was named](second-fault-had-no-phase.md).
- [One fault inside another got a healthy relay blamed, or left a failed one in doubt](one-fault-inside-another.md).
- [A relay's blip was blamed for a viewer's own outage](blip-filled-coarse-ticks.md).
- [A fault that flapped had two sides](faults-that-flap.md).
- [A viewer's own outage threw away the answers that cleared a relay](answers-lost-to-a-viewers-outage.md).

### A provider and a relay were confused

- [A cohort's fault was missed, or went on in a relay's](cohorts-missed-or-prolonged.md).
- [A provider whose fault ended 3 s apart on two relays convicted one of them](provider-staggered.md).
- [A provider's incident started with a relay's earlier fault](cohort-starts-with-relay.md).
- [A cohort had no incident beside two others, and its senders were not told](cohort-lost-its-witnesses.md).
- [A relay that failed all its rooms was inconclusive](failed-relay-doubted.md).
- [A cohort's members got inconclusive, and the grader called that right](members-left-inconclusive.md).
- [The fixes for cohorts brought in two wrong blames](acquittal-convicts-others.md).
- [False incidents in a provider's fault, and a relay beside few rooms](acquittals-and-few-rooms.md). *Partly open.*
- [Trouble elsewhere acquitted a relay that had failed](acquitted-by-other-trouble.md). *Partly open.*
- [A relay was doubted for the trouble that a restless fleet always has](restless-fleet.md). *Partly open.*

### A loss was dated or counted wrongly

- [A relay's long loss was blamed on the host](baseline-inside-a-fault.md).
- [A seal could hide a freeze from a probe](freeze-dated-back-across-seals.md).
- [A clock that was being slewed got its owner blamed](slewed-clock.md).
- [A background tab's minute was judged as one episode](background-tabs.md). *Partly open.*
- [A raster forgot the stragglers of a small block](raster-forgets-small-block.md).
- [A relay answered for the rooms of another that had the same total](stranger-in-a-total.md).

### Searches that found several causes

- [A busy machine's late checks and hiccups decided verdicts](busy-machine-scenes.md).
- [Doubts that went too far, and two that were missing](doubts-that-went-too-far.md).
- [Six open kinds of wrong verdict, and reports that lack a field](last-misjudged.md). *Partly superseded by [controls](../controls.md).*
- [Wrong verdicts on new seeds](misjudged.md).
- [Wrong blame and false "no episode" in single rooms](single-rooms-misjudged.md).
- [Wrong verdicts that a second model still finds](mirror-images.md).
- [Wrong and undecided first answers in a storm](first-answers-in-a-storm.md). *Partly open.*

## Finality and the lateness allowance

### The allowance ran while a client had no way in

- [The allowance ran on while one edge was cut off](cut-edge.md). *Partly superseded by [gateway-clocks](../gateway-clocks.md).*
- [Windows closed before the edges were back](edges-forgotten-at-a-start.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [The allowance ran in a new node's first seconds, whatever went wrong](first-seconds-of-a-node.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [The allowance ran while a full edge refused its clients](full-edge.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [The allowance ran while a hung node held its clients](hung-node.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [An edge that restarted took the place of one that was cut off](restart-beside-a-cut-edge.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [After a restore, the allowance ran while no edge could serve](restored-edges.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [Nodes kept, or imposed, a stale count of edges](stale-count-of-edges.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [A brief restart let the allowance run through an outage](edge-crash-loop.md).
- [Gateways lapsed although no other could serve the shard](lapse-with-no-way-to-the-leader.md).
- [A hung edge let the allowance run through its outage](hung-edge-counts-as-unused.md).
- [Gathered reports waited for a count, and became late](gathered-reports-held.md).
- [A client that changed edges in a young shard lost its allowance](young-shard-move.md).
- [One broken link overturned finals, or stopped them](one-route-to-the-leader.md).
- [A straggler that met hung gateways was late](hung-gateways.md).
- [Restarted nodes forgot hung gateways, and a cut-off node imagined them](hangs-forgotten-or-imagined.md).
- [The reports behind a late one became late while its owner was down](late-behind-a-lost-owner.md).
- [After four quiet minutes, the allowance ran while every edge was dead](quiet-cluster-forgets-edges.md).
- [A short cut closed the connections that had delivered nothing](short-cut-closes-newcomers.md).
- [A cut-off edge kept a client whose allowance ran on](introduced-client-late.md).
- [A refusal took a straggler's margin away](refusal-takes-margin.md).
- [The allowance ran on for a stream that was refused for want of buffers](buffer-refusal-unnamed.md).
- [A newcomer whose only gateway had lost the nodes was late](newcomer-at-cut-off-gateway.md).
- [A hang that began while all nodes were down went unnoticed](hang-in-an-outage.md).
- [Reports were late if their only gateway was stopped in good order](edge-says-goodbye.md).

### The watermark did not know what was owed

- [A shard that formed late took watermarks back](added-shard.md).
- [Somebody who joined during an outage overturned the finals just after it](joining-in-an-outage.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [`left_at` closed the window on a session's last reports](last-report-after-left-at.md).
- [A registration was late if its gateway stayed away for over 30 s](long-cut-of-a-gateway.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [A registration that was refused while its shard ran was late](refused-registration.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [Sessions that were registered ahead held no relay](registered-ahead.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [A relay's watermark did not wait for rooms that had not voted](relay-final-too-early.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [A last report of a few milliseconds was late](shortest-last-report.md). *Partly superseded by [gateway-clocks](../gateway-clocks.md).*
- [A room that was silent for the allowance let go of its relay](silent-room-lets-go.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [Votes on an added shard were late although no report was](growth-makes-votes-late.md).
- [Raising the allowance made timely reports late](raised-allowance-closes-early.md).

### A client's clock was wrong

- [A report's first placement stayed in its session's end](first-placement-stays.md).
- [A clock's jump ahead carried the frontier past reports that were owed](jump-carries-frontier.md).
- [A newcomer's slow clock revised finals, though nothing came late](slow-clock-revises.md).
- [The reports of a slow clock were acknowledged, and expired at once](slow-clock-dropped.md).
- [A wrong incident stayed final while slow clocks reported](starved-notes.md).
- [A straggler with a slow clock and no exchange yet is late](unsynced-straggler.md).
- [A ticket did not fetch the gathered reports of a client with a slow clock](slow-clock-not-fetched.md).

### The watermark waited for what was not owed

- [A rolling restart invented an edge](invented-edge.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [Rooms waited for a repeated roster, and not for a short stay](repeated-roster.md). *Partly superseded by [gateway-clocks](../gateway-clocks.md).*
- [A node that had missed an edge's goodbye paused the allowance](retired-edge.md). *Superseded by [gateway-clocks](../gateway-clocks.md).*
- [A session that was registered ahead held up its room's finals](lane-registered-ahead.md).
- [Two edges' deaths delayed a final beyond five minutes](two-edges-die.md).
- [One late client stopped other rooms' watermarks](late-client-stops-the-clock.md).
- [Overloaded gateways held up rooms whose clients they did not refuse](overload-holds-strangers.md).
- [Eight background tabs kept a verdict provisional beyond five minutes](quiet-streams.md).
- [The relays' watermarks stood for four minutes](watermarks-stood-for-four-minutes.md).

### One shard's or node's failure had a question refused

- [A first final was refused as a far region fell silent](first-final-in-an-election.md).
- [Every mail got 503 while any shard was down](mail-refused-by-another-shard.md).
- [A signed-in agent's refusal took 2.3 s](sign-in-outside-the-wait.md).
- [Beside a dead node, first finals between regions were refused](regions-one-dead-node.md).
- [A provisional verdict was refused when its straggler's shard failed](provisional-refused.md).
- [A final was refused while its ticket still had time](incident-look-up-gives-up.md).
- ["The meeting room TV" gets a mail refused while another shard is down](room-in-passing.md).
- [Between regions, a ticket with several freezes got 503](cohorts-searched-in-turn.md).

### A status did not cover all that the answer read

- [Two finals, after a witness of two lanes was erased](erased-lanes.md).
- [A final changed when an earlier meeting expired](expired-session.md).
- [A person's row was final before their verdict](person-status.md).
- [A session of another day changed a final verdict](tags-of-other-days.md).
- [A Welcome confirmed late reports that finals still omitted](welcome-before-notice.md).
- [A final summary was made without other rooms](final-summary-from-part.md).
- [A healthy call got a final "inconclusive" after a reload](reloaded-sender-awaited-audience.md).
- [A verdict was revised while its relay was still open](revised-before-relay-closes.md).
- [A revised verdict turned provisional](revised-turns-provisional.md).
- [A final summary turned provisional again](final-summary-turns-provisional.md).
- [A verdict that an erasure had revised turned provisional](revised-by-erasure-turns-provisional.md).
- [A final summary or list changed](final-pages-changed.md). *Partly open.*
- [`everybody` was wrong, or stayed an estimate](everybody-miscounted.md).
- [A provisional verdict missed its own room's votes, and was then stored as final](final-from-stale-votes.md). *Partly open.*
- [Held tickets missed a change, or heard of it late](held-tickets-hear-late.md).
- [A room's late reports were counted again as other rooms'](late-counted-twice.md).
- [Late rooms gave a large room's ticket 500, or changed it under `final`](late-rooms-and-the-panel.md).
- [One late stay revised every later final of its room](late-stay-revises-other-times.md).

## Misread tickets and sheets
- [A mail with a slow date got a final "No episode"](slow-date-cuts-the-freeze.md).

### A sheet was read only in part, or differently when it was read again

- [`ask` on its own output asked other tickets](sheet-answered-again.md).
- [`ask` passed over a sheet's dates and zones](sheet-columns.md).
- [A sheet's footer, title and second person were passed over](sheet-margins.md).
- [`ask` passed over a sheet's column of rooms](sheet-rooms.md).
- [`ask` passed over dates that it could not read, a surname, and a row's later lines](sheet-unread-cells.md).
- [A refresh of a sheet asked other questions than the first run](sheet-refresh.md).
- [A refresh left old verdicts in place, or asked in another zone](sheet-refresh-edited.md).
- [A ticket, a line in one or a title passed for a sheet's header](sheet-wrong-header.md).
- [A refresh overwrote the agent's own column](sheet-loses-own-column.md).
- [A sheet's bare date was moved into the customer's zone, and the name Na was dropped](sheet-date-moved-to-another-zone.md).
- [`diagnose` ignored an exact ticket's `complaint`](diagnose-ignored-complaint.md).
- [A ticket's final verdict became another, with no `revised`](reports-chose-the-span.md). *Partly open.*

### The wrong person was found, or nobody

- [A form's other people were taken for the complainant](labelled-names.md).
- [A ticket with no room read only a person's newest 100 stays](stays-in-pages.md).
- [A signature's assistant, a shared machine and a town in a firm's name were misread](ticket-machines-and-towns.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- [A place where the writer's name would stand](ticket-place-as-name.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- [Tickets did not find Will May or Sunday Okafor](name-of-common-words.md).
- [The lanes decided which namesakes were judged](namesakes-by-lanes.md).
- [A vast room gave a ticket to a namesake](vast-room-wrong-person.md).
- [A ticket with no room did not find some forms of id](ticket-ids-with-marks.md).
- [A ticket was taken for that of somebody who shared a name in it](ticket-unused-name.md).
- [The lanes decided whom a question back offered](lanes-decide-who-is-offered.md).
- [Words around a pasted complaint, or thanks to an agent, got another person's verdict](second-voice.md).
- [An agent who was spoken to was taken for the customer, and "again" got the time before](spoken-to-and-again.md).

### A clear ticket was asked back

- [Ordinary tickets got too many questions back](tickets-as-desks-get-them.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- ["I lost audio from the host at 20:41" was asked back](plain-tickets-asked-back.md).
- [A choice that was typed as a ticket was asked back again](choice-in-an-unread-zone.md).
- [A degree or a weekday beside a name cost a question](degree-after-a-name.md).
- [Plain notes were asked back or misread](plain-notes-misread.md).
- [A plain mail was asked back for its first line](plain-opening-asked-back.md).

### Words on a time, a zone or a room were misread or passed over

- [A firm's tax number was taken for the room](firms-number-taken-for-a-room.md).
- [A room, a delay or a town that a ticket gave in passing was misread](said-in-passing.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- [Tickets were read as about another person, day or room](second-room-or-day.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- [A copy that was behind ruled out a room that a mail meant](stale-copy-drops-room.md).
- [What stood around a complaint changed its reading, and was passed over](ticket-margins.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- ["2:14 p.m. ET" and "1 day 13 hours ago" were read in part](ticket-zone-after-pm.md).
- [A town named in passing was no sign of a zone](town-in-passing.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- [Unknown places, parts of zones and a sheet's other people were passed over](zones-and-headings-in-part.md). *Partly superseded by [weighing-readings](../weighing-readings.md).*
- [A ticket with a chosen person was judged on the wrong day](chosen-person-wrong-day.md).
- ["Since 20:00" was read as five minutes](since-reads-five-minutes.md).
- ["Since 20:00" got the ticket of the day before](since-wrong-day.md).
- ["Just now" was steered to an older episode](just-now-steered-back.md).
- [A ticket on today's freeze was judged on tomorrow](ticket-read-as-tomorrow.md).
- ["Since 20:00" got the wrong day, the wrong episode or none](ticket-since-misread.md).
- [A ticket was judged at a time that its own text contradicts](ticket-unused-time.md).
- [A trouble "since 20:40" was set aside for another time](ticket-since-set-aside.md).
- ["It has happened again" got the verdict of the mail that it quoted](again-got-the-quoted-time.md).
- [A complaint that was lost or misread got an all-clear](all-clear-for-another-complaint.md).
- [A ticket was blamed on a fault that came after it](ticket-blamed-on-later-fault.md).

## Incidents, episodes and webhooks

### An incident was not judged again when its evidence changed

- [An erased room's incident stayed open](erased-incident.md).
- [An erased meeting's incident was stored in the next room of its id](erased-incident-in-a-new-room.md).
- [A slice that could not be judged stayed open, or was tried for ever](flooded-incident.md).
- [A final incident depended on how the reports were batched](incident-timing.md).
- [An archive that was down made the monitor give up incidents](judged-without-the-archive.md).
- [A sender's late reports opened no incident](late-sender.md).
- [A past room on an added shard left a final incident wrong](past-room-on-an-added-shard.md).
- [A repeated Review deleted a newer note](settled-twice.md).
- [A reused room id got no incident after growth](stale-home.md).
- [Incidents went stale when other rooms changed](stale-incidents.md).
- [A stretch of time that could not be judged was given up for good](case-given-up.md).
- [Between regions, incidents fell ever further behind](regions-incidents-fall-behind.md).

### Incidents had rules of their own, which differed from the verdicts'

- [A cohort's senders had incidents of their own](cohorts-senders-have-incidents.md).
- [A fault of over an hour was said to have ended](endless-incident.md).
- [Shared faults had verdicts and no incident](faults-without-incidents.md).
- [Faults were cut short, lost or listed twice](incident-shapes.md).
- [A verdict named an incident that had ended 40 s before](stale-link.md).
- [A provider's incident began at a slice's edge](provider-incident-starts-late.md).
- [Ordinary mutes opened an incident on a healthy relay](mutes-convict-relay.md).
- [A relay's incident counted more viewers than there were](incident-counts-reports.md).
- [A provider that failed uploads in meetings gave each sender an incident](uploads-in-meetings.md).

### A list was incomplete and did not say so

- [A list of incidents did not say that some had expired](expired-incidents.md).
- [A seal took rooms off the list of relays](pulse-seal.md).
- [A process with an old map listed part of the incidents and relays](stale-lists.md).
- [A summary left out a long room's first hour](summary-drops-first-hour.md).
- [A final verdict lacked its incident after a slow look-up](verdict-lacks-incident.md).
- [A large room's list of the affected was an unmarked estimate](list-was-an-estimate.md).

### The webhook missed an event, or got it out of order

- [The webhook never heard an incident's real end](later-end.md).
- [The webhook dropped events too soon](webhook-retries.md).
- [The webhook passed over a sender whom few of a large room watched](webhook-room-size.md).
- [A webhook heard `opened` after `ended`](webhook-out-of-order.md).
- [A chronic relay's incident ended every half minute](chronic-incident-flaps.md).
- [An erasure paged for an old incident](old-incident-paged.md).
- [The webhook's pause is forgotten when the monitor moves](webhook-pause-forgotten.md). *Open.*

### Pages read the reports otherwise than verdicts did

- [A cohort's list lacked those who hung up, or joined late](cohort-omits-who-hung-up.md).
- [A timeline had nobody watching where the verdict had six hit](before-joining.md).
- [A brief shared fault was missing from a tiny room's episodes](brief-shared-fault.md).
- [A room's episodes disagreed with its tickets, and a host's fault had no incident](episodes-against-tickets.md).
- [A sender's fault vanished from a span that began inside it](fault-seen-from-inside.md).
- [Somebody who joins as a relay's fault ends is counted, but not listed](joiner-not-listed.md).
- [A witness who joined or left during an episode was affected, with no loss in their row](passing-witness.md).
- [A room's episodes lacked a relay's fault that its tickets gave](room-episodes-lack-a-relay.md).
- [A cohort's list had people who were not in it](affected-lists-non-members.md).
- [The list of the affected lacked a webinar's audience](affected-omits-audience.md).
- [A gallery's pages missed a slow encoder](gallery-hides-device.md).
- [A gallery that all lost one person was shown as healthy](gallery-shown-healthy.md).
- [Mutes hid a long meeting's episodes](mutes-hide-episodes.md).
- [A summary counted hidden tabs as lost time](summary-counts-hidden-tabs.md).
- [A summary missed the time between two connections](summary-misses-reconnects.md).
- [A mute excused an outage in the same step](zoomed-out-hides-outage.md).
- [The worst "at once" was an average](worst-at-once-is-average.md).
- [The row of shared episodes named one of two faults](one-of-two-faults-named.md).
- [A viewer's own outage was in no list](own-outage-unlisted.md).
- [A flapping sender's victims were listed with episodes of their own](slivers-listed-as-own.md).
- [Random meetings whose pages contradicted their verdicts](pages-against-verdicts.md).
- [A summary counted too little when everybody reconnected](summary-short-after-reconnection.md).
- [A room's pages counted a telephone's mute as time lost](pages-count-hearsay-mute.md).
- [One viewer's stuck `sender_muted` hid a whole room's fault](one-informant-hides-fault.md).
- [Others' cameras that were off counted as lost](cameras-off-count-as-lost.md).
- [One viewer's own fault hid a slow encoder from the list](juror-hides-slow-encoder.md).
- [One juror, or one ended session, misled a page](odd-jurors-and-ended-sessions.md).
- [Those whose reports are long were in no list, and lost nothing in a summary](long-reports-unlisted.md).
- [A host's crash was drawn as healthy](crash-drawn-healthy.md).
- [A list took losses from the fault beside it](faults-beside-each-other.md).
- [People who never connected were on no page](never-connected-on-no-page.md). *Partly open.*
- [A moment lacked those whose report on it was a minute long](moment-lacks-long-reports.md).

## The console

- [A reload left a ticket with "No episode" though another reading had one](reload-keeps-reading.md).
- [The console contradicted itself](console-agreement.md).
- [The console said things that it did not know](console-truth.md).
- [A person's page listed 21 of 40 episodes](episodes-beyond-twenty.md).
- [A customer's link named an end that it did not reach](link-outlives-retention.md).
- ["Back to the ticket" was refused for a ticket with an offset](offset-as-zone.md).
- [The next ticket was read as of the one before](written-handed-on.md).
- [A customer's view showed silent viewers as healthy](customer-view-hides-missing.md).
- [The console called a cohort's fault the viewer's connection](cohort-called-viewers-own.md).
- [The search of witnesses missed ø and ł](witness-search-letters.md).
- [A slow permanent link replaced the next ticket's verdict](late-link-replaces-verdict.md).
- [A link changed the next ticket's zone](links-change-zone.md).
- [Two pages had counts that seemed to contradict their sentences](counts-unexplained.md).
- [The summary's form mishandled zones and empty spans](summary-form-zones.md).
- [The key for the next episode stayed on the chart](next-episode-off-chart.md).
- [A provisional link stayed under the final verdict](stale-customer-link.md).
- [The link to a summary dropped the open time](summary-link-drops-time.md).
- [Five more faults of the console](console-leftovers.md).
- [The console said more than it knew, and lost what the agent had done](console-said-too-much.md).
- [The console drew missing time green, and an estimate as exact](console-green-and-exact.md).

## Clients

### A client's report did not say what had happened

- [A sound that the app took off the page was blamed on the device](detached-sound.md).
- [The Go client let waking time pass for a sleep](go-client-uncovered-time.md).
- [The browser client called the platform's layer control a mute](halted-encodings.md).
- [The browser client took a hang for a sleep](hang-taken-for-sleep.md).
- [A hidden tab's short sleep was reported as time awake, and stored reports went in silence](hidden-sleep-and-stored-reports.md).
- [A muted twin hid a live track](muted-twin.md).
- [An outage behind a dialog was taken for a sleep](outage-in-a-hang.md).
- [A stopped transceiver gave wrong verdicts until the answer came](stopped-transceiver.md).
- [A lost device was reported as a mute](livekit-lost-device-as-mute.md).
- [A sender's mute was reported as the viewer's pause](livekit-mute-as-pause.md).
- [A page that left a LiveKit room sent no last report](livekit-navigating-away.md).
- [A forced shutdown looked as if everybody had left](livekit-shutdown-as-hang-up.md).
- [A relay was blamed for a tile that it was never asked for](livekit-unanswered-tile.md).
- [On Android, a call that the server ended got "No episode"](kotlin-failure-as-leaving.md).
- [The Kotlin client could not label a sender's mute or an unanswered request](kotlin-lacks-two-labels.md).

### Reports or a token stayed in a client's storage

- [A page in the back-forward cache kept its reports](back-forward-cache.md).
- [A hidden page stored its reports only as it hid](hidden-stash.md).
- [A rejoin at once left the frozen session's reports in storage](rejoin.md).
- [Stored reports were lost or given up without a word](stored-reports-lost-silently.md).
- [Stored reports were lost if their token had expired](stored-token-expired.md).
- [An app that was killed during a write left a token on the disk](kotlin-draft-left.md).

### The manual's recipe was wrong

- [The manual's `left_at` recipe overturned a final verdict](livekit-left-at-recipe.md).
- [A registration could keep people out, and three private fields were unchecked](livekit-manual-untrue.md).
- [The LiveKit recipe revised finals, and one dead server stopped it](livekit-left-at-overturns.md).

### Reports were not delivered, or not safely

- [A backlog never got through a slow line](backlog-on-a-slow-line.md).
- [A body that was cut short was called invalid](cut-body.md).
- [A Go client that had to post could stop for good, or start late](go-client-behind-a-proxy.md).
- [`Close` from `OnError` never returned](go-close.md).
- [The Go client took a report that the server rejects](go-out-of-range.md).
- [No fallback behind a proxy that opens the WebSocket and passes no frame](mute-socket.md).
- [One server's 503 kept the Go client from posting to another](go-never-posts.md).
- [Kotlin clients never left a broken edge](kotlin-stranded.md).
- [The Kotlin client could take a certificate for another host](kotlin-host-name.md).
- [A backlog never passed a slow line](slow-line-backlog.md).
- [The Kotlin client dialled only the first address of a name](kotlin-first-address.md).
- [Shared trouble did not wake a sender in another lane](sender-in-another-lane.md).
- [With many addresses, the browser client posted too late](browser-many-urls-late.md).
- [One address's `Retry-After` kept a client from all the others](retry-after-blocks-other-urls.md).
- [The Go client's own holes can end its session](own-holes-end-session.md). *Open.*
- [A client that posts holds its reports while it tries a socket again](posting-clients-hold-reports.md). *Open.*

## Help desks

- [The desk read only part of a chat](chat-read-in-part.md).
- [A second 429 shortened the desk's wait](desk-shortened-wait.md).
- [The desk wrote its note twice on a snoozed conversation](intercom-snoozed.md).
- [The desk's sweep missed customers who wrote again](intercom-sweep-order.md).
- [A complaint got no note if Intercom's bot had spoken first](intercom-bot-greeting.md).
- [After a burst, the desk refused every ticket for good](desk-full-for-good.md).
- [The desk gave no second note when the final named a cohort](desk-second-note-cohort.md).
- [A desk whose clock was ahead missed tickets](desk-clock-ahead.md).
- [A complaint was taken for a question on billing](desk-complaint-taken-for-billing.md).
- [A chat got its only note before the complaint was typed](desk-chat-noted-too-soon.md).
- [Imported tickets hid a new one from the sweep](desk-imported-tickets.md).
- [A complaint got no note if the desk had read its chat too early](desk-late-complaint-in-a-chat.md).
- [A question back was taken for final during an outage](desk-question-final.md).
- [A complaint in Zendesk's messaging widget got no note](zendesk-messaging.md).
- [The desk took two inconclusive verdicts for one](desk-two-inconclusive-verdicts.md).
- [The desk noted billing tickets, and missed complaints](desk-had-its-own-complaints.md).
- [The desk dropped plain complaints, and noted tickets on a password](desk-lost-complaints.md).
- [One ticket crashed the desk, again at each start](last-word-panicked-the-reader.md).

## Sign-in, keys and tokens

### The audit log missed a look-up, or kept a name

- [A refused ticket told of a person, and its audit entry named nobody](look-up-unaudited.md).
- [Audit entries that waited for a stalled reader vanished at a stop](stalled-audit-lost-at-stop.md).
- [A look-up was answered though no log had its entry](answered-off-the-record.md).
- [A name in an unused parameter reached the audit log](unused-parameter-audited.md).
- [Look-ups were answered off the record once both logs' file was deleted](deleted-log-answers.md).
- [Names in the audit log](audit-names.md).
- [A mistaken erasure wrote the name into every audit log](mistyped-name-in-audit-logs.md).
- [A rotated audit log swallowed entries and an erasure](replaced-audit-log.md).
- [An export that was closed early was audited without its room](export-cut-short-unaudited.md).
- [A node that stopped during an export logged nothing of it](export-unaudited-at-stop.md).
- [An operator's look-up was logged as the newest agent's](audit-names-newest-agent.md). *Partly open.*

### A sign-out or a removed key did not reach everywhere

- [A removed key that went on working](keys-file-group.md).
- [A stream outlived its signing key](removed-signing-key.md).
- [Signing out while the cluster is down](sign-out-in-an-outage.md).
- [A second tab went on showing a verdict after Sign out](two-tabs.md).
- [Removed keys kept working](keys-not-followed.md).
- [A sign-out at a node with other lists was not recorded](sign-out-at-another-list.md).
- [A sign-out missed a tab at another node](sign-out-misses-other-node.md).
- [A vouch undid sign-outs](vouch-undoes-sign-out.md).
- [A held ticket's refusal gave names to an agent who had signed out](held-ticket-outlives-sign-out.md).

### Somebody was let in, or kept out, wrongly

- [A `groups` claim made of objects refused everybody](groups-of-objects.md).
- [The sign-in callback read a stranger's body](oidc-body.md).
- [Claims that only UserInfo gives](oidc-userinfo.md).
- [OpenID Connect failed in the first of two tabs, and put the ticket in the proxy's log](sign-in-in-two-tabs.md).
- [The documented rotation of the signing key ended links and long tokens](signing-key-rotation.md).
- [An edge's TLS session did not resume at a node](tls-resume.md).
- [Reports were acknowledged for a room that had expired](token-life.md).
- [A wrong clock ended sessions](wrong-clock.md).
- [An edge with the nodes' keys served the operator](edge-serves-operator.md).
- [An edge with its own keys cut off every export](edge-cuts-exports.md).
- [A trailing comma let strangers sign in](lists-as-typed.md).
- [A shard with no majority locked agents out of the whole console](lost-shard-locks-agents-out.md).

## Hostile input and overload
- [A storm of tickets got reports refused](storm-refuses-reports.md).
- [A storm's probes went to copies that had no rasters](probes-left-with-a-census.md).

### One input's work or memory had no bound

- [One session's invented names had its room's questions refused](flood-of-names.md).
- [Tickets on an hour of a gallery took 6 GiB](gallery-hour-memory.md).
- [A ticket of 32 KB took 40 s to read](header-lines.md).
- [Invented lossy tracks held up other rooms' incidents](invented-lossy-tracks.md).
- [A layout was sent again for each part](layout-resend.md).
- [A lobby's timeline took over 20 s](lobby-timeline.md).
- [Twenty small floods of names had their room's timeline refused](many-floods.md).
- [A participant of 60,000 sessions held a ticket for seconds](many-sessions.md).
- [One viewer's invented tracks exhausted the nodes](many-tracks-memory.md).
- [One viewer's reports made another's ticket fail with 413](one-viewer-fails-tickets.md).
- [Overlapping reports took time that grew with their number squared](overlapping-reports.md).
- [A node's memory grows as rooms age](memory-grows-with-age.md). *Open.*
- [A ticket read all the reports of a session that invents tracks](sampled-flooder.md).
- [A timeline's memory grew with its span squared](timeline-memory.md).
- [A timeline stopped a shard's log](timeline-stops-log.md).
- [One session kept 76,000 reports waiting](waiting-unbounded.md).
- [A gallery's backlog killed every node for memory](gallery-backlog-memory.md).
- [Valid layouts took an edge past its memory](layouts-memory.md).
- [Valid registrations killed a node of 1 GiB](registrations-memory.md).
- [Every question summed the waiting reports again](waiting-reports-summed-again.md).
- [A relay's list of the affected cost the square of its rooms](list-cost-the-square.md).
- [One viewer's valid reports killed all three nodes](scattered-times-fill-memory.md).
- [One viewer's silent tracks stalled a shard for 70 s](silent-tracks-stall-shard.md).
- [Huge pages took a process past its memory limit](huge-pages-pass-the-limit.md).

### Work went on past its deadline or its caller

- [A post went on waiting after its client had left](post-outlives-client.md).
- [A body that never came held its connection](stalled-body.md).
- [Callers who stopped reading held their turns](stalled-readers.md).
- [A ticket ran past its deadline](ticket-ignores-deadline.md).

### An input was checked too little or too late

- [A note could stop its shard](edge-note.md).
- [Three reports at the highest seq ended every node](last-seq-crash.md).
- [A first stay was told to stop because a second had its session id](first-stay-refused.md).
- [A request that got 400 for its holes was saved in part](holes-saved-in-part.md).
- [Reports of a second stay were saved in the first](second-stay-saved-in-flight.md).

### An overload fed itself, or was taken for another fault

- [Tickets were told "out of reach" with every node well](busy-is-not-out-of-reach.md).
- [A lone ticket was refused for overload](lone-ticket-refused.md).
- [One token's posts passed for an overload](one-session-overload.md).
- [Starved nodes took each other for far away](starved-taken-for-far.md).
- [A storm of joins starved reports](joins-starve-reports.md).
- [Leaderships moved for a load that had gone](handover-in-an-outage.md).
- [Refusing tickets left no CPU to answer them](ticket-refusals-take-the-cpu.md).
- [Seals grew for many periods in a flood](seals-grow-in-a-flood.md).
- [The overload trial saved too little](overload-trial.md).
- [The overload trial failed six scenarios on 4.0.0](overload-trial-4.0.0.md). *Open.*
- [A full gateway failed `/livez`](livez-when-full.md).
- [A flood of tickets starved the log that stores their finals](ticket-flood-collapses.md).
- [Tickets gave way to an Apply that was not running](gave-way-to-a-waiting-apply.md).
- [The monitor's node judged every case](monitor-judged-everything.md).

## Erasures after a restore
- [A restore deleted the later meeting of a room that a false vouch had revived](restore-erases-later-meeting.md).
- [After a false vouch, a newcomer kept an erased meeting](newcomer-keeps-erased-room.md).
- [A repeated erasure spared a session that it had named](sift-spares-erased-session.md).

### A trial was taken for the cluster, or the other way round

- [An emptied node joined a trial restore](emptied-node-joins-the-trial.md).
- [A restarted edge served a trial restore](restarted-edge-serves-the-trial.md).
- [A trial's audit logs passed for the cluster's](trial-logs-pass-for-majority.md).
- [An earlier trial's logs made init refuse a good backup](trial-logs-refuse-backup.md).
- [An emptied member still joined a trial](emptied-member-among-trial-peers.md).
- [A trial's backup replaced the running cluster's](trial-backup-replaces.md).
- [An erased room stayed in a trial's folder of the archive](trial-folder-never-erased.md).
- [A restore repeated an erasure that was only rehearsed](rehearsal-erases-real-room.md).
- [A rehearsal's erasure was still repeated in a real restore](rehearsal-still-erases.md).
- [A rehearsal that could not reach its cluster took itself for the replacement](unreachable-rehearsal.md).
- [A rehearsal of the upgrade acknowledges the running cluster's reports](trial-of-the-upgrade.md).
- [A trial restore told the real webhook that an incident had ended](trial-posts-webhook.md).
- [A replacement's erasures were dropped as a rehearsal's](replacement-taken-for-rehearsal.md).
- [`init --as trial` said that the cluster "still runs on , so"](trial-names-no-node.md).
- [`--as replacement` went on refusing the old tokens](replacement-keeps-refusing.md).
- [A second rehearsal took the running cluster's tokens](second-rehearsal-takes-tokens.md).
- [A rehearsal on another machine took itself for the replacement](rehearsal-on-another-machine.md). *Partly open.*

### A vouch undid an erasure

- [The loss of two disks undid an erasure, also for later restores](vouch-undoes-erasure.md).
- [After a vouch, an erasure that was logged only by its hashes was not repeated](vouch-skips-hashed-erasure.md).
- [After a vouch, a large room's erasure took early registrations for a later meeting](vouch-spares-large-room.md).
- [After a vouch, an erased room stayed in the archive](vouch-leaves-erased-in-archive.md).
- [A node with a damaged note of a vouch served erased names](damaged-vouch-file.md).
- [A withheld shard still gave its votes](relay-page-shows-erased-room.md).
- [`erase repeat` never finished, or refused long logs](repeat-never-finishes.md).
- [After a vouch, an erased lane stayed if its room had been used again](reused-room-keeps-erased-lanes.md).
- [After a vouch, an erasure that had found only notes was not repeated](notes-only-erasure-skipped.md).
- [After a false vouch, older erasures were not repeated](repeats-reach-too-little.md).

### A restore did not repeat an erasure as it was made

- [After a full disk, `erase again` made no erasure, or missed one](audit-log-on-a-full-disk.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [`erase again` left a name in a session that was registered ahead](erase-again-ahead.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [A late `erase again` removed a later meeting, or left the earlier one](erase-again-late.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [`erase again` repeated nothing once the regular backup had replaced its file](erase-again-later-backup.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [A repeat deleted verdicts that were issued after the erasure](erase-again-later-notes.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [`erase again` passed over erasures in the process's log](erase-again-log.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [After `erase again`, a `left_at` brought the name back](erase-again-name.md). *Partly superseded by [numbered-erasures](../numbered-erasures.md).*
- [A late `erase again` left an erased meeting that shared a lane with a later one](erase-again-shared-lane.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [`erase again` gave up at the first 429](erase-gives-up.md).
- [`erase again` took a meeting that the erasure had spared](erasure-dated-late.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [An erasure that got 404 was not repeated after a restore](erasure-of-what-has-expired.md). *Partly superseded by [numbered-erasures](../numbered-erasures.md).*
- [`erase again` took a renewed name if the backup closely followed its registration](renewal-after-a-fresh-backup.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [A room that was made as a restored cluster started counted as restored](room-made-as-a-restore-starts.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [`erase again` missed the erasures in a rotated audit log](rotated-audit-log.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [A power cut could take an erasure's audit entry](unsynced-erasure-entry.md). *Superseded by [numbered-erasures](../numbered-erasures.md).*
- [A restore from logs with only hashes left no tombstones](repeat-by-hashes-left-no-tombstone.md).
- [After a restore, a renewal brought an erased name back](restore-forgets-erased-sessions.md).
- [A restore refused audit logs that had been truncated under their writer](truncated-log-stops-restore.md).
- [A restore misses the erasures that got 404 before 3.1.0](unlogged-erasures.md).
- [A `left_at` after a restore stores a name that an earlier release erased](old-erasure-has-no-sessions.md).
- [A restored cluster served nothing if a very large room had been erased since the backup](restore-after-large-erasure.md).

## Erasure and expiry

### A later or concurrent write brought erased data back

- [Renewing a token brought back the names of an erased room](renewal-reloads-erased-room.md).
- [A link made during an erasure kept the name](erase-race.md).
- [Erasing a room let an erased name back in](erased-name-reloaded.md).
- [A registration that an erasure overtook brought names back](overtaken-registration.md).
- [An added shard stored an erased name](added-shard-stores-erased-name.md).
- [An ordinary repeat stored an erased name again](erased-name-renewed.md).
- [A `left_at` brought erased sessions into the next meeting](left-at-in-reused-room.md).
- [Registrations that had failed brought erased rooms back](paused-gateway-revives-erased.md).

### An erasure or an expiry missed a copy

- [Stored finals kept erased names, went missing, and were never compared](earlier-final.md).
- [An erasure that got 404 missed a copy that was set aside](erasure-misses-aside.md).
- [Expired names stayed in the log while a node was dead](expired-in-the-log.md).
- [`erase person` missed a long stay](long-stay-keeps-its-name.md).
- [A name that was given as an id stayed on the disks](mistyped-name-in-the-log.md).
- [An erased room stayed in a pack that was put back](pack-put-back.md).
- [A room had two homes](two-homes.md).
- [A crashed session's last reports were exported past the retention](waiting-past-the-retention.md).
- [A slow export served an erased room to its end](export-outlives-erasure.md).
- [Packs from after the backup kept an erased room](packs-after-backup-unerased.md).
- [An unfinished upload kept an erased room](upload-keeps-erased.md).
- [A fast clock kept other rooms' expired reports on the disks](fast-clock-pins-history.md).
- [A repeated ticket gave a name that had expired](expired-name-in-verdict.md).

### An erasure or an expiry took too much

- [Restored rooms expired when a node was added](grown-expiry.md).
- [An issued verdict went with its idle room](issued-goes-with-its-room.md).
- [An erasure that had failed removed the room's next meeting](late-erase.md).
- [After the retention was lengthened, a past room was acknowledged and never served](longer-retention.md).
- [A retried `erase room` erased the next meeting](retried-erasure.md).
- [Erasing anybody removed other customers' links](sweep-takes-other-links.md).
- [A paused node made an abandoned erasure later](paused-node-erases-later.md).
- [An earlier release's erasure dropped a new stay](old-erasure-voids-new-stay.md).
- [An earlier release's erasure still dropped a stay of the next meeting](old-erasure-voids-batched-stay.md).
- [`erase --data` erased the cluster of `FREEZEFRAME_URL`](data-flag-ignored.md).
- [An earlier erasure took a later stay's `left_reason`](later-stay-loses-reason.md).
- [The repeat of an erasure deleted later verdicts and links](repeat-takes-later-verdicts.md).

### An erasure failed, or was answered wrongly

- [A ticket was told that somebody was absent whose name was half erased](half-erased-name-absent.md).
- [A proxy's page passed for success](erase-redirect.md).
- [Erasing a name made an expired room answer again](erasure-revives-expired-room.md).
- [`erase person` never ended for somebody in many rooms](erase-person-never-ends.md).
- [`erase room` gave up at once when the cluster was partly away](erase-room-without-a-time.md).
- [A registration at an edge got 403 beside an erasure](edge-refused-beside-an-erasure.md).
- [A repeat of an erased session got 409](erased-session-gets-409.md).
- [A very large room could not be erased](large-room-not-erased.md).

## Backups and the archive

- [The backup from before an upgrade restored a stranger](restore-of-the-upgrades-backup.md).
- [A restore took its settings from old flags](restore-takes-stale-flags.md).
- [A hand-over to the wrong cluster deleted a folder's packs](hand-over-to-a-stranger.md).
- [An erased room waited for a hand-over of which nothing told](orphans-wait-unannounced.md).
- [An archive whose mount goes](archive-gone.md).
- [A restored cluster's backups failed for what had merely expired](backup-after-expiry.md).
- [A backup left out the rooms behind a damaged index](backup-behind-damage.md).
- [A backup outlived its packs](backup-outlives-packs.md).
- [A backup waited for ever at a paused node](backup-paused.md).
- [A backup replaced a link or a pipe](backup-to-a-link.md).
- [A review of hand-over](hand-over.md).
- [`sudo freezeframe hand-over` locked the nodes out of a file archive](hand-over-as-root.md).
- [A moved archive kept expired packs for ever](moved-archive.md).
- [A pack without a Content-Length](no-length.md).
- [A lane without blocks while they came back from the archive](refill-race.md).
- [A restored node needed its backup for ever](restore-flag.md). *Superseded by [init](../init.md).*
- [After a restore, a token reported to another room](restored-token.md).
- [A backup of 1.0.0 was restored with a shorter retention than it had](retention-of-an-old-backup.md).
- [A pack that was cut short was never deleted](short-pack.md).
- [One node with another archive](wrong-archive.md).
- [A backup lost the news of late reports](backup-beside-a-hung-node.md).
- [A backup gave up at a short stall](backup-gives-up-at-a-stall.md).
- [`backup` replaced any ZIP file](backup-replaces-a-zip.md).
- [Status was well while the archive, a seal or the audit log failed](status-misses-failing-work.md).
- [A backup of 3.1.0 was taken for any cluster's](old-backup-fits-any-cluster.md).
- [`status` was content while the archive was left out](status-well-without-archive.md).
- [`backup` replaced another cluster's backup from before 4.0.0](backup-replaces-old-stranger.md).
- [`status` missed an archive that hung](status-misses-hung-archive.md).
- [A restore ended every session that was registered since the backup](restore-ends-live-sessions.md).
- [A backup silently lacked what a shorter retention deleted while it ran](backup-lacks-what-expires-meanwhile.md).
- [`hand-over` was allowed ten minutes after the old cluster's last pack](hand-over-too-soon.md).
- [A trial that could not read its archive was called well](trial-status-misses-archive.md).

## Exports and recordings

- [A formula behind a semicolon](csv-formulas.md).
- [A report from the first minute of 1970](epoch-clock.md).
- [An export with evidence did not end](evidence-export-endless.md).
- [diagnose refused the cluster's own export](evidence-unreadable.md).
- [An export gave another digest once earlier reports had expired](expired-neighbour.md).
- [A recording of a partly expired span got 200](expired-export.md).
- [A recording rounded fractions to thousandths](fractions-rounded.md).

## Replication and membership
- [The upgrade deleted sessions that were registered again after a vouch](upgrade-sifts-repeated-sessions.md).
- [An upgrade soon after a vouch gave up lanes that a later one would have kept](vouch-just-before-the-upgrade.md).

### A copy was trusted, or distrusted, wrongly after a restart or a vouch

- [A crash after a rolling restart waited for a vouch](crash-after-rolling.md).
- [A copy that a vouch left out answered reads](forked-read.md).
- [A learner ahead of both voters left a shard with no leader](learner-floor.md).
- [A node was ready while its leaving voter was empty](leaving-ready.md).
- [An emptied copy stopped waiting for a peer that was leaving](leaving-witness.md).
- [A restarted node was ready while it still depended on one peer](ready-while-anchored.md).
- [A planned restart waited for a vouch while a dead node was replaced](restart-during-move.md).
- [A copy deleted its history before it had fetched any](right-vouch-deletes.md).
- [An anchor that a vouch had overruled was handed back](stale-anchor.md).
- [A copy stayed anchored to one that had moved away](stranded-anchor.md).
- [A vouch revived the old cluster beside the restored one](vouch-after-a-restore.md). *Partly superseded by [init](../init.md).*
- [A vouch for a damaged log lost data unasked](vouch-damaged-log.md).
- [A vouch for one node rolled back the other two](vouch-rollback.md).
- [Erasures held up the vouch that would end an outage](vouch-starved.md).
- [No vouch helped a copy that had missed a move](vouch-after-a-missed-move.md).
- [A returning node was ready while its peers still ignored it](ready-while-ignored.md).
- [`status` said nothing of the waits around a vouch](status-hides-a-vouchs-waits.md).
- [A node crashed just when it needed a vouch](stranded-copy-panics.md).
- [A vouch that was refused gave data up later](refused-vouch-kept.md).
- [Leaders stood again for a loss that had not happened](overtaken-rejection.md).
- [After a vouch, a new meeting met an erased one's tombstones](vouch-meets-erased-lanes.md).
- [After a vouch, acknowledged reports were in no recording](vouch-orphans-lanes.md).
- [Two healthy nodes wait for a third that held an anchor](majority-stays-stranded.md). *Partly open.*
- [After a false vouch, renewals doubled sessions](false-vouch-doubles-sessions.md). *Partly open.*
- [A vouch deleted lanes on shards that had lost nothing](vouch-disowns-sound-lanes.md).
- [A vouch still orphaned the lanes that 5.0.0 had made](vouch-orphans-lanes-of-5.md).

### An empty node founded or joined the wrong cluster

- [The founders of a grown cluster founded a second one](founders-of-a-grown-cluster.md). *Superseded by [init](../init.md).*
- [A founder on a disk from when it was alone split the cluster](old-founder.md). *Partly superseded by [init](../init.md).*
- [An empty node on a former member's machine joined the cluster](poll-invites-former-member.md).
- [A node with an old map drew empty machines into its cluster](stale-caller-invites.md).

### A node or a clock was misjudged from afar

- [A long first call was taken for a silent node](bad-proposals.md).
- [Neighbours with one wrong time server outvoted the cluster](clock-ring.md).
- [A node that restarted behind a broken link was found too late](detour-pause-refuses.md).
- [A node took itself for far away, and refused tickets](node-far-from-itself.md).

### A move, a seal or a change of settings went wrong

- [A change of settings that was held up could undo a later one](held-change.md).
- [Acknowledged settings did not hold yet](settings-lag.md).
- [A move that was turned back to a dead node never ended](turn-back.md).
- [`status` said "0 moving" before a removal had begun](zero-moving.md).
- [Two copies reached different states from one log](copies-differ-by-their-seals.md).
- [Replacing nodes destroyed reports that they still kept](moves-drop-kept-blocks.md).
- [One broken link stopped a drain or a rebuild for good](broken-link-stops-rebuild.md).

## Disks, panics and hangs

- [Two gaps in durable directories](durable-directories.md).
- [A few failed reads on every node lost acknowledged reports](failed-reads-cut-the-log.md).
- [A lone node with a bad segment header could not be vouched for](lone-header.md).
- [A panic in Apply ended every node that held the shard](panic-in-apply.md).
- [A panic in a round of questions ended the process](panics-in-a-round.md).
- [A purge that hung for ever](purge-hang.md).
- [A panic in a seal ended the node](seal-panic.md).
- [Readers kept a purge, and so every commit, waiting](starved-purge.md).
- [A node that would not stop](stop-hangs.md).
- [A leader that could not seal stopped its shard](leader-cannot-seal.md).
- [`status` called a shard leaderless between two leaders](status-during-hand-over.md).

## Upgrades and releases

- [Dead links in a release's archive](archive-links.md).
- [An upgrade from 3.0.0 left incidents and finals behind](incidents-across-new-rules.md).
- [A short cut in mid-upgrade locked the old edges out](old-edge-cut-off.md). *Partly superseded by [gateway-clocks](../gateway-clocks.md) and [one-stop-upgrade](../one-stop-upgrade.md).*
- [One damaged pack stopped the count after an upgrade](recount-behind-a-lost-pack.md).
- [People could not be searched for during an upgrade from 2.0.0](stays-in-an-upgrade.md). *Superseded by [one-stop-upgrade](../one-stop-upgrade.md).*
- [Slide shows were refused during an upgrade](upgrade-refuses-slide-shows.md). *Superseded by [one-stop-upgrade](../one-stop-upgrade.md).*
- [A timeline during an upgrade did not say that it lacked other rooms](upgrade-timeline.md). *Superseded by [one-stop-upgrade](../one-stop-upgrade.md).*
- [Incidents from before an upgrade stayed as release 2.0.0 had judged them](upgraded-incidents.md).
- [Rooms stored by 1.0.0 had no votes](upgraded-rooms-have-no-votes.md).
- [An upgrade of the chart stopped a second node](chart-stops-second-node.md).
- [After an upgrade, the allowance ran before any edge was back](upgrade-edges-last.md).
- [The upgrade marked timely reports as late](upgrade-makes-late.md).
- [A shard waited for ever if two disks were lost during the upgrade](upgrade-outlives-its-origin.md).
- [Final incidents changed in an upgrade, and stayed final](incidents-changed-in-silence.md).
- [`helm rollback` stopped nodes that held copies](rollback-stops-members.md).
- [Nodes of another release missed a restore](old-nodes-miss-the-restore.md).
- [A provider's fault from before the upgrade stayed sixteen senders' faults](old-rooms-lack-cohort-marks.md).
- [Edges that paused for 8 s were shut out](paused-edges-shut-out.md).
- [The pass after an upgrade kept a page for each scattered report](recount-fills-memory.md).
- [One short report stopped a shard's seals for good](short-report-stops-seals.md).
- [An edge that paused just as a quick roll began was shut out](edge-paused-before-roll.md).
- [A vouch long before the upgrade was never mended](vouch-long-before-the-upgrade.md).

## Tests and the fault harness

- [The property test of mutes excused too much](mute-property-too-loose.md).
- [Three tests of erasure failed on a loaded machine](unsteady-erasure-tests.md).
- [A test on simulated time crashed the runtime](due-timers-in-a-bubble.md).
- [False alarms of `drive` and `reuse`](false-alarms-of-two-drills.md).
- [The fault harness passed a release that lost data](harness-blind-spots.md).
- [False alarms of the fault harness](harness-false-alarms.md).
- [The harness took an export that an erasure broke off for a slow recovery](harness-export-beside-name-erasure.md).
- [The harness let a planted relay be `inconclusive`](planted-relay-may-be-inconclusive.md).
- [The membership tests starved each other](starved-membership-tests.md).
- [Tests failed when the disk stalled](tests-on-a-stalled-disk.md).
- [Six fixes' tests had never been seen to fail](tests-seen-to-fail.md).
- [Two live scenes on mediasoup failed now and then](unsteady-browser-scenes.md).
- [A machine's stalls failed two browser scenes](browser-scenes-on-a-stalled-machine.md).
- [The upgrade's tests began to fail at a certain hour](fixture-tokens-expired.md).
- [A test of memory failed one run in six](first-question-pays.md).
- [A restore in a test found another test on its old port](freed-port-answers-a-restore.md).
