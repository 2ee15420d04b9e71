package episode

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Subject is a relay during a group's time.
type Subject struct {
	Group *Group
	Relay string
}

// peerSample is the first few sessions, by id, that were hit on a relay in the thick of a group's time.
// So nearly everybody who asks about one episode gets the same.
type peerSample struct {
	Subject
	// span is the time for which their links are read. If it is empty, nobody is sampled.
	span   clock.Span
	moment window.Moment
	hit    []window.Sufferer
}

type foreseenMoment struct {
	window.Moment
	sufferers []window.Sufferer
}

func (q *Search) sampleOf(s Subject) *peerSample {
	g := s.Group
	span := g.Time().Intersect(q.Reads.Widen(-window.Blur, -window.Reach))
	span.To = min(span.To, span.From+PeersMs)
	if span.Empty() {
		return &peerSample{Subject: s}
	}
	worst := span
	if runs := g.Episodes[0].core.within(spans{span}); len(runs) > 0 && g.Shift() == 0 {
		worst = slices.MaxFunc(runs, func(a, b clock.Span) int { return cmp.Compare(a.Length(), b.Length()) })
	}
	moment := window.Moment{At: (worst.From + worst.To) / 2, Limit: SampledPeers, Relay: s.Relay, Until: q.Reads.To}
	for _, probed := range g.Probe.Streams {
		if probed.Lost {
			moment.Sending = append(moment.Sending, probed.Stream)
		}
	}
	return &peerSample{Subject: s, span: span, moment: moment}
}

func (s *peerSample) ends() clock.Span {
	if s.Group.Episodes[0].older {
		return s.span.Widen(0, feedbackMs)
	}
	return s.span.Widen(baselineMs, feedbackMs)
}

// choose fills in who is sampled, from the moments that have been answered. If they do not tell, it leaves the one to ask next in the sample.
func (q *Search) choose(s *peerSample) (chosen bool) {
	for ; !s.span.Empty(); s.moment.Limit *= SampledPeers {
		i := slices.IndexFunc(q.suffering, func(m foreseenMoment) bool { return reflect.DeepEqual(&m.Moment, &s.moment) })
		if i < 0 {
			return false
		}
		// A session with too many tracks to be a witness is also dear to read.
		listed := q.suffering[i].sufferers
		hit := slices.DeleteFunc(slices.Clone(listed), func(other window.Sufferer) bool {
			return other.Relay != s.Relay || len(other.Streams) > window.MaxWitnessTracks
		})
		if len(hit) >= SampledPeers || len(listed) < s.moment.Limit {
			s.hit = hit[:min(len(hit), SampledPeers)]
			break
		}
	}
	return true
}

// withMoment adds the moment that it takes to choose a sample, if any.
func (q *Search) withMoment(moments []window.Moment, s *peerSample) []window.Moment {
	if q.choose(s) {
		return moments
	}
	return append(moments, s.moment)
}

// askMoments asks a query, and remembers who was hit in its moments.
func (q *Search) askMoments(query *window.Query) (*window.Answer, error) {
	answer, err := q.ask(query)
	for i := 0; err == nil && i < len(query.Moments); i++ {
		q.suffering = append(q.suffering, foreseenMoment{query.Moments[i], answer.Moments[i].Sufferers})
	}
	return answer, err
}

// PeersOn returns the links of the sessions that are sampled for each subject.
// As a rule it takes one round if Compare was told that they were likely, and otherwise two.
func (q *Search) PeersOn(subjects []Subject) (map[Subject][]PeerLink, error) {
	var samples []*peerSample
	for _, s := range subjects {
		samples = append(samples, q.sampleOf(s))
	}
	for {
		var query window.Query
		for _, s := range samples {
			query.Moments = q.withMoment(query.Moments, s)
		}
		if len(query.Moments) == 0 {
			return q.linksOf(samples)
		}
		if _, err := q.askMoments(&query); err != nil {
			return nil, err
		}
	}
}

