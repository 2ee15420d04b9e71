package world

import "example.com/freezeframe/report"

// Times in ms.
const (
	// slowCheckGap is the gap between connectivity checks in browsers other than Chromium.
	slowCheckGap = 5000
	// A connection with no answer to its checks turns disconnected, and then failed.
	disconnectsAfter = 5000
	failsAfter       = 15_000
	// trackGrace is how long a client waits for a track's first packet before it reports that none came.
	trackGrace = 2000
)

// CheckGap is the ms between p's connectivity checks, which also measure the round trip.
func (p *Person) CheckGap() int64 {
	if p.Current && p.Lacks != 0 {
		return slowCheckGap
	}
	return rttRefresh
}

func (p *Person) checkPhase() int64 { return int64(p.Key & 2047) }

// connect writes the state of the connection, and whether the relay was heard.
func (s *Stream) connect(r *report.Report) {
	p, span := s.Person, s.interval
	faults := s.near(p, p)
	var responses int64
	earliest := span.From
	if len(faults) > 0 {
		earliest -= longestJam
	}
	for t := span.To - (span.To+p.checkPhase())%p.CheckGap(); t > earliest; t -= p.CheckGap() {
		if back := pastJams(p, faults, t); span.From < back && back <= span.To && answered(p, faults, t) {
			responses++
		}
	}
	r.Connection, r.Responses = report.Connected, report.N(responses)
	if s.seq == 0 {
		r.Connection = report.Connecting
	}
	feedback := len(r.Sent) > 0 && pastJams(p, faults, span.From) < span.To
	for _, f := range faults {
		on := f.felt(p)
		if f.Effect != Blackout || !f.HitsUplink(p) && !f.HitsDownlink(p) || !on.Overlaps(span) {
			continue
		}
		feedback = feedback && (!f.HitsDownlink(p) || on.Intersect(span) != span)
		if cut := min(span.To, on.To) - on.From; cut > failsAfter {
			r.Connection = report.Failed
		} else if cut > disconnectsAfter {
			r.Connection = max(r.Connection, report.Disconnected)
		}
	}
	heard := feedback || responses > 0
	for i := range r.Received {
		heard = heard || r.Received[i].Packets.Int() > 0
	}
	s.unheard += span.Length()
	if heard {
		s.unheard = 0
	}
	r.UnheardMs = report.N(s.unheard)
}

// answered reports whether p's connectivity check of time t gets to the relay and back.
func answered(p *Person, faults []*Fault, t int64) bool {
	for _, f := range faults {
		for way, hit := range [...]bool{f.HitsUplink(p), f.HitsDownlink(p)} {
			e := exposure{Fault: f, on: f.felt(p), key: (f.Key ^ p.Key).With(int64(way))}
			if hit && e.active(t) && e.drops(t) {
				return false
			}
		}
	}
	return true
}

// NeverConnects reports whether something keeps p's media from flowing for all of the session.
func (p *Person) NeverConnects() bool {
	return len(p.Faults) > 0 && p.Faults[0].MediaOnly && p.Faults[0].Intersect(p.Stay()) == p.Stay()
}

// unconnected leaves in the report what a browser knows that has never reached its relay.
func (s *Stream) unconnected(r *report.Report) {
	p := s.Person
	waited := s.interval.To - p.JoinedAt
	r.RTT, r.UplinkKbps = 0, report.N(0)
	if !p.Current || waited < trackGrace {
		r.Received = r.Received[:0]
	}
	for i, t := range r.Received {
		r.Received[i] = report.Received{Track: t.Track, From: t.From, Kind: t.Kind, Packets: report.N(0)}
		if t.Kind != report.Audio {
			r.Received[i].FramesDecoded = report.N(0)
		}
	}
	if p.Current && waited <= failsAfter {
		r.Connection = report.Connecting
	}
	if p.Faults[0].AnswersChecks {
		s.answerChecks(r)
	}
}

// answerChecks writes that the relay answers the checks of a connection that does not come up.
func (s *Stream) answerChecks(r *report.Report) {
	p := s.Person
	sinceCheck := (s.interval.To + p.checkPhase()) % p.CheckGap()
	r.RTT = report.N(p.RTT + p.Key.With(s.interval.To-sinceCheck).Between(-2, 2))
	if p.Current {
		r.Responses, r.UnheardMs = report.N(0), report.N(sinceCheck/report.DefaultDur*report.DefaultDur)
		if sinceCheck < s.interval.Length() {
			r.Responses = report.N(1)
		}
	}
}
