package query

import (
	"context"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// maxCells bounds a grid, in steps of one track on one relay, each of which takes 40 bytes.
// The largest that a room needs is half of it: an hour of a sender whom 250,000 watch on 625 relays.
const maxCells = 10_000_000

var errGrid = apierr.New(apierr.TooLarge, "this room's reports name far more tracks or relays than a room has; "+
	"all viewers must give a track the same id, and a relay the same name. A shorter span may still be answered")

// bounded is a room that refuses a grid too large to hold, as where each of a keynote's viewers has ids of their own for its tracks.
type bounded struct {
	Room
	cells int64
}

func (d *Service) openBounded(ctx context.Context, id string) (Room, error) {
	room, err := d.rooms.Open(ctx, id)
	return bounded{room, maxCells}, err
}

func (b bounded) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	a, err := b.Room.Ask(ctx, q)
	if err != nil {
		return nil, err
	}
	if a.Crowd != nil && a.Crowd.Cells.Exceeds(&q.Crowd.Cells, b.cells) {
		return nil, errGrid
	}
	for i := 0; a.Windows != nil && i < len(a.Windows.Grids); i++ {
		if a.Windows.Grids[i].Exceeds(&q.Windows.Grids[i], b.cells) {
			return nil, errGrid
		}
	}
	return a, nil
}
