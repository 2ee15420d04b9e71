package shard

import (
	"context"
	"errors"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/report"
)

// Release 1.0.0 counted no votes. So a shard's leader reads each lane that was made before they were, and puts in the log what
// its reports show beyond what has been counted. That needs no record of which reports were, and any leader can go on with it.
// Each release with other rules may find other incidents. So a second pass, over every lane from before the cluster version
// that brought those rules, has them judged again. It starts afresh whenever they change.
//
// That pass also adds the votes which only the new rules give, such as those of people who never reached their relay. It can take days,
// so only those people's own verdicts wait for it. To all others these are late votes, and a verdict that they change is revised.

const (
	// Verdicts wait for the recount if they read a time up to recountAheadMs after counting began.
	recountAheadMs = 60_000
	// recountSeconds of tallies, some 100 KiB, go in one command.
	recountSeconds = 64 << 10
	// While recountTroubles wait to be judged, no more are noted.
	recountTroubles = 4 * incidentstore.MostOverdue
)

// noteNewRules is for the entry that gives the shard a cluster version, before it takes effect.
func (s *Shard) noteNewRules(version int) {
	if placement.RulesAt[version] <= placement.RulesAt[s.counters.Version] || s.counters.LastLane == 0 {
		return
	}
	s.counters.Settings.OldRulesThrough = s.counters.LastLane
	if s.counters.Version < sessionsVoteFrom && version >= sessionsVoteFrom {
		s.counters.Settings.OldVotesUntil = s.counters.Timekeeper.LogTime.Now
	}
	if state := s.votes.Recount(); state.Pass != votes.CountingVotes {
		s.advanceRecount(&command.Recount{Next: votes.Recount{Step: state.Step + 1, Pass: votes.NotingTroubles}})
	}
}

// LacksVotesUntil returns the time before which the second pass may have votes yet to add, or 0.
func (s *Shard) LacksVotesUntil() int64 {
	switch known := s.settings.Load(); {
	case known.Cluster.ClusterVersion < sessionsVoteFrom:
		return clock.Always.To
	case known.OldVotesUntil == 0, s.votes.Recount().Pass == votes.Recounted && len(s.votes.Deferred()) == 0:
		return 0
	default:
		return known.OldVotesUntil + recountAheadMs
	}
}

// ranUncounted reports whether the shard has ever had a tick at cluster version 1.
func (s *Shard) ranUncounted() bool { return s.settings.Load().LastRetention != 0 }

// uncountedUntil returns the second before which votes may be missing, or 0.
func (s *Shard) uncountedUntil() (second int64, err error) {
	began, state := s.votes.Began(), s.votes.Recount()
	switch {
	case !s.ranUncounted() || state.Pass > votes.CountingVotes || s.votes.allCounted.Load():
		return 0, nil
	case began == 0:
		return clock.Always.To / 1000, nil
	}
	id, _, err := s.nextEarlierLane(state.After, votes.CountingVotes)
	if id == 0 {
		s.votes.allCounted.Store(err == nil)
		return 0, err
	}
	return awaitedSeconds(began), err
}

func awaitedSeconds(began int64) int64 { return (began + recountAheadMs) / 1000 }

