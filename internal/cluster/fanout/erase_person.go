package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

const (
	erasedPeopleMethod = "erased-people.v1"
	// staysAtOnce is a page of the search for a person's lanes. Each page reads all their postings, so pages must be few.
	staysAtOnce = 10_000
)

// InheritErasures tells a shard that was added of the erasures from before it ran that every shard must know.
func (x *Erasures) InheritErasures(ctx context.Context, added uint32) error {
	people, err := readShard[map[string]int64](ctx, x.router, 0, erasedPeopleMethod, added)
	if err != nil {
		return err
	}
	sessions, err := readShard[[]command.ErasedSession](ctx, x.router, 0, erasedSessionsMethod, eraser.StandingQuestion{})
	if err != nil {
		return err
	}
	if err := x.buryHomeless(ctx, added, sessions, x.router.cluster.TrustedNow()); err != nil {
		return err
	}
	return done(x.router.propose(ctx, added, command.KindErasePerson, &command.ErasePerson{Inherited: people, Complete: true}))
}

// Stays finds the rooms in which a name is to be erased.
func (x *Erasures) Stays(ctx context.Context, q *scan.StaysQuestion) (scan.Stays, error) {
	return x.router.Stays(ctx, q)
}

// eraseInFurtherLanes goes straight to those that have a person's name. Release 2.0.0 could leave one that no room lists.
func (x *Erasures) eraseInFurtherLanes(ctx context.Context, participant string, joinedBy int64) error {
	for q := (scan.StaysQuestion{Participant: participant, Span: clock.Always, Expired: true, Limit: staysAtOnce}); ; {
		stays, err := x.Stays(ctx, new(q)) // a copy, as a call that was hedged may still read it
		if err != nil {
			return err
		}
		for _, stay := range stays.List {
			q.After = new(stay.Key())
			if stay.Further == nil || stay.Member.Name == "" || stay.Member.From > joinedBy {
				continue
			}
			if err := x.eraseInLaneOf(ctx, &stay, participant, joinedBy); err != nil {
				return err
			}
		}
		if !stays.More {
			return nil
		}
	}
}

// eraseInLaneOf leaves a lane that its room lists to that room's erasure, which must find the name there to know that it has work to do.
func (x *Erasures) eraseInLaneOf(ctx context.Context, stay *scan.Stay, participant string, joinedBy int64) error {
	lane := command.LaneName{Room: stay.Room, Home: stay.Further.Home, Number: stay.Further.Number}
	standing, err := x.newErasure(stay.Room, "", 0).look(ctx)
	if err != nil || standing.Room.Home == lane.Home && standing.Room.Has(lane.Number) {
		return err
	}
	_, err = x.router.proposeThawed(ctx, stay.Further.Shard, command.KindErase, &command.Erase{Lane: lane, Participant: participant, Repeats: joinedBy})
	return err
}
