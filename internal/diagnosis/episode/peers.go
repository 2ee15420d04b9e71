package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Peers is what the room's sessions on one relay say of their own way to it during an episode.
// A sender cannot tell its uplink from its relay. They can: a relay that is overloaded delays them too,
// and one that has stopped answers none of them.
type Peers struct {
	// Attached counts those that were reporting from the relay just before the episode.
	Attached int
	// Links has the first few by session id, so that everybody who asks about an episode gets the same.
	Links []PeerLink
}

// PeerLink is one session's way to the relay.
type PeerLink struct {
	Link
	Session *report.Session
	account *account.Account
	// Timed says that its reports have a round trip from before the episode and one from during it.
	Timed bool
	// Answers is of the reports in which it got no media at all.
	Answers
}

// Answers counts the round trips that a session measured in some of its reports. A round trip goes stale until the relay answers.
type Answers struct {
	// Seen is how many, and Due how many there would have been at its usual pace. Both are in thousandths.
	Seen, Due int64
	// Ms is the time of those reports.
	Ms int64
}

// PeersQuestion names a relay and an episode's time.
type PeersQuestion struct {
	Relay string
	Span  clock.Span
	// CountOnly leaves out the links, and saves a round.
	CountOnly bool
}

// PeersOn answers each question, in at most two rounds.
func (q *Search) PeersOn(questions []PeersQuestion) ([]Peers, error) {
	var query window.Query
	limits := q.Reads.Widen(-window.Blur, -window.Reach)
	for _, asked := range questions {
		attached := window.Attached{Relay: asked.Relay, At: min(max(asked.Span.From-gapMs, limits.From), limits.To), Until: q.Reads.To}
		if !asked.CountOnly {
			attached.Limit = sampledPeers
		}
		query.Attached = append(query.Attached, attached)
	}
	answer, err := Ask(q.Room, &query)
	if err != nil {
		return nil, err
	}
	var people []string
	var ends clock.Span
	for i, attached := range answer.Attached {
		for _, a := range attached.First {
			people, ends = append(people, a.Participant), ends.Cover(questions[i].watched().Widen(baselineMs, feedbackMs))
		}
	}
	slices.Sort(people)
	accounts, err := q.fetch(slices.Compact(people), ends)
	if err != nil {
		return nil, err
	}
	all := make([]Peers, len(questions))
	for i, attached := range answer.Attached {
		all[i].Attached = attached.Count
		for j := range accounts {
			if a := &accounts[j]; slices.ContainsFunc(attached.First, func(at window.Attendee) bool { return at.Session == a.Session.ID }) {
				all[i].Links = append(all[i].Links, peerLinkOf(a, questions[i].watched()))
			}
		}
	}
	return all, nil
}

// watched is as much of the episode as the links are read for.
func (p PeersQuestion) watched() clock.Span {
	return clock.Span{From: p.Span.From, To: min(p.Span.To, p.Span.From+PeersMs)}
}

func peerLinkOf(a *account.Account, span clock.Span) PeerLink {
	p := PeerLink{Link: linkOf(a, span, false), Session: &a.Session, account: a, Answers: answersOf(a, span, gotNothing)}
	p.Timed = slices.ContainsFunc(a.Reports, func(r account.Placed) bool {
		return r.Interval().Overlaps(span) && (r.RTT.Known() && p.UsualRTT > 0 || r.Responses.Known())
	})
	return p
}

// ViewersAnswers is of the viewer's own reports in which they got no media at all.
func (s *Episode) ViewersAnswers() Answers { return answersOf(s.Viewer, s.CoreSpan(), gotNothing) }

// Watches reports whether the session ever listed a track of one of these senders.
func (p *PeerLink) Watches(senders []string) bool {
	return slices.ContainsFunc(p.account.Reports, func(r account.Placed) bool {
		return slices.ContainsFunc(r.Received, func(t report.Received) bool { return slices.Contains(senders, t.From) })
	})
}

// answersOf counts the answers in those of a span's reports that pass the test. The usual pace is that of the earlier ones that do not.
func answersOf(a *account.Account, span clock.Span, counts func(*account.Placed) bool) (found Answers) {
	var usual, usualMs int64
	weight := int64(1000)
	for i := 1; i < len(a.Reports); i++ {
		before, r := &a.Reports[i-1], &a.Reports[i]
		interval := r.Interval()
		if before.Seq != r.Seq-1 || !r.RTT.Known() && !r.Responses.Known() || interval.To < span.From-baselineMs || interval.From >= span.To {
			continue
		}
		var answered int64
		if r.Responses.Int() > 0 || !r.Responses.Known() && before.RTT.Known() && r.RTT != before.RTT {
			answered = 1
		}
		switch counted := counts(r); {
		case counted && interval.Overlaps(span):
			found.Seen, found.Ms = found.Seen+answered, found.Ms+interval.Length()
		case !counted && interval.To <= span.From:
			usual, usualMs = usual+answered, usualMs+interval.Length()
		}
		if r.Responses.Known() {
			// Checks come like clockwork, but two round trips in a row are often the same. So a missed check says twice as much.
			weight = 2000
		}
	}
	// A session that has only just joined has no pace to go by.
	found.Seen, found.Due = weight*found.Seen, weight*usual*found.Ms/max(usualMs, baselineMs/3)
	return found
}

// gotNothing reports whether the session listed tracks, and no packet came on any.
func gotNothing(r *account.Placed) bool {
	listed := false
	for i := range r.Received {
		if t := &r.Received[i]; !t.EverPaused() && symptom.Legible(t) {
			if sample := symptom.Of(t, r.Interval().Length()); !sample.Dark() {
				return false
			}
			listed = true
		}
	}
	return listed
}

// Delayed reports whether the round trip rose by more than it wavers. One session's says little, but most of a relay's say much.
func (l *Link) Delayed() bool {
	return l.UsualRTT > 0 && l.RTT >= l.UsualRTT+delayMs && stat.Percent(l.RTT, l.UsualRTT) >= delayPercent
}
