package query

import (
	"context"
	"iter"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// maxCells bounds a grid, in steps of one track on one relay, each of which takes 40 bytes.
// The largest that a room needs is half of it: an hour of a sender whom 250,000 watch on 625 relays.
const maxCells = 10_000_000

// What a report and a track take in memory once the rules have read them.
const reportBytes, trackBytes = 512, 200

// What a track takes in a layout, and what the rules keep for a stream. Each track of a changed layout may be a new one.
const layoutTrackBytes, streamBytes = 128, 1536

// maxAccountBytes bounds the reports in one answer. It is more than a lane gives of any one session.
const maxAccountBytes = 512 << 20

var errAccounts = apierr.New(apierr.TooLarge, "these people have far more reports for that time than clients make; ask about a shorter span")

// bounded is a room that refuses an answer too large to hold, as where each of a keynote's viewers has ids of their own
// for its tracks. It gives any other once the question has the memory to unpack it.
type bounded struct {
	Room
	cells int64
}

func (d *Service) openBounded(ctx context.Context, id string) (Room, error) {
	room, err := d.rooms.Open(ctx, id)
	return bounded{thinned{reaching{room}}, maxCells}, err
}

func (b bounded) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	a, err := b.Room.Ask(ctx, q)
	if err != nil {
		return nil, err
	}
	need := needOf(a.Accounts)
	if need.bytes > maxAccountBytes {
		return nil, errAccounts
	}
	for grid, cells := range gridsOf(q, a) {
		if cells.Exceeds(grid, b.cells) {
			return nil, scan.ErrManyNames
		}
		need.bytes += cells.Bytes(grid)
	}
	if err := borrow(ctx, need); err != nil {
		return nil, err
	}
	return a, nil
}

func gridsOf(q *scan.Question, a *scan.Answer) iter.Seq2[*window.Grid, *window.GridAnswer] {
	return func(yield func(*window.Grid, *window.GridAnswer) bool) {
		more := a.Crowd == nil || yield(&q.Crowd.Cells, &a.Crowd.Cells)
		for i := 0; more && a.Windows != nil && i < len(a.Windows.Grids); i++ {
			more = yield(&q.Windows.Grids[i], &a.Windows.Grids[i])
		}
	}
}

func needOf(accounts scan.Accounts) (n need) {
	for i := range accounts {
		var layout *report.Layout
		for _, row := range accounts[i].Rows {
			tracks := int64(len(row.Layout.Shape.Sent) + len(row.Layout.Shape.Received))
			n.bytes, n.held = n.bytes+reportBytes+trackBytes*tracks, n.held+int64(len(row.Bytes))
			if row.Layout != layout {
				layout, n.held, n.perhaps = row.Layout, n.held+layoutTrackBytes*tracks, n.perhaps+streamBytes*tracks
			}
		}
	}
	return n
}
