package window

import (
	"encoding/binary"
	"slices"
)

// grouping puts together a raster's stories that no probe on some streams can tell apart.
//
// When a sender's packets are lost, nearly every viewer has a story of their own, as each track has other signs in other seconds.
// But they are judged on the traces of all the sender's tracks together, and of those a lane has a few hundred.
type grouping struct {
	// crowded has the bits of the senders on whom many stories have signs. A story with a sign on any other is a group by itself.
	crowded uint64
	// halves are probes of the page's halves, with the streams of the crowded senders. Idle is as probes have told it, and else none.
	halves [2]Probe
	// of has each story's group, or 0 until that is needed.
	of       []uint16
	groups   int
	byTraces map[string]uint16
}

const (
	mostGroupings = 6
	// A grouping costs as much as so many counts without one, and no more are made than those pay for.
	countsAGrouping = 3
)

// groupings is those of one raster.
type groupings struct {
	// kept has the latest last.
	kept []*grouping
	// owed is how many counts must come before the next is made.
	owed int
}

// groupingFor returns a grouping that serves a probe whose ruler begins at one of the page's ticks, or nil if none is worth it.
func (x *raster) groupingFor(p *Probe, first int, whole Ticks) *grouping {
	all, crowded := &x.groupings, x.crowded(x.leastCrowd)
	if all.owed--; crowded == 0 {
		return nil
	}
	streams := slices.DeleteFunc(slices.Clone(p.Streams), func(s Probed) bool {
		sender, known := x.senders.numbers[s.From]
		return !known || crowded&senderBit(sender) == 0
	})
	var alike *grouping
	for i, g := range all.kept {
		if g.crowded != crowded || !slices.EqualFunc(g.halves[0].Streams, streams, func(a, b Probed) bool { return a.Stream == b.Stream && a.Lost == b.Lost }) {
			continue
		}
		if alike = g; g.knowsIdle(streams, first, whole) {
			all.kept = append(slices.Delete(all.kept, i, i+1), g)
			return g
		}
	}
	if all.owed > 0 {
		return nil
	}
	g := &grouping{crowded: crowded, groups: 1, byTraces: map[string]uint16{}}
	for half := range g.halves {
		g.halves[half] = Probe{Ruler: x.half(half), Core: ^Ticks(0), Streams: slices.Clone(streams)}
		for i, s := range streams {
			idle := &g.halves[half].Streams[i].Idle
			if *idle = (s.Idle & whole).moved(first - half*rulerTicks); alike != nil {
				*idle |= alike.halves[half].Streams[i].Idle &^ whole.moved(first-half*rulerTicks)
			}
		}
	}
	all.kept, all.owed = appendDroppingFirst(all.kept, g, mostGroupings), all.owed+countsAGrouping
	return g
}

func (g *grouping) knowsIdle(streams []Probed, first int, whole Ticks) bool {
	for i, s := range streams {
		if known := g.halves[0].Streams[i].Idle.moved(-first) | g.halves[1].Streams[i].Idle.moved(rulerTicks-first); (known^s.Idle)&whole != 0 {
			return false
		}
	}
	return true
}

// grouper finds the groups of the stories that a grouping has not met yet.
type grouper struct {
	*grouping
	raster *raster
	batch  *batch
	judges [2]*judge
	key    []byte
}

func (g *grouper) add(m member) uint16 {
	x, group := g.raster, uint16(g.groups)
	if h := &x.heads[m.story]; m.view != 0 && h.marked&^g.crowded == 0 {
		g.key = binary.AppendUvarint(g.key[:0], uint64(h.subscription))
		for half := range g.halves {
			g.appendTraces(m, half)
		}
		if known, found := g.byTraces[string(g.key)]; found {
			g.of[m.story] = known
			return known
		}
		g.byTraces[string(g.key)] = group
	}
	g.of[m.story], g.groups = group, g.groups+1
	return group
}

func (g *grouper) appendTraces(m member, half int) {
	x, d := g.raster, g.batch
	if g.judges[half] == nil {
		g.judges[half] = newJudge(&g.halves[half], x.legend)
	}
	d.begin(0, 1)
	x.put(d, m, half*rulerTicks, ^Ticks(0))
	reported, selectors := d.rows[0].ticks, g.judges[half].selectorsFor(x.views[m.view].subscription)
	g.key = binary.LittleEndian.AppendUint64(g.key, uint64(reported))
	for i := range selectors {
		if ch := &selectors[i]; g.crowded&senderBit(ch.sender) != 0 {
			var t traces
			ch.join(d.signsOf(0), reported, &t)
			for _, ticks := range [...]Ticks{t.watched, t.quiet, t.touched, t.heavy, t.starved, t.sharp} {
				g.key = binary.LittleEndian.AppendUint64(g.key, uint64(ticks))
			}
		}
	}
	x.erase(d, m)
}

func (all *groupings) bytes() (n int) {
	const fixed, group = 1024, 160
	for _, g := range all.kept {
		n += fixed + 2*cap(g.of) + group*len(g.byTraces)
	}
	return n
}
