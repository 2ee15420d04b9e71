package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/report"
)

// This file has what a pass of the recount makes of one lane.

// A book that only notes troubles drops its votes whenever they take mostNotingBytes. Reports that are scattered in time take a page each.
const mostNotingBytes = 16 << 20

// recountLane returns one command at least, also for a lane that is gone.
func (s *Shard) recountLane(ctx context.Context, id uint64, name command.LaneName, pass votes.Pass) ([]command.Recount, error) {
	commands, err := s.readForRecount(ctx, id, name, pass)
	if errors.Is(err, ErrNoLane) {
		return make([]command.Recount, 1), nil
	}
	return commands, err
}

func (s *Shard) readForRecount(ctx context.Context, id uint64, name command.LaneName, pass votes.Pass) ([]command.Recount, error) {
	logTime, seconds := s.LogTime(), relayvote.Seconds{Next: clock.Always.To / 1000}
	if pass == votes.NotingTroubles {
		seconds = relayvote.SecondsOver(clock.Span{From: logTime.Expired, To: logTime.Now + votes.FarFuture})
	}
	r, err := s.reread(ctx, id, name, seconds, clock.Always, pass)
	if err != nil {
		return nil, err
	}
	commands, err := s.corrections(r)
	if pass == votes.CountingVotes || err != nil {
		return commands, err
	}
	if commands, err = s.appendMissingMarks(commands, id, r.cutOff); err != nil {
		return nil, err
	}
	found := &commands[len(commands)-1]
	kept := clock.Span{From: logTime.Expired, To: logTime.Now + recountAheadMs}
	for _, t := range r.book.Troubles() {
		if kept.Overlaps(incident.Case{Slice: t.Key.Slice}.Span()) {
			found.Troubles = append(found.Troubles, t.Key)
		}
	}
	stored, err := readValue(s, func() ([]votes.TroubleKey, error) { return s.incidents.StoredCases(id) })
	if err != nil {
		return nil, err
	}
	found.Troubles = append(found.Troubles, stored...)
	return commands, nil
}

// rereading is one lane's reports of some seconds, counted afresh.
type rereading struct {
	contents
	pass       votes.Pass
	seconds    relayvote.Seconds
	partOfRoom bool
	// book counts them as the shard does today.
	book *votes.Book
	// If the lane's votes may be wrong, byRelease4 counts them as that release did, and counted is what the shard has of them in memory.
	byRelease4 *votes.Book
	counted    *votes.EveryRelay
	// If release 4.0.0 may have saved them, cutOff gathers the marks that it left out.
	lacksMarks bool
	cutOff     []cohort.Mark
}

// reread counts the reports that end in a span, as far as they vote in some seconds.
func (s *Shard) reread(ctx context.Context, id uint64, name command.LaneName, seconds relayvote.Seconds, ends clock.Span, pass votes.Pass) (*rereading, error) {
	r, known := &rereading{pass: pass, seconds: seconds, book: votes.NewBook()}, s.settings.Load()
	if known.Cluster.ClusterVersion >= sessionsVoteFrom {
		r.book.CountSessions()
	}
	for flushed := false; !flushed; {
		var err error
		// Under the lane's lock, and with nothing waiting for a flush, the book has counted exactly what it has of these reports.
		r.contents, err = s.contents(name, ends, func(h *held) {
			fromRelease4 := known.OldVotesUntil != 0 && h.head.Created <= known.OldVotesUntil
			r.partOfRoom, r.lacksMarks = h.head.partOfRoom(), fromRelease4 && known.Cluster.ClusterVersion >= earlierMarksFrom
			corrects := pass == votes.CountingVotes || fromRelease4 && !known.OldVotesCorrected
			if flushed = s.votes.Flushed() || !corrects && !r.lacksMarks; flushed && corrects {
				r.counted, r.byRelease4 = s.votes.ReadEveryRelay(seconds, id), votes.NewBook()
			}
		})
		switch {
		case err != nil:
			return nil, err
		case r.lane != id:
			return nil, ErrNoLane
		case !flushed && !sleep.For(ctx, time.Millisecond):
			return nil, ctx.Err()
		}
	}
	return r, s.eachBatch(ctx, &r.contents, r.counter())
}

// counter returns what takes the lane's reports, some at a time.
func (r *rereading) counter() func([]exported) error {
	voter := r.book.Voter(r.lane, r.partOfRoom)
	var oldVoter votes.Voter // which counts nothing
	if r.byRelease4 != nil {
		oldVoter = r.byRelease4.Voter(r.lane, r.partOfRoom)
	}
	var layout *report.Layout
	var cursor, oldCursor *votes.Cursor
	var row report.Row
	var grown int
	return func(reports []exported) error {
		for i := range reports {
			saved, who := &reports[i].saved, votes.Reporter{Slot: reports[i].slot, Seated: len(r.sessions)}
			stamp := clock.StampOf(&saved.Decode(&row).Head)
			if near := stamp.Dur + searchMarginMs; !r.seconds.Span().Widen(near, near).Contains(relaysign.Second(&stamp) * 1000) {
				continue
			}
			if saved.Layout != layout {
				layout, cursor = saved.Layout, new(votes.CursorOf(saved.Layout))
				oldCursor = new(*cursor)
			}
			sign := voter.Count(cursor, layout, &stamp, &row, who)
			oldVoter.Count(oldCursor, layout, &stamp, &row, who)
			voter.NoteStrain(layout, &stamp, &row, who)
			if relaysign.Vanished(layout, &row, nil) {
				voter.NoteVanished(&stamp, who)
			}
			r.noteMarks(voter, who.Slot, layout, relaysign.Second(&stamp), &row, sign)
		}
		r.book.Flush()
		if r.byRelease4 != nil {
			r.byRelease4.Flush()
		} else if grown += r.book.TakeGrown(); grown > mostNotingBytes {
			r.book.DropVotes()
			grown = 0
		}
		return nil
	}
}

// corrections returns one command at least.
func (s *Shard) corrections(r *rereading) ([]command.Recount, error) {
	if r.counted == nil {
		return make([]command.Recount, 1), nil
	}
	reported, byRelease4 := r.book.ReadEveryRelay(r.seconds, r.lane), r.byRelease4.ReadEveryRelay(r.seconds, r.lane)
	commands, size := []command.Recount{{Votes: map[string]relayvote.Tallies{}}}, 0
	for _, relay := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(reported.Relays(), byRelease4.Relays())))) {
		right, earlier := reported.Counted[relay], byRelease4.Counted[relay]
		for _, period := range votes.Periods(slices.Concat(right, earlier)) {
			sealed := votes.Reading{Sealed: r.counted.Sealed}
			if err := s.read(func() error { return s.readVoteBlocks(&sealed, relayvote.Want{Relay: relay, Seconds: period}) }); err != nil {
				return nil, err
			}
			rest := votes.Corrections(reported.Lane, period, right, earlier, append(sealed.Counted, r.counted.Counted[relay]...))
			if len(rest.Counts) == 0 {
				continue
			}
			size += len(relay) + len(rest.Counts)
			if size > recountSeconds {
				commands, size = append(commands, command.Recount{Votes: map[string]relayvote.Tallies{}}), 0
			}
			last := &commands[len(commands)-1]
			last.Votes[relay], last.Unawaited = append(last.Votes[relay], rest), r.pass != votes.CountingVotes
		}
	}
	return commands, nil
}
