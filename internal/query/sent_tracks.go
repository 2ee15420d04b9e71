package query

import (
	"context"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
)

// Hundreds of sessions can crowd a grid though each names no more than a gallery's viewer does, so no limit on a session tells them apart.
// Their senders do: nobody reports sending the tracks that they invent. Such a grid is narrowed to the tracks that were sent, as a sender's ticket is.

// A grid is narrowed to so many senders at most, and leaves out one who lists more tracks than this in its time.
const mostNarrowedSenders, mostNarrowedTracks = 1024, 256

// askOfSentTracks asks a question with its crowded grids narrowed. It returns nil if one cannot be, or nobody watched a track that was sent.
func (t thinned) askOfSentTracks(ctx context.Context, q *scan.Question, crowded []bool) (_ *scan.Answer, err error) {
	possible := slices.Contains(crowded, true)
	narrowed := withGrids(q, func(i int, grid *window.Grid) {
		if !crowded[i] || !possible {
			return
		}
		possible = len(grid.From) == 0
		if possible {
			grid.From, grid.Tracks, err = t.sentDuring(ctx, grid)
			possible = len(grid.From) > 0
		}
	})
	if !possible {
		return nil, err
	}
	a, err := t.Ask(ctx, narrowed)
	if err != nil {
		return nil, err
	}
	i := 0
	for grid, cells := range gridsOf(narrowed, a) {
		if crowded[i] {
			series := grid.WithoutFlood(cells.Series())
			if len(series) == 0 {
				return nil, nil
			}
			*cells = summary.NewGridAnswer(series)
		}
		i++
	}
	a.Flooded = true
	return a, nil
}

// sentDuring returns, in order, those who report sending in a grid's time, and the ids of their tracks.
func (t thinned) sentDuring(ctx context.Context, grid *window.Grid) (senders, tracks []string, _ error) {
	senders, err := sendersDuring(ctx, t.Room, grid)
	if len(senders) == 0 || len(senders) > mostNarrowedSenders {
		return nil, nil, err
	}
	return tracksOfSenders(ctx, t.Room, senders, grid)
}

// sendersDuring returns, in order, those who report sending in a grid's time.
func sendersDuring(ctx context.Context, room Room, grid *window.Grid) (senders []string, _ error) {
	probe := window.Probe{Ruler: window.NewRuler(grid.Span, 0, 0, grid.Span), Until: grid.Reads().To}
	probe.Core = probe.Ruler.Ticks(grid.Span)
	a, err := room.Ask(ctx, &scan.Question{Windows: &window.Query{Probes: []window.Probe{probe}}})
	if err != nil || a.Windows == nil {
		return nil, err
	}
	for _, source := range a.Windows.Probes[0].Sources {
		senders = append(senders, source.Participant)
	}
	slices.Sort(senders)
	return slices.Compact(senders), nil
}

// tracksOfSenders returns those of some people to whom a grid can be narrowed, and the ids of their tracks in order.
func tracksOfSenders(ctx context.Context, room Room, people []string, grid *window.Grid) (senders, tracks []string, _ error) {
	accounts, err := readableAccounts(ctx, room, &scan.Question{Projected: true, Accounts: &scan.AccountsQuestion{Participants: people, Ends: grid.Reads()}})
	if err != nil {
		return nil, nil, err
	}
	sent := map[string]map[string]bool{}
	for _, person := range people {
		sent[person] = map[string]bool{}
	}
	for _, account := range accounts {
		for _, row := range account.Rows {
			for _, track := range row.Layout.Shape.Sent {
				sent[account.Session.Participant][track.Track] = true
			}
		}
	}
	for _, sender := range people {
		if own := sent[sender]; len(own) > 0 && len(own) <= mostNarrowedTracks {
			senders, tracks = append(senders, sender), slices.AppendSeq(tracks, maps.Keys(own))
		}
	}
	slices.Sort(tracks)
	return senders, slices.Compact(tracks), nil
}
