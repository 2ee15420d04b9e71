package offline

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
)

// linkReach is how long before a verdict's episode its incident is looked for, in ms.
const linkReach = 60_000

// Incidents returns those of the recording that a filter takes.
func (rs *Rooms) Incidents(ctx context.Context, f *incident.Filter) ([]incident.Incident, error) {
	var cases []incident.Case
	for id := range rs.rooms {
		cases = append(cases, rs.casesOf(incident.Subject{Room: id})...)
	}
	for name := range rs.relays {
		cases = append(cases, rs.casesOf(incident.Subject{Relay: name})...)
	}
	service, found := rs.Service(), make([][]incident.Incident, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, c := range cases {
		group.Go(func() error {
			judged, err := service.JudgeCase(ctx, c, true)
			found[i] = judged.Incidents
			return err
		})
	}
	err := group.Wait()
	return f.Page(slices.DeleteFunc(slices.Concat(found...), func(i incident.Incident) bool { return !f.Takes(&i) })), err
}

// casesOf returns the cases that can hold a subject's incidents. They are those that a cluster would judge.
func (rs *Rooms) casesOf(subject incident.Subject) (cases []incident.Case) {
	signs := map[int64]*incident.Signs{}
	note := func(from, to int64, session int, broad, alone bool) {
		for slice, last := incident.SlicesNear(from, to); slice <= last; slice++ {
			if signs[slice] == nil {
				signs[slice] = new(incident.Signs)
			}
			signs[slice].Add(uint32(session), broad, alone)
		}
	}
	if r := rs.rooms[subject.Room]; r != nil {
		rs.talliesOf(r) // which deduplicates
		for number, s := range r.sessions {
			for i := range s.reports {
				if e := &s.reports[i]; e.harm.Seconds > 0 {
					note(e.second+1-int64(e.harm.Seconds), e.second, number, e.harm.Broad, false)
				}
			}
		}
	}
	for _, t := range rs.tallies(relayvote.Want{Relay: subject.Relay, Seconds: relayvote.SecondsOver(clock.Always)}, false) {
		for i, c := range t.Counts {
			if second := t.First + int64(i); c.Total() > int(c[relayvote.Fine]) {
				note(second, second, 0, false, true)
			}
		}
	}
	for _, slice := range slices.Sorted(maps.Keys(signs)) {
		if signs[slice].Suspect() {
			cases = append(cases, incident.Case{Subject: subject, Slice: slice})
		}
	}
	return cases
}

// linking is rooms that no longer change, and whose verdicts name their incidents. Each case is judged once, when it is first needed.
type linking struct {
	*Rooms
	service       *query.Service
	cases, judged sync.Map // by subject and by case, of functions
}

func (l *linking) IncidentsAt(ctx context.Context, subject incident.Subject, span clock.Span) (found []incident.Incident, _ error) {
	cases, _ := l.cases.LoadOrStore(subject, sync.OnceValue(func() []incident.Case { return l.casesOf(subject) }))
	for _, c := range cases.(func() []incident.Case)() {
		if !c.Span().Overlaps(clock.Instant(span.From).Widen(linkReach, incident.LullMs)) {
			continue
		}
		judge, _ := l.judged.LoadOrStore(c, sync.OnceValues(func() (query.Judgement, error) { return l.service.JudgeCase(ctx, c, true) }))
		judged, err := judge.(func() (query.Judgement, error))()
		if err != nil {
			return nil, err
		}
		found = append(found, judged.Incidents...)
	}
	return found, nil
}