func (q *Search) linksOf(samples []*peerSample) (map[Subject][]PeerLink, error) {
	links := map[Subject][]PeerLink{}
	for _, s := range samples {
		links[s.Subject] = nil
	}
	samples = slices.DeleteFunc(samples, func(s *peerSample) bool { return len(s.hit) == 0 })
	slices.SortStableFunc(samples, func(a, b *peerSample) int { return cmp.Compare(a.span.From, b.span.From) })
	for len(samples) > 0 {
		question, n := Question{Sampled: map[string][]string{}}, 0
		for ; n < len(samples) && (n == 0 || question.Ends.Cover(samples[n].ends()).Length() <= sampledTogetherMs); n++ {
			question.Ends = question.Ends.Cover(samples[n].ends())
			for _, s := range samples[n].hit {
				question.Sampled[s.Participant] = append(question.Sampled[s.Participant], s.Session)
			}
		}
		question.People = slices.Sorted(maps.Keys(question.Sampled))
		accounts, err := q.fetchOthers(question)
		if err != nil {
			return nil, err
		}
		for _, s := range samples[:n] {
			links[s.Subject] = s.linksIn(accounts)
		}
		samples = samples[n:]
	}
	return links, nil
}

// linksIn reads only the sample's own time, so that a link does not depend on what else was asked in the round.
func (s *peerSample) linksIn(accounts []account.Account) (links []PeerLink) {
	ends := s.ends()
	var own []account.Account
	for _, a := range accounts {
		if slices.ContainsFunc(s.hit, func(hit window.Sufferer) bool { return hit.Session == a.Session.ID }) {
			if outside := func(r account.Placed) bool { return !ends.Contains(r.At.End) }; slices.ContainsFunc(a.Reports, outside) {
				a.Reports = slices.DeleteFunc(slices.Clone(a.Reports), outside)
			}
			own = append(own, a)
		}
	}
	own = cleaned(own)
	for i := range own {
		links = append(links, peerLinkOf(&own[i], s.span, s.Group.Episodes[0].HiddenStart))
	}
	return links
}

// Viewers is the most who were taking in a sender at one time: on one relay and, unless the room is crowded, on all.
type Viewers struct{ Here, Anywhere int }

// AskViewersBefore has the next round count who was taking in each sender of a group before its time. The result awaits that.
// It looks some way back, as the reports of those who are furthest behind end earliest.
func (q *Search) AskViewersBefore(s Subject) func() (map[string]Viewers, error) {
	g := s.Group
	pending := g.viewers[s.Relay]
	if pending == nil {
		until := min(max(g.Episodes[0].Span.From-leadGapMs, q.Reads.From+report.DefaultDur), q.Reads.To-window.Reach-report.DefaultDur)
		grid := q.gridOn(g, clock.Span{From: until - baselineMs, To: until + 1})
		grid.Relay = q.narrowedTo(s.Relay)
		if pending = q.askSoon(grid); g.viewers == nil {
			g.viewers = map[string]*pendingGrid{}
		}
		g.viewers[s.Relay] = pending
	}
	return func() (map[string]Viewers, error) {
		series, err := q.await(pending)
		return mostViewers(pending.WithoutFlood(series), s.Relay), err
	}
}

func mostViewers(all []window.Series, relay string) map[string]Viewers {
	type second struct {
		window.Stream
		step int64
	}
	most, anywhereMs := map[string]Viewers{}, map[second]int64{}
	for _, series := range all {
		v := most[series.From]
		for _, c := range series.Cells {
			at := second{series.Stream, c.Step}
			anywhereMs[at] += c.WatchedMs
			v.Anywhere = max(v.Anywhere, int((anywhereMs[at]+500)/1000))
			if series.Relay == relay {
				v.Here = max(v.Here, int((c.WatchedMs+500)/1000))
			}
		}
		most[series.From] = v
	}
	return most
}
