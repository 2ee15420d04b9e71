package main

import (
	"errors"
	"fmt"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// answered is a ticket that was timed, and the digest that it got.
type answered struct {
	ask    func(*query.Service) (*verdict.Verdict, error)
	digest string
}

// checkAnswers gives diagnose the reports that the replicas took, from a feed that starts again, and asks it each ticket that they were asked.
// It comes after the timing, or the collector would charge its memory to the replicas.
func (r *replicas) checkAnswers(t *table, again func() (*feed, error)) error {
	if !*check {
		return nil
	}
	f, err := again()
	if err != nil {
		return err
	}
	rooms := offline.New(offline.Options{})
	var a arrival
	for clients := f.joining(r.now); len(clients) > 0 && err == nil; clients = f.joining(r.now) {
		for _, c := range clients {
			err = errors.Join(err, rooms.AddSession(c.Room.ID, &c.Person.Session))
			c.deliver(r.now, &a, func() { err = errors.Join(err, rooms.AddReport(c.Room.ID, c.Person.ID, &a.Report)) })
		}
	}
	if err != nil {
		return err
	}
	// Like the replicas, it is not asked about other rooms.
	service := query.New(struct{ query.Rooms }{rooms}, func() time.Time { return time.UnixMilli(r.now) })
	for i, ticket := range r.answered {
		v, err := ticket.ask(service)
		if err != nil {
			return err
		}
		if v.Digest != ticket.digest {
			return fmt.Errorf("ticket %d has another digest in diagnose, which says: %s", i, v.Sentence)
		}
	}
	t.note("All %d digests equal those of diagnose.", len(r.answered))
	return nil
}
