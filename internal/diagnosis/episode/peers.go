package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// PeerLink is what another session on a relay says of its own way to it during an episode.
// A sender cannot tell its uplink from its relay. Its peers can: a relay that is overloaded delays them too,
// and one that has stopped answers none of them.
type PeerLink struct {
	Link
	Session *report.Session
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

// PeersOn returns the links of the first few sessions, by id, that were hit on a relay in the thick of a group's time.
// So nearly everybody who asks about one episode gets the same. It takes two rounds.
func (q *Search) PeersOn(relay string, g *Group) ([]PeerLink, error) {
	span := g.Time().Intersect(q.Reads.Widen(-window.Blur, -window.Reach))
	if span.To = min(span.To, span.From+PeersMs); span.Empty() {
		return nil, nil
	}
	worst := span
	if runs := g.Episodes[0].core.within(spans{span}); len(runs) > 0 && g.Shift() == 0 {
		worst = slices.MaxFunc(runs, func(a, b clock.Span) int { return cmp.Compare(a.Length(), b.Length()) })
	}
	moment := window.Moment{At: (worst.From + worst.To) / 2, Limit: SampledPeers, Relay: relay, Until: q.Reads.To}
	for _, probed := range g.Probe.Streams {
		if probed.Lost {
			moment.Sending = append(moment.Sending, probed.Stream)
		}
	}
	var hit []window.Sufferer
	for complete := false; !complete; moment.Limit *= SampledPeers {
		answer, err := Ask(q.Room, &window.Query{Moments: []window.Moment{moment}})
		if err != nil {
			return nil, err
		}
		listed := answer.Moments[0].Sufferers
		hit = slices.DeleteFunc(slices.Clone(listed), func(s window.Sufferer) bool { return s.Relay != relay })
		complete = len(hit) >= SampledPeers || len(listed) < moment.Limit
	}
	hit = hit[:min(len(hit), SampledPeers)]
	var people []string
	for _, s := range hit {
		people = append(people, s.Participant)
	}
	slices.Sort(people)
	accounts, err := q.fetch(slices.Compact(people), span.Widen(baselineMs, feedbackMs))
	var links []PeerLink
	for i := range accounts {
		if a := &accounts[i]; slices.ContainsFunc(hit, func(s window.Sufferer) bool { return s.Session == a.Session.ID }) {
			links = append(links, peerLinkOf(a, span))
		}
	}
	return links, err
}

// ViewersBefore returns, for each sender of a group, how many on a relay were taking them in just before its time. It takes one round.
func (q *Search) ViewersBefore(relay string, g *Group) (map[string]int, error) {
	at := max(g.Episodes[0].Span.From-leadGapMs, q.Reads.From+report.DefaultDur)
	grid := window.Grid{Span: clock.Instant(min(at, q.Reads.To-window.Reach-report.DefaultDur))}
	for _, e := range g.Episodes {
		grid.From = append(grid.From, e.From)
	}
	answer, err := Ask(q.Room, &window.Query{Grids: []window.Grid{grid}})
	if err != nil {
		return nil, err
	}
	viewers := map[string]int{}
	for _, series := range answer.Grids[0].Series() {
		if series.Relay == relay && len(series.Cells) > 0 {
			viewers[series.From] = max(viewers[series.From], int((series.Cells[0].WatchedMs+500)/1000))
		}
	}
	return viewers, nil
}

func peerLinkOf(a *account.Account, span clock.Span) PeerLink {
	p := PeerLink{Link: linkOf(a, span, false), Session: &a.Session, Answers: answersOf(a, span, gotNothing)}
	p.Timed = slices.ContainsFunc(a.Reports, func(r account.Placed) bool {
		return r.Interval().Overlaps(span) && (r.RTT.Known() && p.UsualRTT > 0 || r.Responses.Known())
	})
	return p
}

// ViewersAnswers is of the viewer's own reports in which they got no media at all.
func (s *Episode) ViewersAnswers() Answers { return answersOf(s.Viewer, s.CoreSpan(), gotNothing) }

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
