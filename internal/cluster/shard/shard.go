// Package shard is the state machine of one replica: the lanes that hash to it, and their history.
//
// Invariants:
//   - What a reader can see is a function of the log alone. When a replica seals,
//     and which lanes it holds in memory, are its own affair and change no answer.
//   - Only the goroutine that applies the log changes a lane, under the lane's lock.
//   - No command stops a replica. One that makes no sense is refused, on every replica alike.
//
// A report's way is in four files. Apply, in shard.go, takes an entry of the log. reports.go saves its reports in their lanes,
// in memory. checkpoint.go cuts what has changed, at a tick, and seal.go writes that to history while Apply goes on.
// Until then the log is the only copy on disk, and a restart applies it again. A registration starts in rooms.go,
// and a question in select.go and view_ask.go.
//
// All else that a shard keeps is in package table, as keys. Incidents, the index of people, notes and erasures each have a
// package of their own over that table, which knows nothing of Shard. The files incidents.go, people.go, notes.go
// and erasure.go join them to it.
package shard

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/cluster/shard/people"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/history"
)

// stateVersion is the latest version of everything that a shard keeps under keys. A shard's is the cluster version in its log.
const stateVersion = placement.LatestClusterVersion

// Options are what the replicas of one node share.
type Options struct {
	History history.Options
	// SealEvery is how often a replica moves its reports from memory to history.
	SealEvery time.Duration
	// Shipper is nil if each replica codes its own blocks.
	Shipper Shipper
	Windows *WindowCache
	// Sealing, if set, keeps seals from taking the cores from tickets.
	Sealing *background.Turns
	// TicketsAreBehind, if set, is asked when a period ends. Its seal may then wait for the next.
	TicketsAreBehind func() bool
	// Budget is nil if memory is no limit.
	Budget *Budget
	// Now is the wall clock. It serves only the estimate of what is owed.
	Now func() time.Time
	// Asked, if set, is told of each ticket on the last few seconds of a lane, with the number of its sessions and the slot of the ticket's person.
	Asked func(shard uint32, lane uint64, present int, slot uint32)
	// Awaited, if set, is told of each session whose gathered reports a ticket waits for.
	Awaited func(shard uint32, lane uint64, slot uint32)
	// Damaged is told when bytes on disk fail their checksum outside Apply.
	Damaged func(shard uint32, err error)
}

// counters is the shard's own state.
type counters struct {
	Version    int
	Settings   settings
	Timekeeper watermark.Timekeeper `cbor:"Gauge"`
	LastLane   uint64
	LostIDs    lostIDs          `cbor:",omitzero"`
	Freezes    []command.Freeze // replaced and never changed, as a checkpoint may share it
	SealAt     int64            // the log time at which the next checkpoint is due
	// Purge says that this checkpoint erased something, so that a crash cannot leave the bytes on disk.
	Purge bool
	// PurgeAt is the log time at which what has been expired must leave the disk, or 0.
	PurgeAt int64
	// Erased is the log index of the last erasure.
	Erased uint64
	// Swept is that of the last erasure on any shard.
	Swept  uint64       `cbor:",omitempty"`
	People people.State `cbor:",omitzero"`
	LogAge logAge       `cbor:",omitzero"`
	// Stirring is a queue of the further lanes that are not at rest. No entry is overwritten, as a checkpoint may share it.
	Stirring []uint64 `cbor:",omitempty"`
}

// Shard is one replica.
type Shard struct {
	id      uint32
	opt     Options
	log     *slog.Logger
	store   *history.Store
	logTime atomic.Pointer[watermark.LogTime]
	begun   atomic.Uint64
	// halted says that Apply has panicked, and may have left a lane half changed.
	halted atomic.Bool

	conversion conversion

	settings atomic.Pointer[settings]
	series   *seriesCache

	mu    sync.Mutex // guards lanes, ids and table; never taken under a lane's lock
	lanes map[uint64]*held
	ids   map[command.LaneName]uint64 // of lanes in memory, to spare the table
	table *table.Table
	// loadedResting is a queue of the resting lanes that were loaded. Shard.mu guards it too.
	loadedResting []uint64
	rooms         roomIndex

	// Only Apply uses these.
	counters   counters
	logEra     uint64  // that of the entry that is being applied
	touched    []*held // changed since the last tick
	changed    changes // since the last checkpoint
	saver      saver
	precedence precedence

	votes     relayVotes
	incidents *incidentstore.Store
	people    *people.Index
	sealer    sealer
	purger    purger
	archiving archiving
	// open counts readers, so that Close does not pull the store from under one.
	open    sync.RWMutex
	closing context.Context
	close   context.CancelFunc
}

