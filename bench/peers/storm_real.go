package main

import (
	"context"
	"fmt"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
)

const (
	realStormMs = 4 * 60_000
	// One caller in consoleEvery is a console, which polls until the verdict is final. The others ask again while it is undecided.
	consoleEvery, consolePollMs, retryMs = 33, 2000, 5000
)

// timeRealStorm plays the viewers and tickets of the load generator's real storm, one ticket at a time. With
// --viewers 15000 that is a quarter of the main job's room, and each lane is asked what one of the whole room's is.
func timeRealStorm(dir string, t *table) error {
	start := opening + int64(*stormAge)*60_000
	during := world.Span{From: start, To: start + realStormMs}
	m, err := mix.New(mix.Config{Seed: *seed, Start: opening, Length: 2 * time.Hour, Seats: *viewers, Keynote: *viewers, Storm: during, HostFlaps: true})
	if err != nil {
		return err
	}
	s, err := ageStorm(dir, m)
	if err != nil {
		return err
	}
	defer s.close()
	s.stormFigures = newStormFigures()
	calls, saved := callsByStep{}, s.reports()
	for n, c := range m.Room(0).Complaints(*realRate) {
		calls.add(c.Due, call{Complaint: c, console: n%consoleEvery == 0})
	}
	_, err = measure(fmt.Sprint("real-storm-", *viewers), func() (err error) {
		for s.now < during.To && err == nil {
			if err = s.saveStep(); err == nil {
				err = s.asking.add("asking", func() error { return s.answerDue(calls) })
			}
		}
		return err
	})
	if err == nil {
		s.saved = s.reports() - saved
		t.note("**Real storm on %d viewers** in %d lanes. Each first answer counts as a ticket, and bears the cost of its polls.", *viewers, s.rooms[m.Room(0).ID].Lanes)
		s.describe(t)
	}
	return err
}

// call is a complaint's first call, or a later one.
type call struct {
	mix.Complaint
	console, again bool
}

// callsByStep has the calls that are due, by the number of their step.
type callsByStep map[int64][]call

func (all callsByStep) add(due int64, c call) {
	step := due/stormStepMs + 1
	all[step] = append(all[step], c)
}

// answerDue makes the calls of the present step, and notes those that follow from them.
func (s *storm) answerDue(calls callsByStep) error {
	for _, c := range calls[s.now/stormStepMs] {
		v, err := s.queries.Verdict(context.Background(), c.Room, c.Participant, clock.Span{From: c.From, To: c.To}, query.Options{})
		if err != nil {
			return err
		}
		if !c.again {
			s.verdicts, c.again = append(s.verdicts, v), true
		}
		switch {
		case v.Status != verdict.Provisional:
		case c.console:
			calls.add(s.now+consolePollMs, c)
		case v.Side == verdict.Inconclusive:
			calls.add(s.now+retryMs, c)
		}
	}
	return nil
}
