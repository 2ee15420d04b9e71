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
	views  []*view  // by shape, once needed
	tracks []*track // by stream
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
	views []*view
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
	for _, s := range sets {
		for _, stream := range s.streams {
			c.senders = append(c.senders, stream.From)
		}
	}
	slices.Sort(c.senders)
	c.senders = slices.Compact(c.senders)
	all, tracks := make([]translation, len(sets)), map[Stream]*track{}
	for i, s := range sets {
		all[i] = translation{Set: s, views: make([]*view, len(s.shapes)), tracks: make([]*track, len(s.streams))}
		for id, stream := range s.streams {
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
func (c *canvass) viewOf(s *translation, id uint32) *view {
	sh := &s.shapes[id]
	name := s.relays[sh.relay]
	at := c.relays[name]
	if at == nil {
		at = &relay{Turnout: Turnout{Relay: name}}
		c.relays[name] = at
	}
	d := c.dietOf(s, sh)
	// A relay has few diets. One that has very many gets some twice, which costs time and no truth.
	const searched = 16
	recent := at.views[max(0, len(at.views)-searched):]
	if i := slices.IndexFunc(recent, func(v *view) bool { return v.diet == d }); i >= 0 {
		s.views[id] = recent[i]
	} else {
		s.views[id] = newView(d, at, "")
	}
	return s.views[id]
}

func newView(d *diet, at *relay, by string) *view {
	v := &view{diet: d, relay: at, by: by, votes: make([]votes, len(d.charges))}
	at.views = append(at.views, v)
	return v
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
		d.charges = c.chargesOf([]sighting{{view: &view{diet: d}, ticks: c.whole}}, c.whole)
		d.compared = slices.ContainsFunc(d.charges, func(ch charge) bool { return ch.lost && ch.spared != unseen })
		c.diets[string(key)] = d
	}
	c.lastDiet.of, c.lastDiet.shape, c.lastDiet.diet = s, sh, d
	return d
}
