package rules

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// juryMarginMs around a lead is part of a juror's ticket, as they date it a little differently.
const juryMarginMs = 2000

// Testimony is what a ticket says of one fault. Those of several tickets on the same fault join into one.
type Testimony struct {
	verdict.Shared
	Suspects []verdict.Blame
	// Witnesses are those that one of the tickets lists.
	Witnesses []verdict.Witness
	// Tags has those of the people who are blamed or suspected.
	Tags  map[string]report.Tags
	Fault fault.Fault
	// presumed says that a sender is blamed only for want of a case against their relay.
	presumed bool
	// doubted is the stretch in which the juror's relay may have failed its viewers one at a time.
	doubted clock.Span
	// juror is the first of those who said it.
	juror
}

// examine returns what a person's tickets on the time of a lead say of each fault then.
func (j *jury) examine(who juror) (said []Testimony, err error) {
	defer func() {
		if apierr.Is(err, apierr.TooLarge) {
			said, err = nil, nil // one person's reports must not cost the room its episodes
		}
	}()
	lead, span := who.lead, who.lead.Span
	if !lead.Rest {
		span = span.Widen(juryMarginMs, juryMarginMs)
	}
	ticket, v, err := j.ticketOf(who.participant, span)
	if err != nil {
		return nil, err
	}
	if len(ticket.findings) == 0 && v.End > v.Start && !lead.Counted {
		return []Testimony{j.testifyUnconnected(ticket, v, who)}, nil
	}
	// A ticket judges only its worst episodes, so one on all the time after an open lead could pass over the lead's own.
	// What goes on where the counts show nothing, as after a crash, therefore gets a ticket of its own.
	if until := ticket.lostUntil(lead); lead.Open && until > lead.Span.To+episode.LullMs {
		goesOn := func(f *finding) bool { return f.span.To > lead.Span.To+episode.LullMs }
		if said, err = ticket.testimonies(v, who, func(f *finding) bool { return f.span.Overlaps(lead.Span) && !goesOn(f) }); err != nil {
			return nil, err
		}
		if until >= episode.Reads(span).To-window.Reach {
			until = max(until, j.Span.To)
		}
		if ticket, v, err = j.ticketOf(who.participant, clock.Span{From: span.From, To: until}); err != nil {
			return nil, err
		}
		later, err := ticket.testimonies(v, who, func(f *finding) bool { return goesOn(f) && f.span.From <= lead.Span.To+episode.LullMs })
		return append(said, later...), err
	}
	// A lead may be a small part of their episode, and the verdict on a part may differ from that on the whole.
	if !lead.Rest && len(ticket.findings) > 0 {
		if whole := ticket.findings[0].span.Intersect(j.Span); whole.Length() > 2*whole.Intersect(span).Length() {
			if ticket, v, err = j.ticketOf(who.participant, span.Cover(whole)); err != nil {
				return nil, err
			}
		}
	}
	return ticket.testimonies(v, who, func(f *finding) bool { return f.span.Overlaps(lead.Span) })
}

// lostUntil returns until when the person lost a lead's senders, from its time on and as far as their ticket reads.
func (q *evaluation) lostUntil(lead *Lead) (until int64) {
	senders := lead.Senders()
	for _, e := range q.Episodes {
		if slices.Contains(senders, e.From) && e.Span.Overlaps(lead.Span.Widen(0, episode.LullMs)) {
			until = max(until, e.Span.To)
		}
	}
	return until
}

// testimonies words some of the findings of a ticket, whose verdict is given.
func (q *evaluation) testimonies(v *verdict.Verdict, who juror, wanted func(*finding) bool) (said []Testimony, _ error) {
	for i, f := range q.findings {
		// A juror's own audience is for that audience's tickets to tell of, unless the verdict is on it.
		if !wanted(f) || i > 0 && f.facts.Viewer == nil {
			continue
		}
		if i > 0 && f.Side != verdict.Viewer {
			v = new(verdict.Verdict)
			if _, err := q.callWitnesses(v, f, listedWitnesses); err != nil {
				return nil, err
			}
		}
		said = append(said, q.testify(f, v, who))
	}
	return said, nil
}

