// Package relayvote judges a relay by the rooms that use it.
//
// Each report shows one Sign of its relay. Signs are counted by room and second (Tally), and counts
// add up in any order, so nothing here depends on lanes, shards or when a report came.
// Each room then has one vote a second, whatever its size, and the votes convict or clear the relay (Finding).
// docs/relays.md gives the reasons for the thresholds.
package relayvote

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Sign is what one report shows of its relay.
type Sign uint8

// The signs. Their numbers index Counts, and are stored.
const (
	// Fine: most of what the session watched came through.
	Fine Sign = iota
	// Hit: half of its tracks or more lost packets, picture or speech.
	Hit
	// Dark: nothing came, and nothing was seen to be lost. That is an outage, or a room in which everyone is muted.
	Dark
	// NoSign: the report cannot tell.
	NoSign
)

// longestReportMs is the longest interval that says when its trouble was.
const longestReportMs = 5000

// Votes reports whether reports of this layout can show anything of a relay. One that has no symptom is then Fine.
func Votes(layout *report.Layout) bool {
	for i := range layout.Shape.Received {
		if t := &layout.Shape.Received[i]; symptom.Watched(t, false) && symptom.Legible(t) {
			return layout.Shape.Relay != ""
		}
	}
	return false
}

// SignOf reads one report of a layout that Votes.
func SignOf(layout *report.Layout, row *report.Row) Sign {
	dur := row.Duration()
	if dur > longestReportMs {
		return NoSign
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
		switch sign, _ := sample.Read(); {
		case sign == symptom.Fine:
			fine++
		case !symptom.Watched(t, row.Hidden.On()):
		case sample.Dark() && sample.Lost.Int() <= 0:
			quiet++ // also if the decoder invented audio, as it does when a relay does not forward silence
		case sign == symptom.Hurt || sample.Loss() != symptom.Fine:
			hit++
		}
	}
	switch {
	case hit > 0 && hit >= fine:
		return Hit
	case fine > 0:
		return Fine
	case quiet > 0:
		return Dark
	}
	return NoSign
}

// SecondOf returns the second, counted from 1970, in which a report is counted: that of the middle of its interval.
// A report with no time exchange is taken at its own word, so that no later report can move its vote.
func SecondOf(s *clock.Stamp) int64 {
	end := s.T
	if s.Anchored {
		end = s.Own.End
	}
	return max(0, end-s.Dur/2) / 1000
}
