package rules

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// An audience's counts say less than a viewer's own reports do: not whether packets were lost or never came, nor what the others were spared.
// So a shared episode that the counts do not settle goes to a jury, which is the tickets of the first few viewers who were hit.

const (
	jurors = 3
	// mostJuries bounds what one search spends on tickets.
	mostJuries = 8
	// juryMarginMs around an episode is part of a juror's ticket, as a viewer dates it a little differently.
	juryMarginMs = 2000
)

// appeal returns the shared episodes of some findings as the juries leave them, and with those that only a jury finds in the groups.
func (q *evaluation) appeal(shared []verdict.Shared, findings []*finding, groups []*episode.Group, others relayvote.Others) (kept []verdict.Shared, _ error) {
	juries := 0
	hear := func(g *episode.Group, e *episode.Episode) (*verdict.Shared, error) {
		if juries++; juries > mostJuries {
			return nil, nil
		}
		return q.hearJury(g, e, others)
	}
	var overruled []verdict.Shared
	for i, f := range findings {
		s := shared[i]
		if f.settles(&s) {
			kept = append(kept, s)
			continue
		}
		found, err := hear(f.group, f.facts.Episode)
		if err == nil && found != nil && found.Side == verdict.Inconclusive && s.Side == verdict.Sender {
			found, err = q.hearSender(f, found, others)
		}
		switch {
		case err != nil:
			return nil, err
		case found == nil || !overrules(found, &s):
			kept = append(kept, s)
		case found.Side != verdict.Viewer:
			found.Start, found.End = s.Start, s.End
			overruled = append(overruled, *found)
		}
	}
	for _, s := range overruled {
		kept = withShared(kept, s)
	}
	for _, g := range groups {
		e := g.Episodes[0]
		if !mayBeShared(g) || slices.ContainsFunc(kept, func(s verdict.Shared) bool { return tellsOf(&s, e) }) {
			continue
		}
		found, err := hear(g, e)
		if err != nil {
			return nil, err
		}
		if found != nil && (found.Side == verdict.Relay || found.Side == verdict.Sender && found.Affected >= episode.Several) {
			kept = withShared(kept, *found)
		}
	}
	return kept, nil
}

// settles reports whether the counts are enough for a finding's shared episode.
func (f *finding) settles(s *verdict.Shared) bool {
	if f.group.Glimpsed(f.facts.From) {
		return false
	}
	// A sender who fled to another relay is a witness too, and among few may tip the count. Those who were hit already may have another's fault.
	// Frames that were never made hit everybody, and a jury would be drawn only from those who also had such a fault.
	fewFled := f.rule == ruleRelayDied && s.Affected < crowd
	return s.Side != verdict.Inconclusive && s.Affected >= episode.Several && !fewFled && (s.Side != verdict.Sender || f.pictureUnmade() || !f.facts.forestalled())
}

// mayBeShared reports whether a group that the counts make nothing of is worth a jury.
func mayBeShared(g *episode.Group) bool {
	e, all := g.Episodes[0], turnoutOf(g)
	if !e.OfMinority() {
		// Nobody is compared on a track that its sender's reports show to be idle, as those of a dead device do.
		// A call has too few for several to be hit, and the counts make nothing of one that was hit from its first report on.
		return all.Affected >= min(all.Compared, episode.Several)
	}
	// A mild loss hits few in any one second, and most in the end.
	return slices.ContainsFunc(g.Answer.Turnouts, func(t window.Turnout) bool {
		return t.Relay == e.Link.Relay && t.Affected >= episode.Several && 2*t.Affected > t.Compared
	})
}

// overrules reports whether a jury's finding takes the place of the counts'.
func overrules(jury, counts *verdict.Shared) bool {
	switch jury.Side {
	case verdict.Inconclusive:
		return counts.Side != verdict.Inconclusive && counts.Rule != ruleRelayRooms.name
	case verdict.Viewer:
		return counts.Side != verdict.Inconclusive
	}
	return jury.Blame != counts.Blame
}

