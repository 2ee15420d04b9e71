package window

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/lane/summary"
)

// legend numbers what some sets name. Each set numbers its streams, relays and shapes in its own way,
// and these are common terms for all of them. It only grows, and does not depend on any probe.
type legend struct {
	senders, relays numbering[string]
	streams         numbering[Stream]
	tracks          []*track // by stream
	subscriptions   map[string]*subscription
	// views[0] stands for none.
	views       []view
	viewNumbers map[[2]uint32]uint32 // by subscription and relay
	cells       numbering[cell]
	// cellOrder and relayOrder are those of an answer's outcomes and turnouts, as of the latest sort.
	cellOrder, relayOrder []uint32
	// listed counts the numbers in the subscriptions' and views' lists.
	listed int
}

// numbering gives values numbers from 0.
type numbering[T comparable] struct {
	list    []T
	numbers map[T]uint32
}

func (n *numbering[T]) of(value T) uint32 {
	number, known := n.numbers[value]
	if !known {
		number = uint32(len(n.list))
		n.numbers[value], n.list = number, append(n.list, value)
	}
	return number
}

func newNumbering[T comparable](room int) numbering[T] {
	return numbering[T]{make([]T, 0, room), make(map[T]uint32, room)}
}

type track struct {
	Stream
	index, sender uint32
}

// senderBit stands for a sender in a set of them that may hold too many.
func senderBit(sender uint32) uint64 { return 1 << (sender % 64) }

// subscription is a shape without its relay.
type subscription struct {
	number uint32
	sends  bool
	// tracks and senders are in order of their numbers.
	tracks, senders []uint32
}

// view is a shape in common terms.
type view struct {
	*subscription
	relay uint32
	cells []uint32 // one for each sender
}

// cell is one sender's viewers on one relay, which an Outcome counts.
type cell struct{ sender, relay uint32 }

// mapping is a set's numbers in a legend's terms.
type mapping struct {
	views  []uint32 // by shape: 0 until it is needed
	tracks []*track // by stream: nil if nobody is judged on it
	relays []uint32
	// latest is the shape that was looked up last.
	latest struct {
		summary.Shape
		*subscription
	}
}

// newLegend returns an empty legend, with room for what some sets name.
func newLegend(sets []*summary.Set) *legend {
	const usualSenders = 3
	relays := 0
	for _, s := range sets {
		relays = max(relays, len(s.Relays))
	}
	return &legend{
		senders: newNumbering[string](0), relays: newNumbering[string](relays), streams: newNumbering[Stream](0),
		cells: newNumbering[cell](usualSenders * relays), subscriptions: map[string]*subscription{},
		views: make([]view, 1, 1+relays), viewNumbers: make(map[[2]uint32]uint32, relays),
	}
}

// extend adds to a mapping what its set has named since. If listed is not nil, it says which streams matter.
func (l *legend) extend(m *mapping, s *summary.Set, listed []bool) {
	m.views = append(m.views, make([]uint32, len(s.Shapes)-len(m.views))...)
	m.relays, m.tracks = slices.Grow(m.relays, len(s.Relays)-len(m.relays)), slices.Grow(m.tracks, len(s.Streams)-len(m.tracks))
	for _, name := range s.Relays[len(m.relays):] {
		m.relays = append(m.relays, l.relays.of(name))
	}
	for id := len(m.tracks); id < len(s.Streams); id++ {
		if m.tracks = append(m.tracks, nil); listed != nil && !listed[id] {
			continue
		}
		index := l.streams.of(s.Streams[id])
		if int(index) == len(l.tracks) {
			l.tracks = append(l.tracks, &track{s.Streams[id], index, l.senders.of(s.Streams[id].From)})
		}
		m.tracks[id] = l.tracks[index]
	}
}

// viewOfShape gives one view to the same shape in all sets, so that a session that spans them has only one.
func (l *legend) viewOfShape(m *mapping, sh *summary.Shape) uint32 {
	// A crowd's shapes mostly differ in nothing but their relay.
	if latest := &m.latest; latest.subscription == nil || latest.Sends != sh.Sends || !slices.Equal(latest.Streams, sh.Streams) {
		tracks := make([]uint32, len(sh.Streams))
		for i, stream := range sh.Streams {
			tracks[i] = m.tracks[stream].index
		}
		latest.Shape, latest.subscription = *sh, l.subscriptionOf(tracks, sh.Sends)
	}
	return l.viewOf(m.latest.subscription, m.relays[sh.Relay])
}

// subscriptionOf takes tracks in any order, and may keep the list.
func (l *legend) subscriptionOf(tracks []uint32, sends bool) *subscription {
	slices.Sort(tracks)
	tracks = slices.Compact(tracks)
	key := make([]byte, 1, 64)
	if sends {
		key[0] = 1
	}
	for _, index := range tracks {
		key = binary.AppendUvarint(key, uint64(index))
	}
	if known := l.subscriptions[string(key)]; known != nil {
		return known
	}
	senders := make([]uint32, len(tracks))
	for i, index := range tracks {
		senders[i] = l.tracks[index].sender
	}
	slices.Sort(senders)
	d := &subscription{number: uint32(len(l.subscriptions)), sends: sends, tracks: tracks, senders: slices.Compact(senders)}
	l.subscriptions[string(key)], l.listed = d, l.listed+cap(tracks)+cap(senders)
	return d
}

func (l *legend) viewOf(d *subscription, relay uint32) uint32 {
	key := [2]uint32{d.number, relay}
	if known := l.viewNumbers[key]; known != 0 {
		return known
	}
	number, cells := uint32(len(l.views)), make([]uint32, len(d.senders))
	for i, sender := range d.senders {
		cells[i] = l.cells.of(cell{sender, relay})
	}
	l.views, l.viewNumbers[key], l.listed = append(l.views, view{d, relay, cells}), number, l.listed+len(cells)
	return number
}

// sort brings the orders up to date.
func (l *legend) sort() {
	if len(l.cellOrder) == len(l.cells.list) && len(l.relayOrder) == len(l.relays.list) {
		return
	}
	l.relayOrder = orderOf(l.relays.list)
	senderRanks, relayRanks := ranksOf(orderOf(l.senders.list)), ranksOf(l.relayOrder)
	keys := make([]uint64, len(l.cells.list))
	for i, c := range l.cells.list {
		keys[i] = uint64(senderRanks[c.sender])<<32 | uint64(relayRanks[c.relay])
	}
	l.cellOrder = orderOf(keys)
}

// orderOf returns a list's indexes in order of their values.
func orderOf[T cmp.Ordered](list []T) []uint32 {
	order := make([]uint32, len(list))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(list[a], list[b]) })
	return order
}

func ranksOf(order []uint32) []uint32 {
	ranks := make([]uint32, len(order))
	for rank, index := range order {
		ranks[index] = uint32(rank)
	}
	return ranks
}

func (l *legend) bytes() int {
	const name, view, cell, track = 64, 96, 40, 160
	return name*len(l.relays.list) + cell*len(l.cells.list) + track*len(l.tracks) + view*len(l.views) + 4*l.listed
}
