// Package relaysign reads what one report, taken alone, shows of its relay. Package relayvote counts that.
package relaysign

import (
	"math"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

const (
	// longestReportMs is the longest interval that says when its trouble was.
	longestReportMs = 5000
	// joiningReports may wait for a connection and a key frame. Rooms open on the hour together, so only loss counts in those.
	joiningReports = symptom.KeyFrameMs / report.DefaultDur
	// mostLost packets fit in one. More is a counter that has wrapped.
	mostLost = 50_000
)

// Votes reports whether reports of this layout can show anything. One that has no symptom is then Fine.
func Votes(layout *report.Layout) bool {
	for i := range layout.Shape.Received {
		if t := &layout.Shape.Received[i]; symptom.Watched(t, false) && symptom.Legible(t) {
			return true
		}
	}
	return false
}

// Of reads one report of a layout that Votes. If any track was hurt, or all were dark,
// it also returns for how many seconds that had gone on, up to and including the report's own.
func Of(layout *report.Layout, row *report.Row) (_ relayvote.Sign, hurtSeconds uint8) {
	dur := row.Duration()
	if dur > longestReportMs {
		return relayvote.NoSign, 0
	}
	var fine, hit, quiet int
	for i := range layout.Shape.Received {
		t := &layout.Shape.Received[i]
		if !symptom.Watched(t, false) || !symptom.Legible(t) {
			continue
		}
		sample := symptom.Sample{
			Kind: t.Kind, Dur: dur, Packets: row.At(t.Packets), Lost: row.At(t.Lost),
			Arrived: row.At(t.FramesReceived), Decoded: row.At(t.FramesDecoded), Frozen: row.At(t.FreezeMs),
			Concealed: row.At(t.ConcealedMs), Silent: row.At(t.SilentConcealedMs),
		}
		if sample.Plain() {
			fine++
			continue
		}
		if sample.Lost.Int() > mostLost {
			sample.Lost = 0
		}
		sign, lostMs := sample.Read()
		switch {
		case sign == symptom.Fine:
			fine++
			continue
		case !symptom.Watched(t, row.Hidden.On()) || t.EverPaused():
			continue
		case row.Seq < joiningReports && sample.Loss() == symptom.Fine:
			continue
		case sample.Lost.Int() <= 0 && (sample.Dark() || t.Kind == report.Audio && sign == symptom.Hurt):
			quiet++ // a decoder also invents audio when a relay does not forward silence
		case sign == symptom.Hurt || sample.Loss() != symptom.Fine:
			hit++
		}
		if silence := t.Kind == report.Audio && sample.Lost.Int() <= 0 && !sample.Dark(); sign == symptom.Lossy || sign == symptom.Hurt && !silence {
			hurtSeconds = max(hurtSeconds, uint8(min(1+lostMs/1000, math.MaxUint8)))
		}
	}
	switch {
	case hit > 0 && hit >= fine:
		return relayvote.Hit, hurtSeconds
	case fine > 0:
		return relayvote.Fine, hurtSeconds
	case quiet > 0 && layout.Shape.Connection >= report.Disconnected:
		return relayvote.Hit, max(1, hurtSeconds)
	case quiet > 0:
		return relayvote.Dark, max(1, hurtSeconds)
	}
	return relayvote.NoSign, 0
}

// Second returns the second, counted from 1970, in which a report is counted: that of the middle of its interval.
// A report with no time exchange is taken at its own word, so that no later report can move its vote.
func Second(s *clock.Stamp) int64 {
	end := s.T
	if s.Anchored {
		end = s.Own.End
	}
	return max(0, end-s.Dur/2) / 1000
}
