package shard

import (
	"errors"
	"sync/atomic"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/upgrade"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
)

// This file is the state machine's part of package upgrade, whose comment has the whole protocol.

// The tail of an earlier release's log is applied once, as its directory is converted. That release has told its clients
// what it saved and where, so the tail must not be refused anything that it took, nor be given other addresses.
// These are the cluster versions from which such decisions changed.
const (
	// conflictsFrom refuses a session id that is given to another stay, and a registration that an erasure has voided.
	conflictsFrom = 2
	// boundsFrom salts a lane's tokens, bounds the reports that wait for a neighbour, and refuses sessions of a time that is not kept.
	boundsFrom = 3
	// unkeptFrom refuses reports of a time that is not kept.
	unkeptFrom = 4
	// reuseFrom refuses the reports of a second stay under the id of a first.
	reuseFrom = 5
	// directoryFrom lifts the limit on a room's sessions, and has the lanes of a room that has many go round the shards.
	directoryFrom = 5
	// gatewayClocksFrom has the allowance run by each gateway's own clock, and a session that owes a report hold every relay.
	gatewayClocksFrom = 5
	// votelessHoldFrom has a session hold its relay's watermark though its reports cast no vote, and silentHoldFrom though it is silent.
	votelessHoldFrom, silentHoldFrom = 3, 4
)

// replaysBefore reports whether the entry that is being applied was written before a cluster version.
func (s *Shard) replaysBefore(version int) bool { return s.counters.Version < version }

// conversion is pending until the shard has applied an entry of today's format. A new shard's first entry ends it too.
type conversion struct {
	pending atomic.Bool
	// origin is the index of the checkpoint that the shard was opened at.
	origin uint64
	// named is another origin that a Convert may name. It is the same, unless all copies of the named one are lost.
	named uint64
}

// Origin makes the shard a multiraft.Provisional.
func (s *Shard) Origin() (index uint64, provisional bool) {
	return s.conversion.origin, s.conversion.pending.Load()
}

// StandInFor is the other part of a multiraft.Provisional.
func (s *Shard) StandInFor(origin uint64) { s.conversion.named = origin }

// openEarlier prepares the state of an earlier release for its tail.
func (s *Shard) openEarlier() {
	if !s.replaysBefore(placement.VersionOfRelease4) {
		return
	}
	s.conversion.origin, s.conversion.named = s.store.Index(), s.store.Index()
	s.conversion.pending.Store(true)
	// Release 1.0.0 stored no settings, so they are worked out from its log time.
	if known := &s.counters.Settings; s.counters.Version == 1 && known.LastRetention == 0 {
		known.LastLateness, known.LastRetention = s.counters.Timekeeper.Allowances()
	}
}

// applyWhileConverting applies an entry of the tail, or the first after it. That is a Convert, or else the first entry
// of a new or restored log, whose copies all begin with the same state.
func (s *Shard) applyWhileConverting(index uint64, entry []byte) ([]byte, error) {
	// A preview of 4.0.0 may have converted or begun the log, and stopped before its first checkpoint.
	if upgrade.OfPreview(entry) && s.replaysBefore(upgrade.PreviewVersion) {
		if err := s.endTail(entry, upgrade.PreviewVersion); err != nil {
			return nil, err
		}
	}
	if upgrade.IsOld(entry) {
		return s.replay(index, entry)
	}
	if err := s.endTail(entry, placement.VersionOfRelease4); err != nil {
		return nil, err
	}
	if isConvert(entry) {
		s.changed.due = true // a copy of another origin waits for this checkpoint
	}
	defer s.conversion.pending.Store(false)
	return s.apply(index, entry)
}

func isConvert(entry []byte) bool {
	return len(entry) >= 2 && command.Kind(entry[1]) == command.KindConvert
}

// endTail is for the first entry that was written at a later cluster version than those before it.
func (s *Shard) endTail(entry []byte, version int) error {
	if isConvert(entry) {
		var c command.Convert
		if cborenc.Unmarshal(entry[2:], &c) != nil {
			return multiraft.ErrOtherOrigin
		}
		if c.Origin != s.conversion.origin && c.Origin != s.conversion.named {
			return multiraft.OtherOriginError{Named: c.Origin}
		}
	}
	if s.replaysBefore(gatewayClocksFrom) {
		if err := s.keepOldWatermarks(); err != nil {
			return err
		}
	}
	s.raiseVersion(version)
	s.publishSettings()
	return nil
}

// keepOldWatermarks follows the tail, in whose outages the earlier release may have moved its horizon further than noteOldTick has.
func (s *Shard) keepOldWatermarks() error {
	k := &s.counters.Timekeeper
	if k.LogTime.Now == 0 {
		return nil
	}
	k.KeepOldHorizon()
	k.LogTime.Now++ // or a lane that changed before the last tick would not look at the horizon until the next
	s.logTime.Store(new(k.LogTime))
	for _, h := range s.touched {
		s.listDebtor(h)
	}
	return s.keepOldRelays()
}

// keepOldRelays follows each tick of the tail. Today a session that owes a report holds every relay, which would leave them behind
// what was served. So they go on as far as the claims allow that the earlier release is sure to have honoured.
func (s *Shard) keepOldRelays() error {
	logTime, held := s.counters.Timekeeper.LogTime, map[string]int64{}
	note := func(debtor watermark.Lane) {
		for c := range debtor.(*lane.Lane).Claims(logTime) {
			ignored := c.Voteless && s.replaysBefore(votelessHoldFrom) || c.Silent && s.replaysBefore(silentHoldFrom)
			if least, found := held[c.Relay]; !ignored && (!found || c.Limit < least) {
				held[c.Relay] = c.Limit
			}
		}
	}
	for _, debtor := range s.votes.Debtors().Lanes {
		if err := s.visitDebtor(debtor.Lane, note); err != nil {
			return err
		}
	}
	s.votes.KeepOldWatermarks(logTime, held)
	return nil
}

// replay returns the result of the last of an entry's commands.
func (s *Shard) replay(index uint64, entry []byte) (result []byte, _ error) {
	commands, err := upgrade.Translate(entry)
	if err != nil {
		// The cluster is converted only if the copies that were there had checkpoints beyond such an entry.
		return nil, errors.Join(err, multiraft.ErrOtherOrigin)
	}
	for _, c := range commands {
		result, err = s.apply(index, c)
		if err != nil {
			return nil, err
		}
	}
	if command.Kind(entry[1]) == command.KindTick && s.replaysBefore(gatewayClocksFrom) {
		return result, s.keepOldRelays()
	}
	return result, nil
}

// noteOldTick lets a tick of the tail close what it closed then. It also remembers the allowances that those of
// release 1.0.0 gave, as its cluster takes its first settings from them.
func (s *Shard) noteOldTick(t watermark.Tick) {
	if !s.replaysBefore(gatewayClocksFrom) {
		return
	}
	s.counters.Timekeeper.LagAsBefore(t)
	for _, h := range s.touched {
		s.lockInApply(h)
		h.lane.ForgiveDoubtfulDebts()
		h.mu.Unlock()
	}
	if known := &s.counters.Settings; s.counters.Version == 1 && t.Retention != watermark.KeepAll {
		known.LastLateness, known.LastRetention = t.Lateness, t.Retention
	}
}
