package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

const (
	// sendersAtOnce is how many senders' own reports a toll reads in one round.
	sendersAtOnce = 128
	// mostSendersBytes of those reports go to the lanes. It is four hours of 40 senders. Of any others, the lanes are only told when they were off.
	mostSendersBytes = 32 << 20
	// tollBudget is how many seconds of tracks a room's lanes read in all, before sessions share readings. It takes about a second of CPU.
	tollBudget = 1_000_000
)

// watchStatus must come before a visit's first round. It returns what gives the status of all that the visit has read of a span, in any room.
// Like a verdict, only a provisional page may lack other rooms, so any other gets an error.
func (v *visit) watchStatus(span clock.Span) func() (verdict.Status, error) {
	var mu sync.Mutex
	var consulted []*others
	// A long report that ends well after the span can tell of it, and is not late until the watermark has passed its end.
	own, othersOf := &standing{rounds: v.ask, span: span.Widen(searchMargin, timeline.TollReadsAfter-readsAfter)}, v.others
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

// toll says who was hit in a span, and by which fault. It completes a question that has those two, and puts it to the lanes.
func (v *visit) toll(s *sight, q *timeline.TollQuestion) (*timeline.Toll, error) {
	if err := v.completeToll(s, q); err != nil {
		return nil, err
	}
	return v.askToll(q)
}

func (v *visit) completeToll(s *sight, q *timeline.TollQuestion) (err error) {
	q.Grid, err = timeline.SummaryGrid(q.Span)
	if err != nil {
		return err
	}
	q.Everybody, q.Budget = s.count != nil, tollBudget/int64(max(1, s.lanes))
	senders, streams := tolledStreams(s.series, q.Faults)
	// A sender whose tracks were removed before the span began is in none of its cells.
	senders = append(senders, slices.DeleteFunc(slices.Concat(s.named, s.Removal.Senders), func(who string) bool { return slices.Contains(senders, who) })...)
	for i := range streams {
		streams[i].Airtime = s.Hearsay[streams[i].Stream]
	}
	q.Streams = streams
	return v.addSenders(s, q, senders)
}

// addSenders gives a question the reports of some senders.
func (v *visit) addSenders(s *sight, q *timeline.TollQuestion, senders []string) (err error) {
	q.Senders = make([][]byte, q.Parts())
	for part := range q.Senders {
		var all scan.Accounts
		for some := range slices.Chunk(senders, sendersAtOnce) {
			accounts, err := v.addAirtimes(s, q.Streams, some, q.Part(part))
			if err != nil {
				return err
			}
			all = append(all, accounts...)
		}
		if q.Senders[part], err = marshalSenders(all, senders, mostSendersBytes/len(q.Senders)); err != nil {
			return err
		}
	}
	return nil
}

// askToll gives the toll of nobody if no lane was in use.
func (v *visit) askToll(q *timeline.TollQuestion) (*timeline.Toll, error) {
	answer, err := v.ask(&scan.Question{Toll: q})
	if err != nil {
		return nil, err
	}
	toll := cmp.Or(answer.Toll, new(timeline.Toll))
	if answer.Lanes <= 1 || q.Watched != nil {
		return toll, nil
	}
	again := *q
	again.Watched, err = v.watchedElsewhere(toll.Streamless)
	if err != nil || len(again.Watched) == 0 {
		return toll, err
	}
	return v.askToll(&again)
}

// marshalSenders encodes the accounts of as many of some senders as fit, from the first on.
func marshalSenders(accounts scan.Accounts, senders []string, mostBytes int) ([]byte, error) {
	for {
		encoded, err := accounts.MarshalBinary()
		if err != nil || len(encoded) <= mostBytes {
			return encoded, err
		}
		senders = senders[:len(senders)*mostBytes/len(encoded)]
		accounts = slices.DeleteFunc(accounts, func(a scan.Packed) bool { return !slices.Contains(senders, a.Session.Participant) })
	}
}

// addAirtimes reads some senders' reports on a part of a toll's span, adds what they say to their streams, and returns them.
func (v *visit) addAirtimes(s *sight, streams []timeline.Aired, senders []string, part clock.Span) (packed scan.Accounts, _ error) {
	keeping := rounds(func(q *scan.Question) (*scan.Answer, error) {
		answer, err := v.ask.projected("")(q)
		if err == nil {
			packed = append(packed, answer.Accounts...)
		}
		return answer, err
	})
	answer, err := keeping.Round(rules.Question{People: senders, Ends: rules.Reads(part), Dispensable: true})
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
	return packed, nil
}

// tolledStreams returns the senders and their streams. If they are too many, it keeps those whom the faults name or the audience lost most of.
func tolledStreams(series []window.Series, faults []fault.Fault) (senders []string, streams []timeline.Aired) {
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
