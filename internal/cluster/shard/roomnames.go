package shard

import (
	"cmp"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/internal/lane/scan"
)

// A room's further lanes on one shard share an index of their names and participant ids, so a search reads only the lanes
// that have somebody whom it lists. The first search makes the index, and later ones add those who have joined since.
// It is only in memory, and is dropped whenever a name leaves one of the lanes.

// spareLanes is how many lanes an index may have beside those that a search wants. With more it starts afresh.
const spareLanes = 256

// fewSessions are read too quickly to delay Apply. A search that gave way for them would keep all the room's other searches from its index.
const fewSessions = 64

type roomNames struct {
	mu    sync.RWMutex
	names name.Index
	// seats has each entry's session, and indexed has how many of each lane's slots have an entry.
	seats   []seat
	indexed map[int]int
	// newest leads from the hash of a participant's id to their last entry, plus one.
	newest map[uint32]uint32

	// grown has the lanes that may have taken sessions since they were indexed. It has its own lock, as Apply must not wait for a search.
	growing sync.Mutex
	grown   map[int]bool
}

type seat struct {
	number, slot uint32
	// earlier is the entry before it with the same hash of a participant's id, plus one.
	earlier uint32
}

var participantSeed = maphash.MakeSeed()

func participantHash(id string) uint32 { return uint32(maphash.String(participantSeed, id)) }

// grew must be called under the lock of a further lane that has taken sessions.
func (x *roomIndex) grew(lane command.LaneName) {
	if names := x.namesOf(lane); names != nil {
		names.setGrown(lane.Number, true)
	}
}

// unnamed must be called under the lock of a further lane that has lost a name, and before a lane is made in an expired one's place.
func (x *roomIndex) unnamed(lane command.LaneName) {
	lanes := x.of(lane)
	if lanes == nil {
		return
	}
	if names := lanes.names.Load(); names != nil && names.knows(lane.Number) {
		lanes.names.CompareAndSwap(names, nil)
	}
}

func (x *roomIndex) namesOf(lane command.LaneName) *roomNames {
	if lanes := x.of(lane); lanes != nil {
		return lanes.names.Load()
	}
	return nil
}

func (n *roomNames) knows(number int) bool {
	n.growing.Lock()
	defer n.growing.Unlock()
	_, known := n.grown[number]
	return known
}

func (n *roomNames) setGrown(number int, grown bool) {
	n.growing.Lock()
	defer n.growing.Unlock()
	n.grown[number] = grown
}

// behind lists those of some lanes that the index may lack sessions of. It runs under mu.
func (n *roomNames) behind(numbers []int) (lacking []int) {
	n.growing.Lock()
	defer n.growing.Unlock()
	for _, number := range numbers {
		if grown, read := n.grown[number]; grown || !read {
			lacking = append(lacking, number)
		}
	}
	return lacking
}

// add runs under mu and the lane's lock.
func (n *roomNames) add(number int, lane scan.Lane) {
	sessions := lane.Roster()
	for slot := uint32(n.indexed[number]); int(slot) < sessions.Len(); slot++ {
		session := sessions.Session(slot)
		hash := participantHash(session.Participant)
		n.names.Add(session.Name)
		n.seats = append(n.seats, seat{uint32(number), slot, n.newest[hash]})
		n.newest[hash] = uint32(len(n.seats))
	}
	n.indexed[number] = sessions.Len()
	n.setGrown(number, false)
}

// nameSearch is one search of a room's further lanes on a shard.
type nameSearch struct {
	*Shard
	id   string
	room *command.Room
	// unread has the lanes that are absent, or are being erased.
	unread map[int]bool
}

