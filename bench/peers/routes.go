package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// A quirk is something that a room's clients or backend may do, and that makes one of its lists long. It gets each session, and whether that is the one who asks.
type quirk struct {
	name  string
	apply func(c *client, asks bool)
}

var quirks = []quirk{
	{"plain", func(*client, bool) {}},
	{"invented-tracks", func(c *client, asks bool) {
		if asks {
			c.alter = inventTracks
		}
	}},
	{"invented-relays", func(c *client, asks bool) {
		if asks {
			c.alter = func(r *report.Report) { r.Relay = fmt.Sprint("relay-", r.Seq) }
		}
	}},
	{"a-relay-each", func(c *client, _ bool) { c.alter = func(r *report.Report) { r.Relay += "-" + c.Person.ID } }},
	{"track-ids-each", func(c *client, _ bool) {
		c.alter = func(r *report.Report) {
			for i := range r.Received {
				r.Received[i].Track += "-" + c.Person.ID
			}
		}
	}},
	{"one-guest", func(c *client, _ bool) {
		if c.Person.Role == report.Viewer {
			c.Person.Participant, c.Person.Name = "guest", "Guest"
		}
	}},
}

// newQuirky is newFlood for any quirk. It spares the sessions that join later.
func newQuirky(size int, q quirk) (*feed, *client, error) {
	f, viewer, err := newFlood(size, false)
	if err != nil {
		return nil, nil, err
	}
	for _, c := range f.coming {
		q.apply(c, c == viewer)
	}
	return f, viewer, nil
}

// timeRoutes asks every kind of question about five minutes of rooms of several sizes, with each quirk.
func timeRoutes(dir string, t *table) error {
	for _, size := range [...]int{5, *routeViewers / 20, *routeViewers} {
		for _, q := range quirks {
			if !strings.Contains(q.name, *routeQuirk) {
				continue
			}
			shape := fmt.Sprint(size, "-", q.name)
			f, viewer, err := newQuirky(size, q)
			if err != nil {
				return err
			}
			r, err := fill(filepath.Join(dir, shape), f, ticketSeconds, 1, 1, *laneSize, nil)
			if err != nil {
				return err
			}
			costs, err := (&keynote{r, f.Room(0)}).routes(shape, viewer.Person.Participant)
			r.close()
			if err != nil {
				return err
			}
			t.note("Room of %d, %s, first/again in ms of CPU: %s.", size, q.name, strings.Join(costs, ", "))
			err = r.checkAnswers(t, func() (*feed, error) {
				f, _, err := newQuirky(size, q)
				return f, err
			})
			if err != nil {
				return err
			}
		}
	}
	return timeGallerysRoutes(filepath.Join(dir, "gallery"), t)
}

func timeGallerysRoutes(dir string, t *table) error {
	f, room, err := newGallery()
	if err != nil {
		return err
	}
	r, err := fill(dir, f, ticketSeconds, 1, 1, *laneSize, nil)
	if err != nil {
		return err
	}
	defer r.close()
	costs, err := (&keynote{r, room}).routes("gallery", room.Stage[2].Participant)
	t.note("Gallery of %d, first/again in ms of CPU: %s.", gallerySize, strings.Join(costs, ", "))
	return err
}

func (k *keynote) routes(shape, viewer string) (costs []string, _ error) {
	ctx, id, span := context.Background(), k.room.ID, k.last(ticketSeconds)
	ticket := func(participant string, opt query.Options) func() (any, error) {
		ask := func(d *query.Service) (*verdict.Verdict, error) { return d.Verdict(ctx, id, participant, span, opt) }
		return func() (any, error) {
			v, err := ask(k.service())
			if err == nil {
				k.answered = append(k.answered, answered{ask, v.Digest})
			}
			return v, err
		}
	}
	answers := xxhash.New()
	for _, route := range []struct {
		name string
		ask  func() (any, error)
	}{
		{"that viewer's ticket", ticket(viewer, query.Options{})},
		{"the host's", ticket(k.room.Stage[0].Participant, query.Options{})},
		{"a speaker's with all witnesses", ticket(k.room.Stage[1].Participant, query.Options{AllWitnesses: true})},
		{"timeline", func() (any, error) { return k.service().Timeline(ctx, id, query.View{Span: span}) }},
		{"episodes", func() (any, error) { return k.service().Episodes(ctx, id, span) }},
		{"summary", func() (any, error) { return k.service().Summary(ctx, id, span) }},
		{"moment", func() (any, error) { return k.service().Moment(ctx, id, span.To-60_000) }},
		{"person", func() (any, error) { return k.service().Person(ctx, id, query.View{Span: span, Participant: viewer}) }},
		{"witnesses.csv", func() (any, error) {
			v, err := k.service().Verdict(ctx, id, viewer, span, query.Options{AllWitnesses: true})
			if err != nil {
				return nil, err
			}
			return k.service().Seats(ctx, v)
		}},
		{"names", func() (any, error) { return k.service().Names(ctx, id) }},
		{"export", func() (any, error) { return nil, k.export(io.Discard) }},
	} {
		var answer any
		var refused string
		cold, warm, err := k.coldAndWarm(shape+"-"+strings.Fields(route.name)[0], make([]string, *repeats), func(string) (err error) {
			answer, err = route.ask()
			if apierr.Is(err, apierr.TooLarge) {
				answer, err = nil, nil
				refused = " (refused)"
			}
			return err
		})
		if err == nil {
			err = json.MarshalWrite(answers, answer, json.Deterministic(true))
		}
		if err != nil {
			return nil, fmt.Errorf("%s, %s: %w", shape, route.name, err)
		}
		costs = append(costs, fmt.Sprintf("%s %.0f/%.0f%s", route.name, ms(cold.cpu), ms(warm.cpu), refused))
	}
	return append(costs, fmt.Sprintf("answers %016x", answers.Sum64())), nil
}
