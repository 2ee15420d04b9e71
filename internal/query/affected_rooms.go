package query

import (
	"context"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

const (
	// votesPartMs of one relay's votes are read at once.
	votesPartMs = 600_000
	// Troubled audiences are looked for in up to so many samples of a fault's time, each so long, as each reads every relay.
	audienceSamples, audienceSampleMs = 4, 15_000
)

// roomSearch finds the rooms that a fault may have reached. Their own reports then say whom it did.
type roomSearch struct {
	*Service
	fault clock.Span
	// own has, in order, the rooms that the incident is about.
	own []string
	// rooms has those that votes have named, and late those of them that reported behind the relay's watermark.
	rooms, late map[string]bool
	// onRelay has, of a relay's incident, the rooms that had anybody on that relay.
	onRelay map[string]bool
	// erased says that some room which the votes have counted is gone.
	erased bool
}

// findRooms is a listing's first step.
func (l *listing) findRooms(ctx context.Context) (_ *roomSearch, err error) {
	ctx, cancel := l.step(ctx)
	defer cancel()
	i, blamed := l.of, &l.blamed
	s := &roomSearch{Service: l.Service, fault: blamed.Span, rooms: map[string]bool{}, late: map[string]bool{}}
	switch {
	case i.Side == verdict.Sender:
		s.own = []string{i.Room}
		return s, nil
	case i.Tag != "":
		if err = s.addRoomsOn(ctx, cohort.IDOf(i.Tag, i.Value).AsRelay(), blamed.Span); err == nil {
			s.own, err = s.RoomsHit(ctx, i)
		}
	default:
		err = s.addRoomsOn(ctx, blamed.Relay, blamed.Span.Widen(incident.LullMs, 0))
		s.own = slices.Sorted(maps.Keys(s.rooms))
	}
	if err == nil {
		err = s.addVoteless(ctx, blamed)
	}
	if blamed.Relay != "" {
		s.onRelay = maps.Clone(s.rooms)
	}
	if err == nil && !blamed.Inbound {
		// Trouble at the same time is no sign that an erased room was reached.
		erased := s.erased
		err = s.addAudiences(ctx, blamed.Span)
		s.erased = erased
	}
	return s, err
}

// addRoomsOn adds the rooms that were counted under a relay during a span.
func (s *roomSearch) addRoomsOn(ctx context.Context, relay string, span clock.Span) error {
	for from := span.From; from < span.To; from += votesPartMs {
		if err := s.addNamed(ctx, relay, clock.Span{From: from, To: min(from+votesPartMs, span.To)}); err != nil {
			return err
		}
	}
	return nil
}

// addVoteless adds the rooms in which a fault may have reached somebody who cast no vote: one who only sent, or whose reports were long.
func (s *roomSearch) addVoteless(ctx context.Context, blamed *fault.Fault) error {
	relay := relayvote.Voteless
	if blamed.Relay != "" {
		relay = relayvote.VotelessOn(blamed.Relay)
	}
	// A report is counted in the middle of its interval.
	return s.addRoomsOn(ctx, relay, blamed.Span.Widen(summary.LongestMs/2, summary.LongestMs/2))
}

// addAudiences adds rooms in which most viewers had trouble during a fault. That finds the audiences of a cohort's members
// whose own reception was spared, and those in reports that were saved before the voteless were counted.
func (s *roomSearch) addAudiences(ctx context.Context, span clock.Span) (err error) {
	stride := max(audienceSampleMs, (span.Length()-audienceSampleMs)/(audienceSamples-1))
	for from := span.From; from < span.To && err == nil; from += stride {
		err = s.addNamed(ctx, relayvote.AllRelays, clock.Span{From: from, To: min(from+audienceSampleMs, span.To)})
	}
	return err
}

// addNamed reads a relay's votes on a part of a fault's time.
func (s *roomSearch) addNamed(ctx context.Context, relay string, part clock.Span) error {
	want := relayvote.Want{Relay: relay, Seconds: relayvote.SecondsOver(part), Named: true}
	votes, err := s.wholeVotes(ctx, &VotesQuestion{Wants: []relayvote.Want{want}, Passive: true})
	if err != nil {
		return err
	}
	evidence := &votes.Evidence[0]
	for _, room := range evidence.Names {
		s.rooms[room] = true
	}
	for _, tally := range evidence.Tallies {
		s.erased = s.erased || tally.Erased
		if tally.Late {
			s.late[evidence.Names[tally.Room]] = true
		}
	}
	return checkExpiry(votes.Expired, s.fault)
}
