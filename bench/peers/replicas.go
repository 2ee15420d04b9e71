package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query"
)

const (
	sealSeconds = 30
	// The last seal is half a period before the feed ends, as a live ticket finds it on average.
	sealPhase  = sealSeconds / 2
	entryBytes = 64 << 10
	// Each node has the memory of the machines in the sizing table.
	nodeBytes = 32 << 30
	// The lateness is the default, and nothing expires during a run.
	latenessMs, retentionMs = 120_000, 1 << 32
)

// replicas is one copy of every shard, on disk, with no Raft: the feed is their log, and its time is their clock.
type replicas struct {
	dir             string
	nodes, laneSize int
	shards          []*replica
	rooms           map[string]command.Room
	now             int64
	// pace is how many healthy reports a viewer sends together.
	pace     int
	queries  *query.Service
	answered []answered
}

type replica struct {
	*shard.Shard
	index   uint64
	clients []*client
	// tail is the log since the last seal, which a restart replays.
	tail    [][]byte
	reports int
	// arrived has the entries that are yet to be applied.
	arrived [][]byte
}

// tap sees each report once, on the goroutine of its shard.
type tap func(shard int, c *client, a *arrival)

// fill returns replicas that have taken the feed's first seconds, and take no more.
func fill(dir string, f *feed, seconds, nodes, shards, laneSize int, see tap) (*replicas, error) {
	r, err := fillLive(dir, f, seconds, nodes, shards, laneSize, see)
	for _, s := range r.shards {
		s.clients = nil // or the collector would charge the generator's memory to our side
	}
	return r, err
}

// fillLive is fill for replicas that go on with the feed.
func fillLive(dir string, f *feed, seconds, nodes, shards, laneSize int, see tap) (*replicas, error) {
	r := &replicas{dir: dir, nodes: nodes, laneSize: laneSize, rooms: map[string]command.Room{}, now: opening}
	for range shards {
		r.shards = append(r.shards, &replica{})
	}
	err := r.restart()
	if err == nil {
		err = r.configure()
	}
	for second := 0; second < seconds && err == nil; second++ {
		err = r.advance(f, see)
	}
	if err != nil {
		r.close()
	}
	return r, err
}

// configure gives the shards a new cluster's settings, without which their relays' watermarks never begin.
func (r *replicas) configure() error {
	shards := len(r.shards)
	return r.each(func(_ int, s *replica) error {
		_, err := s.control(command.KindSettings, &command.Settings{
			ClusterVersion: placement.LatestClusterVersion, MapVersion: 1, Lateness: latenessMs, Retention: retentionMs,
			LaneSize: r.laneSize, FoundingShards: shards, Shards: shards, RoomShards: shards,
		})
		return err
	})
}

// advance takes the feed's next second.
func (r *replicas) advance(f *feed, see tap) error {
	if err := r.collect(f, 1000, see); err != nil {
		return err
	}
	return r.saveArrived()
}

// collect moves the clock on by a part of a second, registers who joins meanwhile, and makes entries of the reports that arrive.
func (r *replicas) collect(f *feed, stepMs int64, see tap) error {
	if err := r.register(f.joining(r.now + stepMs)); err != nil {
		return err
	}
	r.now += stepMs
	return r.each(func(id int, s *replica) error {
		s.collect(id, r.now, r.pace, see)
		return nil
	})
}

// saveArrived applies the collected entries and a tick, and seals if that is due.
func (r *replicas) saveArrived() error {
	return r.each(func(_ int, s *replica) (err error) {
		for _, entry := range s.arrived {
			err = errors.Join(err, s.save(entry))
		}
		s.arrived = nil
		err = errors.Join(err, s.tick(r.now))
		if err != nil || (r.now-opening)%(sealSeconds*1000) != sealPhase*1000 {
			return err
		}
		return s.seal(r.now)
	})
}

func (r *replicas) each(do func(id int, s *replica) error) error {
	var group errgroup.Group
	for id, s := range r.shards {
		group.Go(func() error { return do(id, s) })
	}
	return group.Wait()
}

// restart opens every replica afresh, with empty caches, and replays its log.
// That brings back to memory the lanes that were live, and no others.
func (r *replicas) restart() error {
	r.close()
	r.queries = nil
	caches := make([]*shard.WindowCache, r.nodes)
	for node := range caches {
		caches[node] = shard.NewWindowCache(shard.WindowCacheBytes(nodeBytes))
	}
	return r.each(func(id int, s *replica) (err error) {
		s.Shard, err = shard.Open(uint32(id), filepath.Join(r.dir, strconv.Itoa(id)), shard.Options{
			SealEvery: 24 * time.Hour, Windows: caches[id%r.nodes],
			Now: func() time.Time { return time.UnixMilli(r.now) }, Damaged: func(uint32, error) {},
		})
		if err != nil {
			return err
		}
		tail := s.tail
		s.index, s.tail = s.Durable(), nil
		for i := 0; i < len(tail) && err == nil; i++ {
			_, err = s.apply(tail[i])
		}
		return err
	})
}

func (r *replicas) close() {
	for _, s := range r.shards {
		if s.Shard != nil {
			_ = s.Close()
			s.Shard = nil
		}
	}
}

func (r *replicas) sealAll() error {
	return r.each(func(_ int, s *replica) error { return s.seal(r.now) })
}

