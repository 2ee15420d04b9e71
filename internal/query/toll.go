package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

const (
	// sendersAtOnce is how many senders' own reports a toll reads in one round.
	sendersAtOnce = 128
	// airtimeMs of those reports are held at once, and airtimeMargin more on either side, for their usual rates and their switches.
	airtimeMs, airtimeMargin = 600_000, 20_000
)

// watchStatus must come before a visit's first round. It returns what gives the status of all that the visit has read of a span, in any room.
// Like a verdict, only a provisional page may lack other rooms, so any other gets an error.
func (v *visit) watchStatus(span clock.Span) func() (verdict.Status, error) {
	var mu sync.Mutex
	var consulted []*others
	own, othersOf := &standing{rounds: v.ask, span: span, further: timeline.TollReadsAfter - readsAfter}, v.others
	v.ask = own.ask
	v.others = func(span clock.Span) *others {
		o := othersOf(span)
		own.mu.Lock()
		status := own.status()
		own.mu.Unlock()
		mu.Lock()
		defer mu.Unlock()
		o.closed, o.revised, consulted = status != verdict.Provisional, status == verdict.Revised, append(consulted, o)
		return o
	}
	return func() (verdict.Status, error) {
		status := own.status()
		if status == verdict.Provisional {
			return status, nil
		}
		var gap error
		for _, o := range consulted {
			status, gap = jointStatus(status, o.status()), cmp.Or(gap, o.gap)
			if o.late+o.erased > 0 || o.inPieces {
				status = verdict.Revised
			}
		}
		if status == verdict.Provisional {
			return status, nil
		}
		return status, gap
	}
}

// jointStatus is that of an answer whose own time has closed, and which rests on two things.
// Late evidence can lead on to more that is still open. A final may have been given before it, so the answer is then revised.
func jointStatus(a, b verdict.Status) verdict.Status {
	if a == verdict.Final || b == verdict.Revised {
		return b
	}
	return a
}

// toll completes a question that has its span and its faults, and puts it to the lanes. Of all reports it reads only the senders'.
func (v *visit) toll(s *sight, q *timeline.TollQuestion) (_ *timeline.Toll, err error) {
	q.Grid, err = timeline.SummaryGrid(q.Span)
	if err != nil {
		return nil, err
	}
	senders, streams := tolledStreams(s.series, q.Faults)
	q.Streams = streams
	for i := range streams {
		streams[i].Airtime = s.Hearsay[streams[i].Stream]
	}
	exposed := make([][]string, len(q.Faults))
	around := q.Span.Widen(searchMargin, searchMargin)
	for from := around.From; from < around.To && len(senders) > 0; from += airtimeMs {
		part := clock.Span{From: from, To: min(from+airtimeMs, around.To)}
		for some := range slices.Chunk(senders, sendersAtOnce) {
			accounts, err := v.addAirtimes(s, q.Streams, some, part)
			if err != nil {
				return nil, err
			}
			for i := range q.Faults {
				exposed[i] = append(exposed[i], exposedTo(&q.Faults[i], accounts)...)
			}
		}
	}
	for i := range q.Faults {
		dropMargins(streams, &q.Faults[i])
		q.Faults[i].Feeds, err = v.feedsLost(q.Faults[i].Span.Intersect(around), exposed[i])
		if err != nil {
			return nil, err
		}
	}
	answer, err := v.ask(&scan.Question{Toll: q})
	if err != nil {
		return nil, err
	}
	return answer.Toll, nil
}

// dropMargins lets no margin of a mute excuse what a fault is known to have cost, which is its own senders.
// A relay may have spared some of its viewers, so its fault names no senders.
func dropMargins(streams []timeline.Aired, f *timeline.Fault) {
	for i := range streams {
		s := &streams[i]
		if slices.Contains(f.Senders, s.Stream.From) {
			s.Airtime = s.Airtime.LostIn(f.Span)
		}
	}
}