// nextEarlierLane returns the first lane after an id that a pass must read, or 0.
func (s *Shard) nextEarlierLane(after uint64, pass votes.Pass) (id uint64, name command.LaneName, err error) {
	through := s.settings.Load().OldRulesThrough
	earlier := func(id uint64, h *head) bool { return !h.Salted || id <= through }
	if began := s.votes.Began(); pass == votes.CountingVotes {
		earlier = func(_ uint64, h *head) bool { return s.ranUncounted() && h.Created < began }
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err = table.EachFrom(s.table, headPrefix, laneKey(headPrefix, after+1), func(key string, h *head) bool {
		if lane := laneOfKey([]byte(key)); earlier(lane, h) {
			id, name = lane, h.Name
		}
		return false // lanes are numbered as they are made
	})
	for _, h := range s.lanes {
		if h.id > after && (id == 0 || h.id < id) && earlier(h.id, &h.head) {
			id, name = h.id, h.head.Name
		}
	}
	return id, name, err
}

// NextRecounts returns the commands that take the recount past one more lane, or none if there is nothing to do now.
// They must be applied in order, and none after one that has failed.
func (s *Shard) NextRecounts(ctx context.Context) (commands []command.Recount, err error) {
	version, began, state := int64(s.ClusterVersion()), s.votes.Began(), s.votes.Recount()
	commands = s.resumeDeferred(ctx, state)
	if len(commands) > 0 {
		return commands, nil
	}
	switch {
	case began == 0, state.Pass == votes.Recounted:
		return nil, nil
	case s.votes.noneEarlierAt.Load() == version, state.Pass == votes.NotingTroubles && len(s.votes.Troubles()) >= recountTroubles:
		return nil, nil
	}
	var id, toJudge uint64
	var name command.LaneName
	err = s.read(func() (err error) {
		id, name, err = s.nextEarlierLane(state.After, state.Pass)
		if id == 0 && state.Step == 0 && err == nil {
			toJudge, _, err = s.nextEarlierLane(0, votes.NotingTroubles)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case id == 0 && state.Step == 0 && toJudge == 0:
		s.votes.noneEarlierAt.Store(version)
		return nil, nil
	case id == 0:
		return []command.Recount{{Next: votes.Recount{Step: state.Step + 1, Pass: state.Pass + 1}}}, nil
	}
	commands, err = s.recountLane(ctx, id, name, state.Pass)
	if errors.Is(err, errArchive) && s.mayDefer() {
		commands, err = s.deferLane(id, name, state.Pass)
	}
	if err != nil {
		return nil, err
	}
	number(commands, id, state)
	commands[len(commands)-1].Next.After = id
	return commands, nil
}

// number makes a lane's commands the next steps.
func number(commands []command.Recount, lane uint64, state votes.Recount) {
	for i := range commands {
		state.Step++
		commands[i].Lane, commands[i].Next = lane, state
	}
}

// recountLane returns one command at least, also for a lane that is gone.
func (s *Shard) recountLane(ctx context.Context, id uint64, name command.LaneName, pass votes.Pass) ([]command.Recount, error) {
	commands, err := s.readForRecount(ctx, id, name, pass)
	if errors.Is(err, ErrNoLane) {
		return make([]command.Recount, 1), nil
	}
	return commands, err
}

func (s *Shard) readForRecount(ctx context.Context, id uint64, name command.LaneName, pass votes.Pass) ([]command.Recount, error) {
	seconds := relayvote.Seconds{Next: clock.Always.To / 1000}
	var counted *votes.EveryRelay
	var partOfRoom bool
	var c contents
	for counted == nil {
		var err error
		// Under the lane's lock, and with nothing waiting for a flush, the book has counted exactly what it has of these reports.
		c, err = s.contents(name, clock.Always, func(h *held) {
			partOfRoom = h.head.partOfRoom()
			if s.votes.Flushed() {
				counted = s.votes.ReadEveryRelay(seconds, id)
			}
		})
		switch {
		case err != nil:
			return nil, err
		case c.lane != id:
			return nil, ErrNoLane
		case counted == nil && !sleep.For(ctx, time.Millisecond):
			return nil, ctx.Err()
		}
	}
	book, err := s.countAfresh(ctx, &c, partOfRoom)
	if err != nil {
		return nil, err
	}
	commands := make([]command.Recount, 1)
	if pass == votes.CountingVotes || book.CountsSessions() {
		commands, err = s.uncountedVotes(book.ReadEveryRelay(seconds, id), counted)
	}
	if pass == votes.CountingVotes || err != nil {
		return commands, err
	}
	for i := range commands {
		commands[i].Unawaited = len(commands[i].Votes) > 0
	}
	found := &commands[len(commands)-1]
	kept := clock.Span{From: s.LogTime().Expired, To: s.LogTime().Now + recountAheadMs}
	for _, t := range book.Troubles() {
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

// countAfresh returns a book of a lane's reports alone.
func (s *Shard) countAfresh(ctx context.Context, c *contents, partOfRoom bool) (*votes.Book, error) {
	book := votes.NewBook()
	if s.ClusterVersion() >= sessionsVoteFrom {
		book.CountSessions()
	}
	voter := book.Voter(c.lane, partOfRoom)
	var layout *report.Layout
	var cursor *votes.Cursor
	var row report.Row
	return book, s.eachBatch(ctx, c, func(reports []exported) error {
		for i := range reports {
			saved := &reports[i].saved
			if saved.Layout != layout {
				layout, cursor = saved.Layout, new(votes.CursorOf(saved.Layout))
			}
			stamp := clock.StampOf(&saved.Decode(&row).Head)
			who := votes.Reporter{Slot: reports[i].slot, Seated: len(c.sessions)}
			voter.Count(cursor, layout, &stamp, &row, who)
			voter.NoteStrain(layout, &stamp, &row, who)
			if relaysign.Vanished(layout, &row, nil) {
				voter.NoteVanished(&stamp, who)
			}
		}
		book.Flush()
		return nil
	})
}

// uncountedVotes returns one command at least.
func (s *Shard) uncountedVotes(reported, counted *votes.EveryRelay) ([]command.Recount, error) {
	commands, size := []command.Recount{{Votes: map[string]relayvote.Tallies{}}}, 0
	for _, relay := range reported.Relays() {
		for _, period := range votes.Periods(reported.Counted[relay]) {
			sealed := votes.Reading{Sealed: counted.Sealed}
			if err := s.read(func() error { return s.readVoteBlocks(&sealed, relayvote.Want{Relay: relay, Seconds: period}) }); err != nil {
				return nil, err
			}
			rest := votes.Uncounted(reported.Lane, period, reported.Counted[relay], append(sealed.Counted, counted.Counted[relay]...))
			if len(rest.Counts) == 0 {
				continue
			}
			size += len(relay) + len(rest.Counts)
			if size > recountSeconds {
				commands, size = append(commands, command.Recount{Votes: map[string]relayvote.Tallies{}}), 0
			}
			last := commands[len(commands)-1].Votes
			last[relay] = append(last[relay], rest)
		}
	}
	return commands, nil
}

func (s *Shard) recount(c *command.Recount) (command.Result, error) {
	if c.Next.Step != s.votes.Recount().Step+1 {
		return refused(apierr.Conflict, "the count of earlier votes has moved on")
	}
	if c.Deferred != nil {
		s.votes.Defer(*c.Deferred, true)
	}
	s.advanceRecount(c)
	if c.Resumed != nil {
		s.votes.Defer(*c.Resumed, false)
	}
	return command.Result{}, nil
}

func (s *Shard) advanceRecount(c *command.Recount) {
	if c.Next.Pass == votes.NotingTroubles && c.Lane == 0 {
		s.votes.Erased() // which has every relay's incidents judged again
	}
	awaited := awaitedSeconds(s.votes.Began())
	if c.Unawaited {
		awaited = 0
	}
	s.votes.AddEarlier(c.Lane, c.Votes, awaited, c.Next)
	for _, changed := range s.votes.TakeUnsettled() {
		s.owe(s.ownerOfRelay(changed.Relay), changed.Stripes)
	}
	for _, key := range c.Troubles {
		s.votes.Reopen(key)
	}
}
