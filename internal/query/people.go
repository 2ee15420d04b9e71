package query

import (
	"context"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// MaxStays is the most stays in one answer.
const MaxStays = 100

// People finds a person's sessions without their room. A Rooms may implement it.
type People interface {
	// Stays covers every room and all that was acknowledged before it, or gives an error.
	Stays(ctx context.Context, q *scan.StaysQuestion) (scan.Stays, error)
}

// Stays returns the sessions, newest first, in which a person was in any room during a span.
func (d *Service) Stays(ctx context.Context, q scan.StaysQuestion) (scan.Stays, error) {
	people, ok := d.rooms.(People)
	if !ok {
		return scan.Stays{}, apierr.New(apierr.Invalid, "People cannot be looked up here. Name the room.")
	}
	if q.Limit <= 0 || q.Limit > MaxStays {
		q.Limit = MaxStays
	}
	return people.Stays(ctx, &q)
}
