package query

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
)

// Somebody whose second tab never connects has lost nothing if they watched in the first. A lane knows only its own sessions,
// so a toll of several lanes names who had no connection, and is taken again if any of them watched in another.

// peopleAtOnce is how many people's sessions are listed in one round.
const peopleAtOnce = 1000

// watchedElsewhere returns a TollQuestion's Watched. It has only those people for whom that changes the toll.
func (v *visit) watchedElsewhere(streamless []timeline.Victim) (map[string][]clock.Span, error) {
	lost := map[string][]clock.Span{}
	for _, session := range streamless {
		lost[session.Participant] = append(lost[session.Participant], session.Lost...)
	}
	people, ends, err := v.inTwoSessions(lost)
	if err != nil {
		return nil, err
	}
	watched := map[string][]clock.Span{}
	for some := range slices.Chunk(people, sendersAtOnce) {
		answer, err := v.ask.Round(rules.Question{People: some, Ends: ends.Widen(0, summary.LongestMs), Dispensable: true})
		if err != nil {
			return nil, err
		}
		for _, a := range answer.Accounts {
			var times []clock.Span
			for i := range a.Reports {
				if len(a.Reports[i].Received) > 0 {
					times = append(times, a.Reports[i].Interval())
				}
			}
			watched[a.Session.Participant] = append(watched[a.Session.Participant], clock.Join(times, 0)...)
		}
	}
	maps.DeleteFunc(watched, func(who string, times []clock.Span) bool {
		return !slices.ContainsFunc(lost[who], func(span clock.Span) bool { return timeline.MostlyWithin(span, times) })
	})
	return watched, nil
}

// inTwoSessions returns, in order, the people who had more than one session during some of their times, and a span that covers those times.
func (v *visit) inTwoSessions(times map[string][]clock.Span) (people []string, cover clock.Span, _ error) {
	for some := range slices.Chunk(slices.Sorted(maps.Keys(times)), peopleAtOnce) {
		answer, err := v.ask(&scan.Question{People: some, Reported: true})
		if err != nil {
			return nil, cover, err
		}
		stays := map[string][]clock.Span{}
		for i := range answer.People {
			m := &answer.People[i]
			stays[m.Participant] = append(stays[m.Participant], m.Stay().Span)
		}
		for _, who := range some {
			doubled := slices.DeleteFunc(slices.Clone(times[who]), func(span clock.Span) bool {
				return len(slices.DeleteFunc(slices.Clone(stays[who]), func(stay clock.Span) bool { return !stay.Overlaps(span) })) < 2
			})
			for _, span := range doubled {
				cover = cover.Cover(span)
			}
			if len(doubled) > 0 {
				people = append(people, who)
			}
		}
	}
	return people, cover, nil
}
