package window

import (
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// Each set numbers its streams, relays and shapes in its own way. These are a scanner's terms for all of them.

// mapping is a set's numbers in a scanner's terms.
type mapping struct {
	*summary.Set
	views  []uint32 // by shape: its number in scanner.views, or 0 until it is needed
	tracks []*track // by stream: nil if nobody is judged on it
}

// match is how a track relates to the probe's streams. A session is judged on its best matches of each sender.
type match uint8

const (
	unrelated match = iota // its sender lost nothing in the episode
	sibling                // another kind of track from a sender who did
	sameKind               // the same kind under another id, as after a rejoin
	same
)

type track struct {
	index, sender uint32
	match         match
	picture       bool
	// vouched says that the probe knows when it was idle.
	vouched bool
	idle    Ticks
}

// senderBit stands for a sender in a set of them that may hold too many.
func senderBit(sender uint32) uint64 { return 1 << (sender % 64) }

type relay struct {
	Turnout
	// newest is the number of its latest view.
	newest uint32
	// changes is, for each tick, how many more sessions were hit than in the one before. It is nil while none was.
	changes *Histogram
}

// subscription is a shape without its relay.
type subscription struct {
	sends  bool
	tracks []*track
	// selectors is how to judge a session that had no other subscription. Compared says that one with no sign is a witness.
	selectors []selector
	compared  bool
}

// view is a shape in common terms, and counts the sessions that are judged by it.
type view struct {
	*subscription
	relay *relay
	by    string
	// earlier is the number of the relay's view before this one.
	earlier uint32
	// untroubled counts the sessions that had this shape throughout, and no sign. Most do.
	untroubled int32
	counters   []counters // by selector
}

// counters counts sessions by class, and then those that were starved and silent.
type counters [Classes + 2]int32

const (
	starvedCounter = Classes + iota
	silentCounter
)

// mapSets numbers the sets' tracks, and their senders in order of id.
func (c *scanner) mapSets(sets []*summary.Set) []mapping {
	relays, ids := 0, make([][]uint32, len(sets))
	for i, s := range sets {
		relays, ids[i] = max(relays, len(s.Relays)), c.limit.streamsOf(i, s)
		for _, id := range ids[i] {
			c.senders = append(c.senders, s.Streams[id].From)
		}
	}
	c.relays, c.views = make(map[string]*relay, relays), make([]view, 1, relays+8)
	slices.Sort(c.senders)
	c.senders = slices.Compact(c.senders)
	all, tracks := make([]mapping, len(sets)), map[Stream]*track{}
	for i, s := range sets {
		all[i] = mapping{Set: s, views: make([]uint32, len(s.Shapes)), tracks: make([]*track, len(s.Streams))}
		for _, id := range ids[i] {
			stream := s.Streams[id]
			t := tracks[stream]
			if t == nil {
				sender, _ := slices.BinarySearch(c.senders, stream.From)
				t = &track{index: uint32(len(tracks)), sender: uint32(sender), picture: stream.Kind != report.Audio}
				c.match(t, stream)
				tracks[stream] = t
			}
			all[i].tracks[id] = t
		}
	}
	c.tracks = len(tracks)
	return all
}

func (p *Probe) match(t *track, stream Stream) {
	for _, probed := range p.Streams {
		if probed.From != stream.From {
			continue
		}
		if probed.Stream == stream || probed.Kind == stream.Kind && !t.vouched {
			t.vouched, t.idle = true, probed.Idle
		}
		switch {
		case !probed.Lost:
		case probed.Stream == stream:
			t.match = same
		case probed.Kind == stream.Kind:
			t.match = max(t.match, sameKind)
		default:
			t.match = max(t.match, sibling)
		}
	}
}

// viewOf gives one view to the same shape in all sets, so that a session that spans them has only one.
func (c *scanner) viewOf(s *mapping, id uint32) uint32 {
	sh := &s.Shapes[id]
	name := s.Relays[sh.Relay]
	at := c.relays[name]
	if at == nil {
		at = &c.spareRelays.take(1)[0]
		at.Relay, c.relays[name] = name, at
	}
	d := c.subscriptionOf(s, sh)
	// A relay has few subscriptions. One that has very many gets some twice, which costs time and no truth.
	const searched = 16
	for number, depth := at.newest, 0; number != 0 && depth < searched; number, depth = c.views[number].earlier, depth+1 {
		if c.views[number].subscription == d {
			s.views[id] = number
			return number
		}
	}
	s.views[id] = c.newView(d, at, "")
	return s.views[id]
}

func (c *scanner) newView(d *subscription, at *relay, by string) uint32 {
	c.views = append(c.views, view{subscription: d, relay: at, by: by, earlier: at.newest, counters: c.spareCounters.take(len(d.selectors))})
	at.newest = uint32(len(c.views) - 1)
	return at.newest
}

// slab hands out zero values from a few allocations, as a keynote's probe needs some for each of hundreds of relays.
type slab[T any] struct {
	rest  []T
	taken int
}

func (s *slab[T]) take(n int) []T {
	if s.taken += n; len(s.rest) < n {
		s.rest = make([]T, max(n, s.taken/2))
	}
	taken := s.rest[:n:n]
	s.rest = s.rest[n:]
	return taken
}

func (c *scanner) subscriptionOf(s *mapping, sh *summary.Shape) *subscription {
	// A crowd's shapes mostly differ in nothing but their relay.
	if last := &c.lastSubscription; last.of == s && last.shape.Sends == sh.Sends && slices.Equal(last.shape.Streams, sh.Streams) {
		return last.subscription
	}
	d := &subscription{sends: sh.Sends, tracks: make([]*track, len(sh.Streams))}
	for i, stream := range sh.Streams {
		d.tracks[i] = s.tracks[stream]
	}
	slices.SortFunc(d.tracks, func(a, b *track) int { return int(a.index) - int(b.index) })
	key := make([]byte, 1, 64)
	if sh.Sends {
		key[0] = 1
	}
	for _, t := range d.tracks {
		key = binary.AppendUvarint(key, uint64(t.index))
	}
	if known := c.subscriptions[string(key)]; known != nil {
		d = known
	} else {
		d.selectors = c.selectorsOf(d.watched(nil, c.whole), c.whole)
		d.compared = slices.ContainsFunc(d.selectors, func(ch selector) bool { return ch.lost && ch.spared != unseen })
		c.subscriptions[string(key)] = d
	}
	c.lastSubscription.of, c.lastSubscription.shape, c.lastSubscription.subscription = s, sh, d
	return d
}
