package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"example.com/freezeframe/internal/query"
)

// timeRoutes asks every kind of question about five minutes of rooms of several sizes, with and without a viewer who invents track ids.
func timeRoutes(dir string, t *table) error {
	for _, size := range []int{5, 100, 2000} {
		for _, flood := range []bool{false, true} {
			f, err := newFeed(size, size)
			if err != nil {
				return err
			}
			viewer := f.stayer()
			if flood {
				viewer.alter = inventTracks
			}
			r, err := fill(filepath.Join(dir, fmt.Sprint(size, flood)), f, ticketSeconds, 1, 1, *laneSize, nil)
			if err != nil {
				return err
			}
			costs, err := (&keynote{r, f.Room(0)}).routes(fmt.Sprint(size, "-", flood), viewer.Person.Participant)
			if r.close(); err != nil {
				return err
			}
			t.note("Room of %d, invented tracks %v, first/again in ms of CPU: %s.", size, flood, strings.Join(costs, ", "))
		}
	}
	return nil
}

func (k *keynote) routes(shape, viewer string) (costs []string, _ error) {
	ctx, id, span := context.Background(), k.room.ID, k.last(ticketSeconds)
	ticket := func(participant string, opt query.Options) func() (any, error) {
		return func() (any, error) { return k.service().Verdict(ctx, id, participant, span, opt) }
	}
	for _, route := range []struct {
		name string
		ask  func() (any, error)
	}{
		{"that viewer's ticket", ticket(viewer, query.Options{})},
		{"the host's", ticket(k.room.Stage[0].Participant, query.Options{})},
		{"a speaker's with all witnesses", ticket(k.room.Stage[1].Participant, query.Options{AllWitnesses: true})},
		{"timeline", func() (any, error) { return k.service().Timeline(ctx, id, query.View{Span: span}) }},
		{"episodes", func() (any, error) { return k.service().Episodes(ctx, id, span) }},
		{"moment", func() (any, error) { return k.service().Moment(ctx, id, span.To-60_000) }},
		{"person", func() (any, error) { return k.service().Person(ctx, id, query.View{Span: span, Participant: viewer}) }},
	} {
		cold, warm, err := k.coldAndWarm(shape+"-"+strings.Fields(route.name)[0], []string{""}, func(string) error {
			_, err := route.ask()
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s, %s: %w", shape, route.name, err)
		}
		costs = append(costs, fmt.Sprintf("%s %.0f/%.0f", route.name, ms(cold.cpu), ms(warm.cpu)))
	}
	return costs, nil
}