// Open opens the replica whose sealed state is in dir.
func Open(id uint32, dir string, opt Options) (*Shard, error) {
	opt.History.Shard, opt.Budget = id, cmp.Or(opt.Budget, NewBudget(math.MaxInt64))
	store, err := history.Open(dir, opt.History)
	if err != nil {
		return nil, err
	}
	s := &Shard{
		id: id, opt: opt, log: slog.With("shard", id), store: store, series: newSeriesCache(),
		lanes: map[uint64]*held{}, ids: map[command.LaneName]uint64{}, counters: counters{Version: 1},
	}
	// Each registration reads that key. A checkpoint removes it only once it has expired, and then it counts as absent anyway.
	s.table = table.New(store, &s.mu, tombstone.LatestPersonKey)
	s.table.SeldomHas(tombstone.ScreenedKinds)
	_, err = s.table.Get(countersKey, &s.counters)
	if err == nil && s.counters.Version > stateVersion {
		err = fmt.Errorf("shard state has version %d; this release reads version %d", s.counters.Version, stateVersion)
	}
	if err == nil {
		err = s.openVotes()
	}
	if err != nil {
		_ = store.Close()
		return nil, err
	}
	s.people = people.New(s.table, store)
	s.incidents = incidentstore.New(id, incidentsShard{s}, s.table, s.votes.Book)
	s.changed.purge = s.counters.Purge
	s.openSettings()
	s.counters.Timekeeper.Restored()
	logTime := s.counters.Timekeeper.LogTime
	s.logTime.Store(&logTime)
	s.begun.Store(store.Index())
	s.closing, s.close = context.WithCancel(context.Background())
	s.sealer.lastCut, s.sealer.cutAt = time.Now(), store.Index()
	s.sealer.durable.Store(store.Index())
	context.AfterFunc(s.closing, store.StopWaiting)
	opt.Budget.copies.Add(1)
	context.AfterFunc(s.closing, func() { opt.Budget.copies.Add(-1) })
	go s.verifyDaily()
	return s, nil
}

// Close waits for readers and for a seal that is under way. What is not sealed is in the log.
func (s *Shard) Close() error {
	s.close()
	s.sealer.running.Wait()
	s.purger.done.Wait()
	s.forgetMetrics()
	s.open.Lock()
	defer s.open.Unlock()
	return s.store.Close()
}

// LogTime returns the times that the shard's ticks have reached.
func (s *Shard) LogTime() watermark.LogTime { return *s.logTime.Load() }

// Begun is the highest log index of which a reader can have seen anything.
func (s *Shard) Begun() uint64 { return s.begun.Load() }

// Apply applies the log's next command. An error means that this replica's disk has failed it.
func (s *Shard) Apply(index uint64, entry []byte) ([]byte, error) {
	s.begun.Store(index)
	defer s.precedence.afterEntry()
	if s.conversion.pending.Load() {
		return s.applyWhileConverting(index, entry)
	}
	return s.apply(index, entry)
}

