package shard

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/apierr"
)

// Release 1.0.0 counted no votes. So a shard's leader reads each lane that was made before they were, and puts in the log what
// its reports show beyond what has been counted. That needs no record of which reports were, and any leader can go on with it.
// Each release with other rules may find other incidents. So a second pass, over every lane from before the cluster version
// that brought those rules, has them judged again. It starts afresh whenever they change.
//
// In a lane from before release 5.0.0, that pass also corrects the votes, which now count sessions and not reports. Those are late votes, so a verdict that they
// change is revised. Only the verdicts on people who never reached their relay wait for them: see recount_wanted.go.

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
	state := s.votes.Recount()
	if s.counters.Version >= sessionsVoteFrom && state.Pass == votes.Recounted && len(s.votes.Deferred()) == 0 {
		s.counters.Settings.OldVotesCorrected = true
	}
	if state.Pass != votes.CountingVotes {
		s.advanceRecount(&command.Recount{Next: votes.Recount{Step: state.Step + 1, Pass: votes.NotingTroubles}})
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

// earlierLane is one that a pass must read.
type earlierLane struct {
	id       uint64
	name     command.LaneName
	history  historyIDs
	inMemory bool
}

// nextEarlierLane returns the first lane after an id that a pass must read, or 0.
func (s *Shard) nextEarlierLane(after uint64, pass votes.Pass) (id uint64, name command.LaneName, err error) {
	lanes, err := s.earlierLanes(after, pass, 1)
	if len(lanes) == 0 {
		return 0, name, err
	}
	return lanes[0].id, lanes[0].name, err
}

// earlierLanes returns, in order, the lanes after an id that a pass must read. It stops at so many of those that have been stored.
func (s *Shard) earlierLanes(after uint64, pass votes.Pass, most int) (lanes []earlierLane, _ error) {
	through := s.settings.Load().OldRulesThrough
	earlier := func(id uint64, h *head) bool { return !h.Salted || id <= through }
	if began := s.votes.Began(); pass == votes.CountingVotes {
		earlier = func(_ uint64, h *head) bool { return s.ranUncounted() && h.Created < began }
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last := uint64(math.MaxUint64)
	err := table.EachFrom(s.table, headPrefix, laneKey(headPrefix, after+1), func(key string, h *head) bool {
		id := laneOfKey([]byte(key))
		if !earlier(id, h) {
			return false // lanes are numbered as they are made
		}
		lanes = append(lanes, earlierLane{id: id, name: h.Name, history: h.readUnder(id), inMemory: s.lanes[id] != nil})
		if len(lanes) == most {
			last = id
		}
		return len(lanes) < most
	})
	for _, h := range s.lanes {
		if after < h.id && h.id <= last && earlier(h.id, &h.head) {
			lanes = append(lanes, earlierLane{id: h.id, name: h.head.Name, inMemory: true})
		}
	}
	slices.SortFunc(lanes, func(a, b earlierLane) int { return cmp.Compare(a.id, b.id) })
	return slices.CompactFunc(lanes, func(a, b earlierLane) bool { return a.id == b.id }), err
}

// NextRecounts returns the commands that take the recount past one more lane, or none if there is nothing to do now.
// They must be applied in order, and none after one that has failed.
func (s *Shard) NextRecounts(ctx context.Context) (commands []command.Recount, err error) {
	version, began, state := int64(s.ClusterVersion()), s.votes.Began(), s.votes.Recount()
	commands = s.resumeDeferred(ctx, state)
	if len(commands) > 0 {
		return commands, nil
	}
	if wanted, found := s.votes.NextWanted(); found {
		return s.searchOn(ctx, wanted, state)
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
	if c.Searched != nil {
		s.votes.Searched(*c.Searched)
	}
	return command.Result{}, nil
}

func (s *Shard) advanceRecount(c *command.Recount) {
	if c.Next.Pass == votes.NotingTroubles && c.Lane == 0 && c.Searched == nil {
		s.votes.Erased() // which has every relay's incidents judged again
	}
	awaited := awaitedSeconds(s.votes.Began())
	if c.Unawaited {
		awaited = 0
	}
	s.votes.AddEarlierMarks(c.Lane, c.Marks)
	s.votes.AddEarlier(c.Lane, c.Votes, awaited, c.Next)
	for _, changed := range s.votes.TakeUnsettled() {
		s.owe(s.ownerOfRelay(changed.Relay), changed.Stripes)
	}
	for _, key := range c.Troubles {
		s.votes.Reopen(key)
	}
}
