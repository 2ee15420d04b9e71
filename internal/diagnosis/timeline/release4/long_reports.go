package release4

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// markLongReports marks what a session lost in reports as long as a background tab's, unless a fault accounts for it.
// The windows say only that such a report had trouble. The report says how much, though not when, so the loss is put in its middle.
func (t *tollTaker) markLongReports(slot uint32, reports Reports) error {
	s := &t.sessions[slot]
	if s.long.Empty() {
		return nil
	}
	var troubled clock.Span
	for _, m := range t.marksOf(s) {
		if m.Faint && !m.Silent {
			troubled = troubled.Cover(m.Span)
		}
	}
	troubled = troubled.Intersect(s.long)
	if troubled.Empty() {
		return nil
	}
	rows, err := reports(slot, troubled.Widen(0, 1).Intersect(t.ends))
	if err != nil {
		return err
	}
	var row report.Row
	for _, r := range rows {
		if err := row.Decode(r.Bytes, r.Layout.Columns); err != nil {
			return err
		}
		if row.Duration()+summary.SeamMs > summary.Reach {
			t.markLongReport(s, r.Layout, &row, clock.Span{From: r.At.End - row.Duration(), To: r.At.End})
		}
	}
	return nil
}

func (t *tollTaker) markLongReport(s *tolled, layout *report.Layout, row *report.Row, interval clock.Span) {
	for i := range layout.Shape.Received {
		track := &layout.Shape.Received[i]
		if !symptom.Watched(track, row.Hidden.On()) || track.EverPaused() || t.anyCanTake(s, track.From, interval) {
			continue
		}
		sample, stream := symptom.In(track, row), t.numberOf(window.Stream{From: track.From, Track: track.Track, Kind: track.Kind})
		sign, lostMs := sample.Read()
		lostMs -= t.streams[stream].Airtime.OffMs(interval)
		if sign == symptom.Hurt && lostMs >= 2*episode.NoticeMs {
			from := interval.From + max(0, interval.Length()-lostMs)/2
			lost := clock.Span{From: from, To: from + lostMs}.Intersect(interval)
			t.keep(s, packedMark{span: untrimmed(lost), stream: stream, picture: track.Kind != report.Audio})
		}
	}
}

func (t *tollTaker) anyCanTake(s *tolled, from string, during clock.Span) bool {
	for fault := range t.Faults {
		if t.Faults[fault].Span.Overlaps(during) && t.canTake(fault, s, from) {
			return true
		}
	}
	return false
}