func (j *jury) ticketOf(participant string, span clock.Span) (*evaluation, *verdict.Verdict, error) {
	room := Heeding(jurorsRoom{j.Room, participant}, episode.LateIn(j.Room))
	ticket := newEvaluation(room, participant, span.Intersect(j.Span))
	v, err := ticket.judge(Options{Others: j.Others, Audience: j.audience, Panel: j.ofPanel})
	return ticket, v, err
}

// testify words a finding as the room's, with the counts of the verdict that is on it.
func (q *evaluation) testify(f *finding, counted *verdict.Verdict, who juror) Testimony {
	span, lead := f.span, who.lead
	if dated, alike := lead.Dated(f.senders(), span); alike {
		span.From = dated.From
		// It may have gone on where the counts show nothing.
		if !lead.Open {
			span.To = dated.To
		}
	}
	// A bout of a chronic relay stands for all the time by which its verdict convicts or suspects the relay, as far as the juror was there.
	if viewer := f.facts.Viewer; (f.rule == ruleChronic || f.rule == ruleChronicElsewhere) && viewer != nil {
		stay := viewer.Reports[0].Interval().Cover(viewer.Reports[len(viewer.Reports)-1].Interval())
		span = span.Cover(f.stretch.Intersect(stay))
	}
	t := Testimony{Suspects: f.suspects, Witnesses: counted.Witnesses, Fault: q.faultOf(f), presumed: f.Side == verdict.Sender && acquittalProvesLittle(f.facts), juror: who}
	if f.rule == ruleChronicElsewhere {
		t.doubted = f.stretch
	}
	t.Fault.Span, t.Tags = span.Cover(f.span), map[string]report.Tags{}
	for _, b := range append([]verdict.Blame{f.Blame}, f.suspects...) {
		if who := q.Senders[b.Culprit]; who != nil && b.Side != verdict.Relay {
			t.Tags[b.Culprit] = who.SessionAt(f.span).Session.Tags
		}
	}
	t.Shared = verdict.Shared{
		Blame: f.Blame, Start: span.From, End: span.To, Affected: counted.Affected, Compared: counted.Compared, Rule: f.rule.name, Senders: f.sendersLost(),
		Sentence: q.wordsFor(f, counted.Affected, counted.Compared).fill(f.rule.sentence),
	}
	if there := f.turnoutOn(f.facts.Link.Relay); strings.Contains(f.rule.sentence, "{on relay}") {
		t.AffectedThere, t.ComparedThere = there.Affected, there.Compared
	}
	return t
}

// faultOf returns what a finding claims, and whom else its culprit can have reached.
func (q *evaluation) faultOf(f *finding) (found fault.Fault) {
	switch f.Side {
	case verdict.Sender:
		found.Senders = []string{f.Culprit}
	case verdict.Relay:
		found.Relay = f.Culprit
	case verdict.Viewer:
		found.Private = true
	default:
	}
	for _, s := range f.episodes {
		feed := fault.Feed{From: s.From, Relay: s.Link.Relay}
		if s.Viewer != nil {
			// A sender whose line failed both ways lost others too, and their neighbours did not.
			alone := found.Private || f.suspected(verdict.Viewer) || f.Side == verdict.Sender && s.From != f.Culprit
			found.Claims = append(found.Claims, fault.Claim{Participant: q.Person, Feed: feed, Span: s.Span.Intersect(fault.Aftermath(f.span)), Alone: alone})
		}
		if f.Side == verdict.Sender || found.Private {
			continue
		}
		found.Feeds = append(found.Feeds, feed)
		// A fault at a sender's end of the way reaches their viewers on other relays too.
		if f.Side == verdict.Relay && !slices.Contains([]string{f.Culprit, ""}, s.StatsOf(q.Senders[s.From], s.CoreSpan()).Relay) {
			continue
		}
		for _, there := range f.turnouts {
			if 2*there.Affected >= there.Compared && there.Affected > 0 {
				found.Feeds = append(found.Feeds, fault.Feed{From: s.From, Relay: there.Relay})
			}
		}
	}
	return found
}

// span is the listed episode's.
func (t *Testimony) span() clock.Span { return clock.Span{From: t.Start, To: t.End} }

type jurorsRoom struct {
	Room
	participant string
}

func (r jurorsRoom) Round(q Question) (Answer, error) {
	q.Juror = cmp.Or(q.Juror, r.participant)
	return r.Room.Round(q)
}
