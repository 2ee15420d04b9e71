package timeline

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Whole is what all of a lost sender's sessions together say of one of their streams, as a verdict reads them.
type Whole struct {
	Off []clock.Span
	// Vanished is when they made no reports, though they had last had it on. Its viewers' silence is then no pause.
	Vanished []clock.Span
}

// WholeOf reads some senders' accounts, which have the reports that end in a span.
func WholeOf(accounts []account.Account, ends clock.Span) func(window.Stream) Whole {
	sources, heard := episode.SourcesOf(accounts), map[string][]clock.Span{}
	for i := range accounts {
		who := accounts[i].Session.Participant
		for j := range accounts[i].Reports {
			heard[who] = append(heard[who], accounts[i].Reports[j].Interval().Widen(second/2, 0))
		}
		heard[who] = episode.Unite(heard[who])
	}
	return func(stream window.Stream) Whole {
		w, times := Whole{Off: sources.Off(stream)}, heard[stream.From]
		for i, before := range times {
			gap := clock.Span{From: before.To, To: ends.To}
			if i+1 < len(times) {
				gap.To = times[i+1].From
			}
			if wasOff := slices.ContainsFunc(w.Off, func(off clock.Span) bool { return off.Contains(gap.From - 1) }); !wasOff {
				w.Vanished = episode.Airtime{Off: w.Off}.AppendOn(w.Vanished, gap)
			}
		}
		return w
	}
}

// LostUnheard returns, in order, the senders whom many of a relay's viewers got nothing of, in a step on which they have no report.
func (c *Crowd) LostUnheard(senders []Uplink) (lost []string) {
	for _, stream := range slices.Concat(c.streams, c.more) {
		var s *sending
		for _, series := range stream {
			for _, cell := range series.Cells {
				if cell.QuietMs == 0 || !episode.MayHoldSpike(cell, c.grid.Step/second) {
					continue
				}
				if s == nil {
					s = new(c.sending(series.Stream, senders))
				}
				if s.in(int(cell.Step-c.first)) == unheard {
					lost = append(lost, series.From)
					break
				}
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(lost)))
}
