package timeline

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// SetReports lays a person's accounts on their grid, which has their Stays, with what the rules say they lost.
func (p *Person) SetReports(accounts []account.Account, losses []rules.Loss) {
	columns(p.Grid, &p.Reports)
	columns(p.Grid, &p.LostMs)
	p.setMissing(accounts)
	streams := map[window.Stream]*Stream{}
	for i := range accounts {
		a := &accounts[i]
		if !slices.ContainsFunc(a.Reports, func(r account.Placed) bool { return p.Widen(0, Context).Contains(r.At.End) }) {
			continue
		}
		u := UplinkOf(p.Grid, &a.Session, a.Reports)
		p.Sessions = append(p.Sessions, u)
		add(p.Reports, u.Reports)
		for j := range a.Reports {
			p.addReport(streams, &a.Reports[j])
		}
	}
	for _, loss := range losses {
		if s := streams[loss.Stream]; s != nil {
			s.addLoss(p.Grid, loss)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(streams), window.Stream.Compare) {
		p.Streams = append(p.Streams, *streams[key])
		for step, ms := range streams[key].LostMs {
			fold(&p.LostMs[step], ms, highest)
		}
	}
	for i := range accounts {
		for _, loss := range episode.WithoutConnection(&accounts[i], accounts) {
			for step, end := p.touching(loss.Span); step < end; step++ {
				fold(&p.LostMs[step], report.N(p.Between(step, step+1).Intersect(loss.Span).Length()), highest)
			}
		}
	}
}

// setMissing needs the Stays.
func (p *Person) setMissing(accounts []account.Account) {
	var stays []clock.Span
	for _, stay := range p.Stays {
		stays = append(stays, clock.Span{From: stay.Joined, To: cmp.Or(stay.Left, p.To)})
	}
	for _, gap := range episode.MissingFrom(accounts, p.Span, SenderReads(p.Grid)) {
		for _, stay := range episode.Unite(stays) {
			span := gap.Intersect(stay)
			if span.Empty() {
				continue
			}
			if p.MissingMs == nil {
				columns(p.Grid, &p.MissingMs)
			}
			for step, end := p.touching(span); step < end; step++ {
				p.MissingMs[step] += p.Between(step, step+1).Intersect(span).Length()
			}
		}
	}
}

// takesIn reports whether a report can say that a track was well. It cannot before the session's connection has come up, though the app lists the track.
func takesIn(r *account.Placed, t *report.Received) bool {
	connected := r.Connection == report.Connected || r.RTT.Known() || r.Connection == 0 && !r.UplinkKbps.Known()
	nothingCame := t.Packets.Known() && t.Packets.Int() <= 0
	return symptom.Watched(t, r.Hidden.On()) && symptom.Legible(t) && (connected || !nothingCame)
}

func (p *Person) addReport(streams map[window.Stream]*Stream, r *account.Placed) {
	first, end := p.touching(r.Interval())
	for i := range r.Received {
		t := &r.Received[i]
		key := window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}
		s := streams[key]
		if s == nil {
			if first == end || len(streams) == 2*report.MaxTracks {
				continue
			}
			s = &Stream{Track: t.Track, From: t.From, Kind: t.Kind}
			columns(p.Grid, &s.LostMs, &s.Packets, &s.Lost, &s.Frames, &s.Jitter)
			streams[key] = s
		}
		if takesIn(r, t) {
			for step := first; step < end; step++ {
				s.LostMs[step] = report.N(0)
			}
		}
		if p.Contains(r.At.End) {
			step := p.Index(r.At.End)
			fold(&s.Packets[step], t.Packets, sum)
			fold(&s.Lost[step], t.Lost, sum)
			fold(&s.Frames[step], t.FramesDecoded, sum)
			fold(&s.Jitter[step], t.Jitter, highest)
		}
	}
}

// addLoss spreads a loss evenly over its time.
func (s *Stream) addLoss(g Grid, loss rules.Loss) {
	for step, end := g.touching(loss.Span); step < end; step++ {
		share := max(1, loss.LostMs*g.Between(step, step+1).Intersect(loss.Span).Length()/loss.Span.Length())
		s.LostMs[step] = report.N(min(s.LostMs[step].Int()+share, g.Step))
	}
}
