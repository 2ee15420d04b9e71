package world

import "example.com/freezeframe/report"

const (
	// rttRefresh is the gap, in ms, between the connectivity checks that measure the round trip.
	rttRefresh = 2500
	// consentTimeout is how long, in ms, a transport goes on sending with no answer to those checks.
	consentTimeout = 7500
)

// send writes what the session sent, and its transport's gauges.
func (s *Stream) send(r *report.Report, nacks int64) {
	p, end := s.Person, s.interval.To
	faults := s.near(p, p)
	var media int64
	for _, tr := range p.Tracks {
		e, on := encoder{tr, faults}, s.interval
		if tr.Published != (Span{}) {
			on = on.Intersect(tr.Published)
			if on.To != end || on.Length() == 0 {
				continue
			}
		}
		sent := e.sent(on, s.Room)
		media += sent.Kbps.Int()
		p.Lies.lie(&sent)
		if s.seq == 0 {
			sent.Lost = 0 // no receiver report has come yet
		}
		if p.UnsignedLoss && sent.Lost == report.N(0) && tr.Key.With(end).Chance(60) {
			sent.Lost = report.N(1<<24 - tr.Key.With(end).Between(1, 3)) // duplicates outnumbered the losses
		}
		r.Sent = append(r.Sent, sent)
	}
	kbps := media*21/20 + 3 + int64(len(r.Received))/5 + nacks/2
	if noise := p.Key.With(end + 1); noise.Chance(150) {
		kbps += noise.Between(0, 1)*2 - 1
	}
	phase, gap := p.checkPhase(), p.CheckGap()
	checked, queue := end-(end+phase)%gap, int64(0)
	for _, f := range faults {
		up, on := f.HitsUplink(p), f.felt(p)
		switch {
		case !up && !f.HitsDownlink(p):
		case f.Effect == Blackout:
			if on.Contains(checked) {
				checked = on.From - (on.From+phase)%gap
			}
			if on.Contains(end) && end-on.From > consentTimeout {
				kbps = 0
			}
		case (f.Effect == Cap || f.Effect == Trickle) && on.Contains(checked) && (f.Adapts == 0 || checked < on.From+f.Adapts):
			queue = max(queue, min(f.Queue, checked-on.From)+f.Key.With(checked).Between(0, 30))
		case f.jam(checked).Contains(checked):
			jam := f.jam(checked)
			if jam.To > end {
				checked = jam.From - (jam.From+phase)%gap
			} else {
				queue = max(queue, jam.To-checked)
			}
		case f.Effect >= Squeeze:
			queue = max(queue, f.wait(checked))
		case f.Effect == Loss && up && on.Contains(end):
			kbps += media * f.Permille / 1000 // retransmissions
		}
	}
	rtt := p.RTT + queue
	if noise := p.Key.With(checked); p.Rough {
		rtt += noise.Between(0, 40)
	} else if noise.Chance(400) {
		rtt += noise.Between(-1, 1)
	}
	r.RTT, r.UplinkKbps = report.N(rtt), report.N(kbps)
}

// strip removes the fields that a browser lacks.
func (lacks Fields) strip(r *report.Report) {
	drop := func(field Fields, n *report.Num) {
		if lacks&field != 0 {
			*n = 0
		}
	}
	drop(RoundTrip, &r.RTT)
	drop(UplinkRate, &r.UplinkKbps)
	for i := range r.Sent {
		drop(SenderLost, &r.Sent[i].Lost)
		if lacks&Limited != 0 {
			r.Sent[i].Limited = 0
		}
	}
	for i := range r.Received {
		t := &r.Received[i]
		if lacks&SilentConcealment != 0 && t.Kind == report.Audio {
			t.ConcealedMs = report.N(t.ConcealedMs.Int() + t.SilentConcealedMs.Int())
		}
		drop(FreezeCounters, &t.Freezes)
		drop(FreezeCounters, &t.FreezeMs)
		drop(Concealment, &t.ConcealedMs)
		drop(Concealment|SilentConcealment, &t.SilentConcealedMs)
		drop(FramesReceived, &t.FramesReceived)
		drop(Jitter, &t.Jitter)
		drop(ReceivedLost, &t.Lost)
		if lacks&AllCounters != 0 {
			*t = report.Received{Track: t.Track, From: t.From, Kind: t.Kind, Packets: t.Packets}
			drop(Jitter, &t.Packets)
		}
	}
}