// addAirtimes reads some senders' reports on a part of a toll's span, adds what they say to their streams, and returns them.
func (v *visit) addAirtimes(s *sight, streams []timeline.Aired, senders []string, part clock.Span) ([]account.Account, error) {
	answer, err := v.ask.projected("").Round(rules.Question{People: senders, Ends: part.Widen(airtimeMargin, airtimeMargin), Dispensable: true})
	if err != nil {
		return nil, err
	}
	airtimeOf := episode.Airtimes(answer.Accounts, part, &s.cells, s.series)
	for i := range streams {
		if err := outOfTime(v.ctx); err != nil {
			return nil, err
		}
		if slices.Contains(senders, streams[i].Stream.From) {
			streams[i].Airtime = streams[i].Airtime.Then(airtimeOf(streams[i].Stream))
		}
	}
	return answer.Accounts, nil
}

// tolledStreams returns the senders and their streams. If they are too many, it keeps those whom the faults name or the audience lost most of.
func tolledStreams(series []window.Series, faults []timeline.Fault) (senders []string, streams []timeline.Aired) {
	troubledMs := map[string]int64{}
	for i := range series {
		for _, c := range series[i].Cells {
			troubledMs[series[i].From] += c.HitMs + c.QuietMs
		}
	}
	for i := range faults {
		for _, sender := range faults[i].Senders {
			troubledMs[sender] = clock.Always.To
		}
	}
	senders = slices.Sorted(maps.Keys(troubledMs))
	stat.SortByWeight(senders, func(sender string) int64 { return troubledMs[sender] })
	senders = senders[:min(len(senders), timeline.MaxSenders)]
	for i := range series {
		if stream := series[i].Stream; (i == 0 || stream != series[i-1].Stream) && slices.Contains(senders, stream.From) {
			streams = append(streams, timeline.Aired{Stream: stream})
		}
	}
	return senders, streams
}

// exposedTo returns the senders who were on a fault's relay at its time, or in its cohort.
func exposedTo(f *timeline.Fault, senders []account.Account) (exposed []string) {
	onRelay := func(r account.Placed) bool {
		return r.Relay == f.Relay && r.Interval().Overlaps(episode.Aftermath(f.Span))
	}
	for i := range senders {
		a := &senders[i]
		if f.Relay != "" && slices.ContainsFunc(a.Reports, onRelay) || f.Tag != "" && !f.Inbound && a.Session.Tags.Get(f.Tag) == f.Value {
			exposed = append(exposed, a.Session.Participant)
		}
	}
	return exposed
}

// feedsLost returns the relays on which half of the viewers lost one of some senders at once, during a span.
// A fault that reaches a sender reaches their audience too, but only if it is on the way up.
func (v *visit) feedsLost(span clock.Span, senders []string) (feeds []timeline.Feed, _ error) {
	if len(senders) == 0 || span.Empty() {
		return nil, nil
	}
	answer, err := v.ask.Ask(&window.Query{Grids: []window.Grid{{Span: span, From: slices.Compact(slices.Sorted(slices.Values(senders)))}}})
	if err != nil {
		return nil, err
	}
	for _, series := range answer.Grids[0].Series() {
		feed := timeline.Feed{From: series.From, Relay: series.Relay}
		if !slices.Contains(feeds, feed) && slices.ContainsFunc(series.Cells, func(c window.Cell) bool { return 2*(c.HitMs+c.QuietMs) >= c.WatchedMs }) {
			feeds = append(feeds, feed)
		}
	}
	return feeds, nil
}

// faultsOf returns whom some shared episodes can have reached, by what a sight shows of their senders.
func (v *visit) faultsOf(s *sight, episodes []verdict.Shared) (faults []timeline.Fault, err error) {
	for i := range episodes {
		f := timeline.FaultOf(&episodes[i])
		var exposed []string
		for _, sender := range episodes[i].Senders {
			// A sender who was not heard may have been on any relay.
			heard := func(u timeline.Uplink) bool { return u.Participant == sender }
			onRelay := func(u timeline.Uplink) bool { return heard(u) && slices.Contains(u.Relays, f.Relay) }
			if f.Relay != "" && (slices.ContainsFunc(s.senders, onRelay) || !slices.ContainsFunc(s.senders, heard)) {
				exposed = append(exposed, sender)
			}
		}
		f.Feeds, err = v.feedsLost(f.Span, exposed)
		if err != nil {
			return nil, err
		}
		faults = append(faults, f)
	}
	return faults, nil
}
