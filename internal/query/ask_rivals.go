package query

import (
	"context"
	"slices"
	"strings"
	"sync"
	"unicode"

	"example.com/freezeframe/internal/query/ticketparse"
)

// Directory tells which words of a ticket are no room's id. A Rooms may implement it.
//
// Nearly every mail has words that could be ids, and each belongs to some shard. So if only a shard's
// majority could rule them out, one shard that is down would refuse the mails on all the other shards' rooms.
type Directory interface {
	// Lacks reports whether there is no such room, as far as the copies in reach know. It is false if none can tell.
	Lacks(ctx context.Context, room string) bool
}

// rivalsOf returns the ids beside its room that a ticket may mean, without those that are known to be no room.
func (d *Service) rivalsOf(ctx context.Context, t *ticketparse.Ticket, room string) []*ticketparse.Split {
	directory, listed := d.rooms.(Directory)
	rivals := make([]*ticketparse.Split, len(t.Rivals))
	var asking sync.WaitGroup
	for i := range t.Rivals {
		asking.Go(func() {
			id := t.Rivals[i].Room
			// A copy that could be behind may not rule out an id that the writer may well mean as a room.
			likely := t.Rivals[i].Rank == ticketparse.Named || alike(id, room)
			if id != room && (!listed || likely || !directory.Lacks(ctx, id)) {
				rivals[i] = &t.Rivals[i]
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(rivals, func(r *ticketparse.Split) bool { return r == nil })
}

// alike reports whether two ids differ only in their digits, or have none.
func alike(a, b string) bool {
	stem := func(id string) string { return strings.Join(strings.FieldsFunc(id, unicode.IsDigit), "") }
	return strings.EqualFold(stem(a), stem(b)) || stem(a) == a && stem(b) == b
}
