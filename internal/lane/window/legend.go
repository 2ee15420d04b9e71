package window

import (
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/lane/summary"
)

// legend numbers what some sets name. Each set numbers its streams, relays and shapes in its own way,
// and these are common terms for all of them. It only grows, and does not depend on any probe.
type legend struct {
	relays  *relayNames
	senders numbering[string]
	streams numbering[Stream]
	tracks  []track // by stream
	// subscriptions[0] stands for none.
	subscriptions []subscription
	byTracks      map[string]uint32
	// listed counts the tracks of all subscriptions.
	listed int
}

// track is the number of a stream's sender and, below it, that of the stream. In order, a sender's tracks are neighbours.
type track uint64

const noTrack = ^track(0)

func (t track) sender() uint32 { return uint32(t >> 32) }

func (t track) index() uint32 { return uint32(t) }

// lowTrackCount is how many of the first tracks have a lowBit.
const lowTrackCount = 64

// lowBit is the track's bit in a set of tracks, or 0.
func (t track) lowBit() uint64 { return 1 << t.index() }

// subscription is a shape without its relay.
type subscription struct {
	sends  bool
	tracks []track // in order
	// lowTracks has their lowBits.
	lowTracks uint64
}

// view is a shape in common terms. The zero value is none.
type view struct{ subscription, relay uint32 }

// mapping is a set's numbers in a legend's terms.
type mapping struct {
	views  []view  // by shape: none until it is needed
	tracks []track // by stream: noTrack if nobody is judged on it
	// latest is the shape that was looked up last.
	latest struct {
		summary.Shape
		subscription uint32
	}
}

func newLegend(relays *relayNames) *legend {
	return &legend{relays: relays, subscriptions: make([]subscription, 1, 4), byTracks: map[string]uint32{}}
}

// extend adds to a mapping what its set has named since. If listed is not nil, it says which streams matter.
func (l *legend) extend(m *mapping, s *summary.Set, listed []bool) {
	m.views, m.tracks = lengthened(m.views, len(s.Shapes)), slices.Grow(m.tracks, len(s.Streams)-len(m.tracks))
	for id := len(m.tracks); id < len(s.Streams); id++ {
		if listed != nil && !listed[id] {
			m.tracks = append(m.tracks, noTrack)
			continue
		}
		index := l.streams.of(s.Streams[id])
		if int(index) == len(l.tracks) {
			l.tracks = append(l.tracks, track(l.senders.of(s.Streams[id].From))<<32|track(index))
		}
		m.tracks = append(m.tracks, l.tracks[index])
	}
}

// viewOfShape gives one view to the same shape in all sets, so that a session that spans them has only one.
func (l *legend) viewOfShape(m *mapping, s *summary.Set, sh *summary.Shape) view {
	// A crowd's shapes mostly differ in nothing but their relay.
	if latest := &m.latest; latest.subscription == 0 || latest.Sends != sh.Sends || !slices.Equal(latest.Streams, sh.Streams) {
		tracks := make([]track, len(sh.Streams))
		for i, stream := range sh.Streams {
			tracks[i] = m.tracks[stream]
		}
		latest.Shape, latest.subscription = *sh, l.subscriptionOf(tracks, sh.Sends)
	}
	return view{m.latest.subscription, l.relays.of(s.Relays[sh.Relay])}
}

// subscriptionOf takes tracks in any order, and may keep the list.
func (l *legend) subscriptionOf(tracks []track, sends bool) uint32 {
	slices.Sort(tracks)
	tracks = slices.Compact(tracks)
	key := make([]byte, 1, 256)
	if sends {
		key[0] = 1
	}
	for _, t := range tracks {
		key = binary.AppendUvarint(key, uint64(t.index()))
	}
	number, known := l.byTracks[string(key)]
	if !known {
		number = uint32(len(l.subscriptions))
		fresh := subscription{sends: sends, tracks: tracks}
		for _, t := range tracks {
			fresh.lowTracks |= t.lowBit()
		}
		l.byTracks[string(key)], l.subscriptions = number, append(l.subscriptions, fresh)
		l.listed += cap(tracks)
	}
	return number
}

func (l *legend) bytes() int {
	const fixed, track, subscription, listed = 1024, 160, 96, 10
	return fixed + track*len(l.tracks) + subscription*len(l.subscriptions) + listed*l.listed
}
