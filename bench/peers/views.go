package main

import (
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/world"
)

// timeViews asks for each view of a storm's keynote once a second, while the room goes on reporting.
func timeViews(dir string, t *table) error {
	s, err := brewStorm(dir, *viewers, *stormRelays)
	if err != nil {
		return err
	}
	defer s.close()
	ctx, room := context.Background(), s.feed.Room(0)
	last := func(ms int64) clock.Span { return clock.Span{From: s.now - ms, To: s.now} }
	var faults []*world.Fault
	for _, sender := range room.Stage {
		faults = append(faults, sender.Faults...)
	}
	first := slices.MinFunc(faults, func(a, b *world.Fault) int { return int(a.From - b.From) })
	outage := &incident.Incident{Blame: verdict.Blame{Side: verdict.Sender, Culprit: first.Who[0].Participant}, Room: room.ID, Start: first.From, End: first.To}
	for _, view := range []struct {
		name string
		ask  func() (any, error)
	}{
		{"five minutes", func() (any, error) { return s.queries.Timeline(ctx, room.ID, query.View{Span: last(300_000)}) }},
		{"an hour", func() (any, error) { return s.queries.Timeline(ctx, room.ID, query.View{Span: last(3_600_000)}) }},
		{"a moment", func() (any, error) { return s.queries.Moment(ctx, room.ID, s.now-liveLagMs) }},
		{"the summary", func() (any, error) { return s.queries.Summary(ctx, room.ID, clock.Always) }},
		{"the affected", func() (any, error) { return s.queries.Affected(ctx, outage) }},
	} {
		if err := s.timeView(view.name, view.ask, t); err != nil {
			return err
		}
	}
	return nil
}

func (s *storm) timeView(name string, ask func() (any, error), t *table) error {
	answers := xxhash.New()
	repeat := func(times int) error {
		s.stormFigures = newStormFigures()
		for range times {
			if err := s.advance(s.feed, nil); err != nil {
				return err
			}
			err := s.asking.add("asking", func() error {
				view, err := ask()
				if err != nil {
					return err
				}
				return json.MarshalWrite(answers, view, json.Deterministic(true))
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := repeat(1); err != nil {
		return err
	}
	cold := s.asking
	if _, err := measure("views-"+strings.ReplaceAll(name, " ", "-"), func() error { return repeat(*repeats) }); err != nil {
		return err
	}
	t.note("%s: %.0f ms of CPU at first, and then %.0f ms and %d MB each. The answers hash to %016x.",
		name, ms(cold.cpu), ms(s.asking.cpu)/float64(*repeats), s.asking.bytes/uint64(*repeats)>>20, answers.Sum64())
	return nil
}