// findIn adds to an answer what a Find gives in some further lanes. It returns those that it could not read, which must be asked.
func (s *Shard) findIn(id string, room *command.Room, numbers []int, q *scan.Question, answer *scan.Answer) ([]int, error) {
	f := nameSearch{Shard: s, id: id, room: room, unread: map[int]bool{}}
	// The newest lanes have the most people who are still there. Any fixed order has every copy list the same people.
	numbers = slices.SortedFunc(slices.Values(numbers), func(a, b int) int { return cmp.Compare(b, a) })
	err := s.read(func() error {
		index := f.index(len(numbers))
		if err := f.update(index, numbers); err != nil {
			return err
		}
		return f.search(index, numbers, q, answer)
	})
	answer.Lanes, answer.Watermark = answer.Lanes+len(numbers)-len(f.unread), 0
	return slices.Collect(maps.Keys(f.unread)), err
}

// index returns the room's, for a search of so many lanes.
func (f *nameSearch) index(wanted int) *roomNames {
	lanes := cmp.Or(f.rooms.of(f.room.Lane(f.id, 1)), new(roomLanes))
	for {
		index := lanes.names.Load()
		if index != nil && index.lanes() <= wanted+spareLanes {
			return index
		}
		lanes.names.CompareAndSwap(index, &roomNames{indexed: map[int]int{}, newest: map[uint32]uint32{}, grown: map[int]bool{}})
	}
}

func (n *roomNames) lanes() int {
	n.growing.Lock()
	defer n.growing.Unlock()
	return len(n.grown)
}

func (f *nameSearch) update(index *roomNames, numbers []int) error {
	index.mu.RLock()
	behind := index.behind(numbers)
	index.mu.RUnlock()
	if len(behind) == 0 {
		return nil
	}
	index.mu.Lock()
	defer index.mu.Unlock()
	for _, number := range index.behind(behind) {
		_, onlyNewcomers := index.indexed[number]
		if err := f.visit(number, onlyNewcomers, func(lane scan.Lane) { index.add(number, lane) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *nameSearch) search(index *roomNames, numbers []int, q *scan.Question, answer *scan.Answer) error {
	index.mu.RLock()
	defer index.mu.RUnlock()
	fitting := q.Find.Find(&index.names)
	search := scan.NewSearch(q, answer)
	var withID []int
	for _, id := range search.IDs {
		for next := index.newest[participantHash(id)]; next != 0; next = index.seats[next-1].earlier {
			withID = append(withID, int(index.seats[next-1].number))
		}
	}
	slots := make([][]uint32, len(fitting))
	for _, number := range numbers {
		hasID, named := slices.Contains(withID, number), 0
		for i := range fitting {
			slots[i] = index.appendSlots(slots[i][:0], fitting[i].Entries, number)
			named += len(slots[i])
		}
		if !hasID && named == 0 {
			continue
		}
		err := f.visit(number, named <= fewSessions, func(lane scan.Lane) {
			if hasID {
				search.AddByID(lane)
			}
			for i := range slots {
				for _, slot := range slots[i] {
					search.AddByName(fitting[i].Fit, lane, slot)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	search.Finish()
	return nil
}

// appendSlots appends, in order, the slots of those of some entries that are in a lane.
func (n *roomNames) appendSlots(slots, entries []uint32, number int) []uint32 {
	for _, entry := range entries {
		if at := &n.seats[entry]; int(at.number) == number {
			slots = append(slots, at.slot)
		}
	}
	slices.Sort(slots)
	return slots
}

// visit reads a whole lane under its lock, or notes that it cannot. A brief visit does not give way to Apply.
func (f *nameSearch) visit(number int, brief bool, read func(scan.Lane)) error {
	h, err := f.byName(f.room.Lane(f.id, number))
	if h != nil && brief {
		err = f.glanceAt(h)
	} else if h != nil {
		err = f.readWhole(h)
	}
	if h == nil && err == nil || errors.Is(err, ErrNoLane) {
		f.unread[number] = true
		return nil
	} else if err != nil {
		return err
	}
	defer h.mu.RUnlock()
	if h.head.Erasing {
		f.unread[number] = true
	} else {
		read(&view{shard: f.Shard, held: h, logTime: f.LogTime()})
	}
	return nil
}
