package world

import (
	"slices"

	"example.com/freezeframe/report"
)

// What a relay's receiver reports tell a sender, and what the sender makes of them.

// toldLost is the loss that the relay's receiver reports tell of in the interval s.
func (e *encoder) toldLost(s Span, room *Room) int64 {
	if e.track.Kind != report.Audio {
		return e.lostOnTheWayIn(s, &room.Software)
	}
	s = room.Software.speechReported(e.track, s)
	lost := e.lostOnTheWayIn(s, &room.Software)
	if room.Software.MirrorsLoss && s.Length() > 0 {
		lost = max(lost, e.lostByWorstListener(s, room))
	}
	return lost
}

// speechReported is the time of those receiver reports on speech that come in the interval s. It is empty if none comes.
func (software *Software) speechReported(tr *Track, s Span) Span {
	gap := software.SpeechReportGap
	if gap == 0 {
		return s
	}
	phase := tr.Key.With(keyPhase).Between(0, gap-1)
	lastBy := func(t int64) int64 { return t - (t+phase)%gap }
	return Span{lastBy(s.From), lastBy(s.To)}
}

// lostOnTheWayIn is what never reached the relay. Its reports trail the loss, and can tell of a blackout only once packets flow again.
func (e *encoder) lostOnTheWayIn(s Span, software *Software) (lost int64) {
	tr := e.track
	for _, f := range e.faults {
		takenIn := f.Site == Ingress && f.Who[0] == tr.Sender && (f.Track == tr || f.Track == nil && software.BooksGaps)
		if !f.HitsUplink(tr.Sender) && !takenIn || f.felt(tr.Sender) != f.Span || f.Reconnects != nil {
			continue
		}
		lag := f.Key.With(keyLag).Between(600, 1900)
		told := Span{s.From - lag, s.To - lag}.Intersect(f.Span)
		if f.Effect == Blackout {
			told = (Span{})
			if s.Contains(f.To + lag*2/3) {
				told = f.Span
			}
		}
		x := exposure{Fault: f, leg: FirstHop, on: f.Span, key: f.Key ^ tr.Key}
		eachTick(told, func(t int64) {
			repaired := software.RepairsFirst && tr.Kind != report.Audio && f.Effect == Loss && !x.key.With(-t).Chance(f.Permille/3)
			if x.active(t) && x.drops(t) && !repaired {
				lost += e.packetsAt(t)
			}
		})
	}
	return lost
}

// lostByWorstListener is the most that any one listener on the sender's relay lost on the way from it. One who gets nothing reports nothing.
func (e *encoder) lostByWorstListener(s Span, room *Room) (worst int64) {
	tr := e.track
	for _, listener := range slices.Collect(room.Present(s.From)) {
		if listener == tr.Sender || listener.RelayAt(s.From) != tr.Sender.RelayAt(s.From) {
			continue
		}
		var lost int64
		for _, f := range slices.Concat(room.Faults, listener.Faults) {
			if x := expose(f, tr, listener); x.leg == LastHop && f.Effect != Blackout {
				eachTick(s.Intersect(f.Span), func(t int64) {
					if x.active(t) && x.drops(t) {
						lost += e.packetsAt(t)
					}
				})
			}
		}
		worst = max(worst, lost)
	}
	return worst
}

func (e *encoder) packetsAt(t int64) int64 {
	out := e.at(t)
	_, packets := out.emit(e.track, t)
	return packets
}

// A hasty sender gives its picture up once it has lost packets for givesUpAfter ms, until resumesAfter ms after the loss.
const (
	givesUpAfter = 11_000
	resumesAfter = 1000
)

// backOffHastily is what a hasty sender makes of lost packets: it cuts its bitrate as soon as it hears of them, and says so.
func (o *output) backOffHastily(since, after int64) {
	const heardAfter, climbsFor = 300, 4000
	if since < heardAfter || after > climbsFor {
		return
	}
	low := ramp(since-max(after, 0), heardAfter, 4000, 500, 60)
	o.slow(1, ramp(after, 0, climbsFor, low, 1000))
	o.limited = report.LimitBandwidth
	o.stalled = o.stalled || since-max(after, 0) > givesUpAfter && after < resumesAfter
}
