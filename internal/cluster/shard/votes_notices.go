package shard

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/notice"
)

// This file is the state machine's part of package notice, whose comment has the protocol.

// awaitNotice must follow the saving of each part. It makes the outcome name the owners that must be told before it is passed on.
func (s *Shard) awaitNotice(at command.Address, outcome *command.Outcome) {
	seat, notices := notice.Seat{Lane: at.Lane, Slot: at.Slot}, s.votes.Notices()
	for _, changed := range s.votes.TakeUnsettled() {
		owner := s.ownerOfRelay(changed.Relay)
		s.owe(owner, changed.Stripes)
		if owner != s.id {
			notices.Hold(seat, owner)
		}
	}
	awaited := notices.Awaited(seat)
	switch {
	case awaited == 0:
	case awaited&notices.GivenUp(s.counters.Timekeeper.LogTime.Now) != 0:
		outcome.Status = command.Unannounced // so that the entry's other parts do not wait in vain
		s.excuse(at)
	default:
		outcome.Awaits = awaited
	}
}

// excuse is for a session that is refused because an owner is down. Its client sends no more than a window of reports
// beyond its last ack, so the later ones would otherwise become late in their turn. Its lane has just been changed.
func (s *Shard) excuse(at command.Address) {
	if s.replaysBefore(firmClocksFrom) {
		return
	}
	s.mu.Lock()
	h := s.lanes[at.Lane]
	s.mu.Unlock()
	s.change(h)
	defer h.mu.Unlock()
	h.lane.Excuse(at.Slot)
}

func (s *Shard) ownerOfRelay(relay string) uint32 {
	return notice.OwnerOf(relay, s.Settings().FoundingShards)
}

// owe notes that the entry which is being applied has changed an owner's settled votes.
func (s *Shard) owe(owner uint32, changed notice.Stripes) {
	if owner == s.id {
		s.votes.Notices().Post(notice.Notice{From: s.id, Index: s.Begun(), Stripes: changed, Era: s.Era().Latest}, s.Begun())
	} else {
		s.votes.Notices().Owe(owner, changed, s.Begun(), s.counters.Timekeeper.LogTime.Now)
	}
}

// oweEveryOwner is for an erased lane. Only history knows where and when it voted.
func (s *Shard) oweEveryOwner() {
	for owner := range uint32(max(1, s.Settings().FoundingShards)) {
		s.owe(owner, notice.AllStripes)
	}
}

func (s *Shard) postNotice(n *notice.Notice) (command.Result, error) {
	s.votes.Notices().Post(*n, s.Begun())
	return command.Result{}, nil
}

func (s *Shard) announced(c *command.Announced) (command.Result, error) {
	s.votes.Notices().Told(c.Serials, s.counters.Timekeeper.LogTime.Now)
	return command.Result{}, nil
}

// Board returns what the shard has been told as an owner.
func (s *Shard) Board() *notice.Board { return s.votes.Notices().Board() }

// messenger is what a copy remembers of telling one owner, so that all who wait at one time share one notice.
type messenger struct {
	turn *semaphore.Weighted
	// told is the serial of the latest change that the owner's log is known to have a notice of.
	told atomic.Uint64
}

func (s *Shard) messengerTo(owner uint32) *messenger {
	m, _ := s.votes.messengers.LoadOrStore(owner, &messenger{turn: semaphore.NewWeighted(1)})
	return m.(*messenger)
}

// Tell puts a notice in an owner's log.
type Tell func(ctx context.Context, owner uint32, n *notice.Notice) error

// OwesNotices reports whether the log still shows a debt to some owner.
func (s *Shard) OwesNotices() bool { return len(s.votes.Notices().Creditors()) > 0 }

// Announce tells some owners of every change that this copy has applied, and returns those that it could not tell. Any copy may do so.
func (s *Shard) Announce(ctx context.Context, owners notice.Owners, tell Tell) notice.Owners {
	var untold atomic.Uint64
	var telling sync.WaitGroup
	for _, owner := range s.votes.Notices().Creditors() {
		if owners&notice.Only(owner) == 0 {
			continue
		}
		telling.Go(func() {
			if err := s.announceTo(ctx, owner, tell); err != nil {
				untold.Or(uint64(notice.Only(owner)))
			}
		})
	}
	telling.Wait()
	return notice.Owners(untold.Load())
}

func (s *Shard) announceTo(ctx context.Context, owner uint32, tell Tell) error {
	m, needed := s.messengerTo(owner), s.votes.Notices().Due(s.id, owner).Serial
	if m.told.Load() >= needed {
		return nil
	}
	if err := m.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.turn.Release(1)
	due := s.votes.Notices().Due(s.id, owner)
	if m.told.Load() >= needed || due.Serial == 0 {
		return nil
	}
	due.Era = s.Era().Latest
	if err := tell(ctx, owner, &due.Notice); err != nil {
		return err
	}
	m.told.Store(due.Serial)
	return nil
}

// Announced returns the command that says what this copy has told the owners, or nil if the log has all of that.
func (s *Shard) Announced() *command.Announced {
	serials := map[uint32]uint64{}
	for _, owner := range s.votes.Notices().Creditors() {
		if told := s.messengerTo(owner).told.Load(); told > s.votes.Notices().Due(s.id, owner).Told {
			serials[owner] = told
		}
	}
	if len(serials) == 0 {
		return nil
	}
	return &command.Announced{Serials: serials}
}
