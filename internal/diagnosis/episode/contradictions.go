package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// dropContradicted makes unknown the counts of received packets that a session's other counters contradict.
// It needs all of the session's tracks, which only the complainant's account has. It copies what it changes.
func dropContradicted(a *account.Account) {
	stuck, copied := countsNoPacket(a), false
	for i := range a.Reports {
		if !stuck && !symptom.MiscountsPackets(a.Reports[i].Received, itself) {
			continue
		}
		if !copied {
			a.Reports, copied = slices.Clone(a.Reports), true
		}
		r := &a.Reports[i]
		r.Received = slices.Clone(r.Received)
		for j := range r.Received {
			r.Received[j].Packets, r.Received[j].Lost = 0, 0
		}
	}
}

// dropFalseGaps takes back the lost packets of pictures in a session that books many all the time, with no harm to picture or speech.
// Some relays leave gaps in the numbering of a lower layer. A link loses speech too, so a report that did keeps its counts. It copies what it changes.
func dropFalseGaps(a *account.Account) {
	speechWhole := func(r *account.Placed) (whole bool) {
		for i := range r.Received {
			if t := &r.Received[i]; t.Kind == report.Audio {
				if count(t.Lost) > 1 {
					return false
				}
				whole = whole || t.Lost.Known() && count(t.Packets) > pausePackets
			}
		}
		return whole
	}
	playedThroughLoss := func(r *account.Placed) bool {
		for i := range r.Received {
			if t := &r.Received[i]; t.Kind == report.Video && t.FreezeMs == report.N(0) && t.FramesDecoded.Known() && t.Lost.Int() > 0 {
				if s := symptom.Of(t, r.Interval().Length()); s.LossPercent() >= SeverePercent && !s.Slideshow() {
					return true
				}
			}
		}
		return false
	}
	harmless := 0
	for i := range a.Reports {
		if r := &a.Reports[i]; playedThroughLoss(r) && speechWhole(r) {
			harmless++
		}
	}
	if harmless < usualReports || Several*harmless < len(a.Reports) {
		return
	}
	a.Reports = slices.Clone(a.Reports)
	for i := range a.Reports {
		if r := &a.Reports[i]; speechWhole(r) {
			r.Received = slices.Clone(r.Received)
			for j := range r.Received {
				if t := &r.Received[j]; t.Kind == report.Video && t.Lost.Known() {
					t.Lost = report.N(0)
				}
			}
		}
	}
}

func itself(n report.Num) report.Num { return n }

// countsNoPacket reports whether a session never counts a packet, though some came: it had frames, or its jitter kept changing, which is measured on packets.
func countsNoPacket(a *account.Account) bool {
	for i := range a.Reports {
		if slices.ContainsFunc(a.Reports[i].Received, func(t report.Received) bool { return t.Packets.Int() > 0 }) {
			return false
		}
	}
	changes, jitters := 0, map[window.Stream]report.Num{}
	for i := range a.Reports {
		if symptom.MiscountsPackets(a.Reports[i].Received, itself) {
			return true
		}
		for _, t := range a.Reports[i].Received {
			stream := window.Stream{From: t.From, Track: t.Track}
			if t.Packets.Known() && jitters[stream].Known() && t.Jitter.Known() && t.Jitter != jitters[stream] {
				changes++
			}
			jitters[stream] = t.Jitter
		}
	}
	return changes >= usualReports
}

// neverCounted reports whether many listeners of some speech counted no packet in all of a long series, while none had to invent any.
// Nobody was seen to lose it or to get it back, and a broken counter looks just so in a report that has no picture.
func neverCounted(series *window.Series) bool {
	var hitMs, quietMs int64
	for _, c := range series.Cells {
		if series.Kind != report.Audio || c.WatchedMs >= NoticeMs && stat.Percent(c.QuietMs, c.WatchedMs) < MinorityPercent {
			return false
		}
		hitMs, quietMs = hitMs+c.HitMs, quietMs+c.QuietMs
	}
	return int64(len(series.Cells))*1000 >= baselineMs && 10*hitMs < quietMs
}
