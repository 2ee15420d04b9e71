package window

import (
	"encoding/binary"
	"slices"

	"example.com/freezeframe/report"
)

// Each set numbers its streams, relays and shapes in its own way. These are a canvass's terms for all of them.

// translation is a set's numbers in a canvass's terms.
type translation struct {
	*Set
	views  []uint32 // by shape: its number in canvass.views, or 0 until it is needed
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

// diet is a shape without its relay.
type diet struct {
	sends  bool
	tracks []*track
	// charges is how to judge a session that had no other diet. Compared says that one with no sign is a witness.
	charges  []charge
	compared bool
}

// view is a shape in common terms, and counts the sessions that are judged by it.
type view struct {
	*diet
	relay *relay
	by    string
	// earlier is the number of the relay's view before this one.
	earlier uint32
	// untroubled counts the sessions that had this shape throughout, and no sign. Most do.
	untroubled int32
	votes      []votes // by charge
}

// votes counts sessions by fate, and then those that were starved and silent.
type votes [Fates + 2]int32

const (
	starvedVotes = Fates + iota
	silentVotes
)

// translate numbers the sets' tracks, and their senders in order of id.
func (c *canvass) translate(sets []*Set) []translation {
	relays, ids := 0, make([][]uint32, len(sets))
	for i, s := range sets {
		relays, ids[i] = max(relays, len(s.relays)), c.limit.streamsOf(i, s)
		for _, id := range ids[i] {
			c.senders = append(c.senders, s.streams[id].From)
		}
	}
	c.relays, c.views = make(map[string]*relay, relays), make([]view, 1, relays+8)
	slices.Sort(c.senders)
	c.senders = slices.Compact(c.senders)
	all, tracks := make([]translation, len(sets)), map[Stream]*track{}
	for i, s := range sets {
		all[i] = translation{Set: s, views: make([]uint32, len(s.shapes)), tracks: make([]*track, len(s.streams))}
		for _, id := range ids[i] {
			stream := s.streams[id]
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
func (c *canvass) viewOf(s *translation, id uint32) uint32 {
	sh := &s.shapes[id]
	name := s.relays[sh.relay]
	at := c.relays[name]
	if at == nil {
		at = &c.spareRelays.take(1)[0]
		at.Relay, c.relays[name] = name, at
	}
	d := c.dietOf(s, sh)
	// A relay has few diets. One that has very many gets some twice, which costs time and no truth.
	const searched = 16
	for number, depth := at.newest, 0; number != 0 && depth < searched; number, depth = c.views[number].earlier, depth+1 {
		if c.views[number].diet == d {
			s.views[id] = number
			return number
		}
	}
	s.views[id] = c.newView(d, at, "")
	return s.views[id]
}

func (c *canvass) newView(d *diet, at *relay, by string) uint32 {
	c.views = append(c.views, view{diet: d, relay: at, by: by, earlier: at.newest, votes: c.spareVotes.take(len(d.charges))})
	at.newest = uint32(len(c.views) - 1)
	return at.newest
}

// stock hands out zero values from a few allocations, as a keynote's probe needs some for each of hundreds of relays.
type stock[T any] struct {
	rest  []T
	taken int
}

func (s *stock[T]) take(n int) []T {
	if s.taken += n; len(s.rest) < n {
		s.rest = make([]T, max(n, s.taken/2))
	}
	taken := s.rest[:n:n]
	s.rest = s.rest[n:]
	return taken
}

func (c *canvass) dietOf(s *translation, sh *shape) *diet {
	// A crowd's shapes mostly differ in nothing but their relay.
	if last := &c.lastDiet; last.of == s && last.shape.sends == sh.sends && slices.Equal(last.shape.streams, sh.streams) {
		return last.diet
	}
	d := &diet{sends: sh.sends, tracks: make([]*track, len(sh.streams))}
	for i, stream := range sh.streams {
		d.tracks[i] = s.tracks[stream]
	}
	slices.SortFunc(d.tracks, func(a, b *track) int { return int(a.index) - int(b.index) })
	key := make([]byte, 1, 64)
	if sh.sends {
		key[0] = 1
	}
	for _, t := range d.tracks {
		key = binary.AppendUvarint(key, uint64(t.index))
	}
	if known := c.diets[string(key)]; known != nil {
		d = known
	} else {
		d.charges = c.chargesOf(d.watched(nil, c.whole), c.whole)
		d.compared = slices.ContainsFunc(d.charges, func(ch charge) bool { return ch.lost && ch.spared != unseen })
		c.diets[string(key)] = d
	}
	c.lastDiet.of, c.lastDiet.shape, c.lastDiet.diet = s, sh, d
	return d
}