func (r *replicas) reports() (n int) {
	for _, s := range r.shards {
		n += s.reports
	}
	return n
}

// diskBytes is the size of every file of the replicas, which must be closed.
func (r *replicas) diskBytes() (total int64, err error) {
	err = filepath.WalkDir(r.dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
		}
		return err
	})
	return total, err
}

// lane says where one lane of a room is.
func (r *replicas) lane(room string, number int) (id int, name command.LaneName) {
	name = (command.LaneName{Room: room, Number: number})
	if number > 0 {
		name.Home = r.rooms[room].Home
	}
	if info := r.rooms[room]; info.Runs != nil {
		return int(info.ShardOf(number)), name
	}
	return int((xxhash.Sum64String(room)%uint64(len(r.shards)) + uint64(number)) % uint64(len(r.shards))), name
}

// register sends the commands that a router would.
func (r *replicas) register(clients []*client) error {
	for len(clients) > 0 {
		room, n := clients[0].Room.ID, 1
		for n < len(clients) && clients[n].Room.ID == room {
			n++
		}
		if err := r.registerInRoom(room, clients[:n]); err != nil {
			return err
		}
		clients = clients[n:]
	}
	return nil
}

func (r *replicas) registerInRoom(room string, clients []*client) error {
	assign := command.Assign{Room: room, Now: r.now, LaneSize: r.laneSize}
	for _, c := range clients {
		assign.Sessions = append(assign.Sessions, c.Person.Session)
	}
	home, _ := r.lane(room, 0)
	assigned, err := r.shards[home].control(command.KindAssign, &assign)
	if err != nil {
		return err
	}
	// A room lists some lanes before any session is placed in them, and a router would make those when it is asked.
	known := max(1, r.rooms[room].Lanes)
	r.rooms[room] = assigned.Room
	for number := known; number < assigned.Room.Lanes; number++ {
		id, name := r.lane(room, number)
		if _, err := r.shards[id].control(command.KindRegister, &command.Register{Lane: name, Now: r.now, Floor: assigned.Room.Watermark}); err != nil {
			return err
		}
	}
	for i, place := range assigned.Places {
		id, name := r.lane(room, place.Number)
		if place.Number > 0 {
			registered, err := r.shards[id].control(command.KindRegister, &command.Register{
				Lane: name, Sessions: assign.Sessions[i : i+1], Now: r.now, Floor: assigned.Room.Watermark,
			})
			if err != nil {
				return err
			}
			place = registered.Places[0]
		}
		clients[i].at = place.Address
		r.shards[id].clients = append(r.shards[id].clients, clients[i])
	}
	return nil
}

func (s *replica) apply(entry []byte) ([]byte, error) {
	s.index, s.tail = s.index+1, append(s.tail, entry)
	return s.Apply(s.index, entry)
}

func (s *replica) control(kind command.Kind, body any) (result command.Result, err error) {
	encoded, err := s.apply(command.Encode(kind, body))
	if err == nil {
		err = cborenc.Unmarshal(encoded, &result)
	}
	if err == nil && result.Refusal != nil {
		err = result.Refusal
	}
	return result, err
}

func (s *replica) tick(now int64) error {
	_, err := s.control(command.KindTick, &watermark.Tick{Now: now, Serving: true})
	return err
}

// collect makes entries of the reports that arrive before now. As at a gateway, those that a client sends together become runs.
func (s *replica) collect(id int, now int64, pace int, see tap) {
	var a arrival
	var part command.Part
	entry := command.NewReports(nil)
	closeEntry := func() {
		s.arrived = append(s.arrived, command.Compress(nil, entry))
		entry = command.NewReports(entry)
	}
	closePart := func() {
		if len(part.Rows) > 0 {
			entry = command.AppendPart(entry, &part)
		}
		part = command.Part{Rows: part.Rows[:0]}
		if len(entry) > entryBytes {
			closeEntry()
		}
	}
	s.clients = slices.DeleteFunc(s.clients, func(c *client) bool {
		if now < c.gathersUntil {
			return false
		}
		done := c.deliver(now, &a, func() {
			if a.newLayout {
				closePart()
				part.Layout = []byte(c.layout.Encoded)
			}
			part.Address, part.LayoutHash, part.Rows = c.at, c.layout.Hash, command.AppendRow(part.Rows, a.encoded)
			if see != nil && !a.repeat {
				see(id, c, &a)
			}
		})
		closePart()
		c.gather(now, pace)
		return done
	})
	closeEntry()
}

func (s *replica) save(entry []byte) error {
	result, err := s.apply(entry)
	for len(result) > 0 && err == nil {
		var outcome command.Outcome
		outcome, result, err = command.NextOutcome(result)
		if outcome.Status != command.Accepted {
			return fmt.Errorf("a replica refused reports, with status %d", outcome.Status)
		}
		s.reports += outcome.Saved
	}
	return err
}

// seal moves everything to history. A replica cuts a checkpoint only at a tick.
func (s *replica) seal(now int64) error {
	flushed := make(chan error, 1)
	go func(index uint64) { flushed <- s.Flush(context.Background(), index) }(s.index)
	for {
		select {
		case err := <-flushed:
			s.tail = nil // all that is not durable is ticks that changed nothing
			return err
		case <-time.After(5 * time.Millisecond):
			if err := s.tick(now); err != nil {
				return err
			}
		}
	}
}
