package query

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/query/ticketparse"
)

// Directory tells which words of a ticket are no room's id, for less than it costs to open them. A Rooms may implement it.
type Directory interface {
	// Lacks reports whether there is no such room. It fails if that cannot be known, as a copy that is behind may not have heard of one.
	Lacks(ctx context.Context, room string) (bool, error)
}

// rivalsOf returns the ids beside its room that a ticket may mean, without those that are no room.
// Any of them may be the one that is meant, so one that is out of reach refuses the ticket.
func (d *Service) rivalsOf(ctx context.Context, t *ticketparse.Ticket, room string) ([]*ticketparse.Split, error) {
	directory, listed := d.rooms.(Directory)
	rivals := make([]*ticketparse.Split, len(t.Rivals))
	var asking errgroup.Group
	for i := range t.Rivals {
		rival := &t.Rivals[i]
		switch {
		case rival.Room == room:
		case !listed:
			rivals[i] = rival
		default:
			asking.Go(func() error {
				lacks, err := directory.Lacks(ctx, rival.Room)
				if !lacks {
					rivals[i] = rival
				}
				return err
			})
		}
	}
	err := asking.Wait()
	return slices.DeleteFunc(rivals, func(r *ticketparse.Split) bool { return r == nil }), err
}
