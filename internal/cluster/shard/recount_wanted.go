package shard

import (
	"context"
	"errors"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
)

// Release 4.0.0 counted no vote for somebody who never reached their relay, and the verdict on such a person needs the votes of the others.
// The second pass adds them, but can take days. So a ticket says which minutes it needs, and the leader first searches only those.

const (
	// lanesPerSearch are looked at for one entry of the log, unless one of them has votes to add.
	lanesPerSearch = 1024
	// searchMarginMs is more than lies between the end of a report and any second in which it votes.
	searchMarginMs = 10_000
)

// VotesLack says which votes of people who never reached their relay a shard may have yet to add.
type VotesLack struct {
	// Any is for all times, and InSpan for the time that was asked about.
	Any, InSpan bool
	// Unwanted says that a command.StartRelays would have them added sooner.
	Unwanted bool
}

// LacksVotes must be called before the votes are read, as they may be added in between.
func (s *Shard) LacksVotes(span clock.Span) VotesLack {
	known := s.settings.Load()
	if known.Cluster.ClusterVersion < sessionsVoteFrom {
		return VotesLack{Any: true, InSpan: true}
	}
	if known.OldVotesUntil == 0 || known.OldVotesCorrected {
		return VotesLack{}
	}
	span = s.beforeUpgrade(span)
	wanted, searched := s.votes.Searches(relayvote.SecondsOver(span))
	passing := s.votes.Recount().Pass != votes.Recounted
	deferred := s.votes.Deferred() // read last, as a lane is deferred before a search or the pass leaves it
	unsearched := passing && !span.Empty() && !searched
	unreadable := !span.Empty() && slices.ContainsFunc(deferred, func(d votes.Deferred) bool { return d.Span.Overlaps(span) })
	return VotesLack{Any: passing || len(deferred) > 0, InSpan: unsearched || unreadable, Unwanted: unsearched && !wanted}
}

// beforeUpgrade returns the part of a span in which release 4.0.0 may have counted the votes.
func (s *Shard) beforeUpgrade(span clock.Span) clock.Span {
	return span.Intersect(clock.Span{To: s.settings.Load().OldVotesUntil + recountAheadMs})
}

func (s *Shard) wantVotes(span clock.Span) {
	if s.LacksVotes(span).Unwanted {
		s.votes.Want(relayvote.SecondsOver(s.beforeUpgrade(span)))
	}
}

// searchOn returns the commands that take a search past some more lanes. The pass stays where it is.
func (s *Shard) searchOn(ctx context.Context, w votes.Wanted, state votes.Recount) ([]command.Recount, error) {
	if state.Pass == votes.NotingTroubles {
		w.After = max(w.After, state.After)
	}
	lanes, err := readValue(s, func() ([]earlierLane, error) { return s.earlierLanes(w.After, votes.NotingTroubles, lanesPerSearch) })
	if err != nil {
		return nil, err
	}
	var commands []command.Recount
	w.Done = len(lanes) == 0
	for ; len(lanes) > 0 && len(commands) == 0; lanes = lanes[1:] {
		w.After = lanes[0].id
		commands, err = s.searchLane(ctx, lanes[0], w.Seconds)
		if errors.Is(err, errArchive) && s.mayDefer() {
			commands, err = s.deferLane(lanes[0].id, lanes[0].name, votes.NotingTroubles)
		}
		if err != nil && !errors.Is(err, ErrNoLane) {
			return nil, err
		}
	}
	if len(commands) == 0 {
		commands = make([]command.Recount, 1)
	}
	number(commands, w.After, state)
	commands[len(commands)-1].Searched = &w
	return commands, nil
}

// searchLane counts some seconds of a lane afresh, if anybody in it had not reached their relay then.
func (s *Shard) searchLane(ctx context.Context, l earlierLane, seconds relayvote.Seconds) ([]command.Recount, error) {
	ends := seconds.Span().Widen(searchMarginMs, searchMarginMs)
	if found, err := s.hasUnconnected(ctx, l, ends); !found || err != nil {
		return nil, err
	}
	r, err := s.reread(ctx, l.id, l.name, seconds, ends, votes.NotingTroubles)
	if err != nil {
		return nil, err
	}
	return s.corrections(r)
}

func (s *Shard) hasUnconnected(ctx context.Context, l earlierLane, ends clock.Span) (found bool, _ error) {
	// Nearly all lanes are of other times, which the index of blocks shows without their being loaded.
	if !l.inMemory {
		if blocks, err := readValue(s, func() (int, error) {
			blocks, err := l.history.blocks(s.store.AllBlocks, ends)
			return len(blocks), err
		}); blocks == 0 && err == nil {
			return false, nil
		}
	}
	c, err := s.contents(l.name, ends, nil)
	if err != nil {
		return false, err
	}
	err = s.eachBatch(ctx, &c, func(reports []exported) error {
		found = found || slices.ContainsFunc(reports, func(r exported) bool { return relaysign.Unconnected(r.saved.Layout) })
		return nil
	})
	return found, err
}