func (s *Shard) apply(index uint64, entry []byte) ([]byte, error) {
	if len(entry) < 2 || entry[0] != command.Version {
		return refuse(apierr.New(apierr.Internal, "the command has an unknown version"))
	}
	body := entry[2:]
	defer s.unlockAfterPanic()
	defer s.people.Save()
	switch command.Kind(entry[1]) {
	case command.KindReports:
		return s.saveReports(0, body)
	case command.KindCompressedReports:
		return s.saveCompressed(0, body)
	case command.KindDelivery:
		return s.saveDelivery(body)
	case command.KindHeartbeat:
		return control(body, s.heartbeat)
	case command.KindBundle:
		return s.applyBundle(index, body)
	case command.KindTick:
		return control(body, func(t *watermark.Tick) (command.Result, error) { return command.Result{}, s.tick(index, t) })
	case command.KindDoubts:
		return control(body, s.doubt)
	case command.KindAwait:
		return control(body, s.await)
	case command.KindSettings:
		return control(body, s.applySettings)
	case command.KindConvert: // which has done its work, or repeats one that has
		return nil, nil
	case command.KindStartRelays:
		return control(body, s.startRelays)
	case command.KindReview:
		return control(body, s.review)
	case command.KindNotice:
		return control(body, s.postNotice)
	case command.KindAnnounced:
		return control(body, s.announced)
	case command.KindRecount:
		return control(body, s.recount)
	case command.KindCut:
		return control(body, s.orderCut)
	case command.KindAssign:
		return control(body, s.assign)
	case command.KindAssigns:
		return control(body, s.assignEach)
	case command.KindRegister:
		return control(body, s.register)
	case command.KindNote:
		return control(body, s.addNote)
	case command.KindNotes:
		return control(body, s.addNotes)
	case command.KindSignOut:
		return control(body, s.signOut)
	case command.KindExpire:
		return control(body, s.expire)
	case command.KindErase:
		return control(body, s.erase)
	case command.KindErasePerson:
		return control(body, s.erasePerson)
	case command.KindSweep:
		return control(body, s.sweepAfterErasure)
	case command.KindListErasures:
		return control(body, s.listErasures)
	case command.KindNarrow:
		return control(body, s.narrow)
	case command.KindKeepHome:
		return control(body, s.keepHome)
	case command.KindFreeze:
		return control(body, s.freeze)
	case command.KindReclaim:
		return control(body, s.reclaim)
	case command.KindDisown:
		return control(body, s.disown)
	case command.KindMended:
		return control(body, s.mended)
	}
	return refuse(apierr.New(apierr.Internal, "the command has an unknown kind"))
}

func control[C any](body []byte, apply func(*C) (command.Result, error)) ([]byte, error) {
	var c C
	if err := cborenc.Unmarshal(body, &c); err != nil {
		return refuse(apierr.New(apierr.Internal, "the command is malformed: %v", err))
	}
	result, err := apply(&c)
	return cborenc.Marshal(&result), err
}

func refuse(why *apierr.Error) ([]byte, error) {
	return cborenc.Marshal(&command.Result{Refusal: why}), nil
}

func (s *Shard) tick(index uint64, t *watermark.Tick) error {
	t.OwnerDown = s.votes.Notices().GivenUp(t.Now) != 0
	t.Release5 = !s.replaysBefore(boundedDoubtsFrom)
	s.counters.Timekeeper.Apply(s.underSettings(*t))
	logTime := s.counters.Timekeeper.LogTime
	s.ageLog(index)
	s.advance(logTime)
	if err := s.advanceRelays(logTime, false); err != nil {
		return err
	}
	s.opt.Windows.age(logTime.Now)
	s.series.Age(logTime.Now, unusedLife)
	s.opt.History.Archive.Age(logTime.Now)
	s.logTime.Store(&logTime)
	if due := s.counters.PurgeAt; due != 0 && logTime.Now >= due {
		s.changed.purge, s.counters.PurgeAt = true, 0
	}
	if err := s.buildPeopleIndex(); err != nil {
		return err
	}
	if err := s.restQuietLanes(index); err != nil {
		return err
	}
	s.evictResting()
	// Checkpoints are cut only here, where no lane is waiting for its tick.
	return s.checkpointIfDue(index)
}

// change locks a lane for a command that changes it. The caller unlocks it.
func (s *Shard) change(h *held) {
	logTime := s.counters.Timekeeper.LogTime
	if h.head.Name.Number > 0 && !h.touched {
		s.stir(h)
	}
	s.lockInApply(h)
	if h.touched {
		return
	}
	h.touched, s.touched = true, append(s.touched, h)
	s.markDirty(h)
	h.lane.Advance(h.timeAt(logTime))
	h.lane.VoteAs(s.voterOf(h))
	h.head.Active = max(h.head.Active, logTime.Now)
}

// markDirty has the next checkpoint store a lane.
func (s *Shard) markDirty(h *held) {
	if !h.dirty {
		h.dirty, s.changed.lanes = true, append(s.changed.lanes, h)
	}
}