// hearSender returns a jury's doubt of a sender's blame, or nil if the sender's own ticket has none.
func (q *evaluation) hearSender(f *finding, doubt *verdict.Shared, others relayvote.Others) (*verdict.Shared, error) {
	own, _, err := q.ticketOn(f.facts.Episode, f.Culprit, Options{Others: others, Audience: turnoutOf(f.group).Compared})
	if err != nil || own != nil && own.Blame == f.Blame {
		return nil, err
	}
	return doubt, nil
}

// tellsOf reports whether a shared episode is about the same sender as an audience's, and about half of its time or more.
func tellsOf(s *verdict.Shared, e *episode.Episode) bool {
	return slices.Contains(s.Senders, e.From) && 2*e.CoreSpan().Intersect(clock.Span{From: s.Start, To: s.End}).Length() >= e.CoreSpan().Length()
}

// withShared adds an episode, unless its culprit has one then. That one grows to cover it.
func withShared(all []verdict.Shared, s verdict.Shared) []verdict.Shared {
	i := slices.IndexFunc(all, func(o verdict.Shared) bool {
		return o.Side == s.Side && o.Culprit == s.Culprit && o.Start < s.End+episode.LullMs && s.Start < o.End+episode.LullMs
	})
	if i < 0 {
		return append(all, s)
	}
	senders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(all[i].Senders, s.Senders))))
	start, end := min(all[i].Start, s.Start), max(all[i].End, s.End)
	if s.Affected > all[i].Affected {
		all[i] = s
	}
	all[i].Start, all[i].End, all[i].Senders = start, end, senders
	return all
}

// hearJury returns what most jurors' tickets say of an audience's episode, or nil if they disagree. Viewers who each blame their own side agree.
func (q *evaluation) hearJury(g *episode.Group, e *episode.Episode, others relayvote.Others) (*verdict.Shared, error) {
	on := subject{Group: g, Relay: e.Link.Relay}
	hit, known := q.further.peers[on]
	if !known {
		sampled, err := q.PeersOn([]subject{on})
		if err != nil {
			return nil, err
		}
		hit = sampled[on]
	}
	var jury []string
	for _, p := range hit {
		if who := p.Session.Participant; len(jury) < jurors && who != e.From && !slices.Contains(jury, who) {
			jury = append(jury, who)
		}
	}
	votes, most := map[verdict.Blame]int{}, 0
	for i := 0; i < len(jury) && 2*(most+len(jury)-i) > len(jury); i++ {
		said, asViewer, err := q.ticketOn(e, jury[i], Options{Others: others, Audience: turnoutOf(g).Compared})
		if err != nil {
			return nil, err
		} else if said == nil || !asViewer {
			continue
		}
		if said.Side == verdict.Viewer {
			said.Blame = verdict.Blame{Side: verdict.Viewer}
		}
		votes[said.Blame]++
		if most = max(most, votes[said.Blame]); 2*most > len(jury) {
			return said, nil
		}
	}
	return nil, nil
}

// ticketOn returns what a person's ticket on the time of an audience's episode says of it, or nil if it is about something else.
func (q *evaluation) ticketOn(e *episode.Episode, participant string, opt Options) (_ *verdict.Shared, asViewer bool, _ error) {
	ticket := newEvaluation(Heeding(jurorsRoom{q.Room, participant}, q.Late), participant, e.Span.Widen(juryMarginMs, juryMarginMs).Intersect(q.Span))
	opt.lostOf = e.From
	v, worst, err := ticket.judge(opt)
	switch {
	case apierr.Is(err, apierr.TooLarge):
		return nil, false, nil // one person's reports must not cost the room its episodes
	case err != nil:
		return nil, false, err
	case worst == nil || worst.rule == ruleRelayWithheld:
		return nil, false, nil
	}
	said := ticket.sharedOf(worst, v.Affected, v.Compared)
	if !tellsOf(&said, e) {
		return nil, false, nil
	}
	said.Start, said.End = e.Span.From, e.Span.To
	return &said, worst.facts.Viewer != nil, nil
}

type jurorsRoom struct {
	Room
	participant string
}

func (r jurorsRoom) Round(q Question) (Answer, error) {
	q.Juror = cmp.Or(q.Juror, r.participant)
	return r.Room.Round(q)
}
