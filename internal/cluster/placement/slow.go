package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/cpuspeed"
)

// A slow node gets much less CPU from its machine than the others do. All that any copy could do goes to the others at once: leading,
// coding blocks, answering tickets, and being a hub. It keeps its votes, since a majority needs only its log. Copies are dear to move, so they wait.

const (
	// WellFor is the longest that a slow node must have been well to get its work back. Relieved of that, it may only seem to be.
	WellFor = 5 * time.Minute
	// A shared host often keeps a machine waiting for half a minute, and the other nodes should not do its work for long after.
	// So a node that has been unhindered for firstReturn gets it back then. Each relapse makes that wait relapseFactor times as long.
	firstReturn, relapseFactor = 20 * time.Second, 4
	// shedAfter is how long it must not have been well before it gives up copies.
	shedAfter = 10 * time.Minute
)

// Speeds has what the nodes have measured. That of a node which has not answered is zero.
type Speeds map[NodeID]cpuspeed.Speed

// SlowNode is a node that the map should call slow.
type SlowNode struct {
	ID NodeID
	// Bears is the share of the mean node's copies that it may keep, or 0 while it keeps all.
	Bears float64
}

// SpeedWatch decides which nodes are slow. Its zero value has seen none yet.
type SpeedWatch struct {
	slow   map[NodeID]watched
	spells map[NodeID]spell
}

// watched has when a slow node was last seen to be well, last not, and last hindered. All begin as the time of the first look.
type watched struct{ well, unwell, hindered time.Time }

// spell is the latest time for which the map has called a node slow. It is forgotten WellFor after its end.
type spell struct {
	lasts bool
	seen  time.Time
	// returnAfter is how long the node must be unhindered to end it.
	returnAfter time.Duration
}

// StandBy is called in place of Judge while another node leads the directory. A slow leader hands that over,
// so its successor must know of the earlier spells, or the node would get its work back at once each time.
func (w *SpeedWatch) StandBy(m *Map, now time.Time) {
	w.slow = nil
	w.noteSpells(m, now)
}

func (w *SpeedWatch) noteSpells(m *Map, now time.Time) {
	before := w.spells
	w.spells = map[NodeID]spell{}
	for _, n := range m.Nodes {
		s := before[n.ID]
		if n.Slow && !s.lasts {
			s.returnAfter = min(max(s.returnAfter*relapseFactor, firstReturn), WellFor)
		}
		if n.Slow {
			s.seen = now
		}
		if s.lasts = n.Slow; now.Sub(s.seen) < WellFor {
			w.spells[n.ID] = s
		}
	}
}

// Judge returns the slow nodes, the slowest first.
func (w *SpeedWatch) Judge(m *Map, speeds Speeds, now time.Time) (slow []SlowNode) {
	w.noteSpells(m, now)
	var medians []float64
	for _, n := range m.Nodes {
		medians = append(medians, speeds[n.ID].Median)
	}
	usual, before := cpuspeed.Usual(medians), w.slow
	w.slow = map[NodeID]watched{}
	for _, n := range m.Nodes {
		speed, last := speeds[n.ID], cmp.Or(before[n.ID], watched{now, now, now})
		if speed.Well(usual) {
			last.well = now
		} else {
			last.unwell = now
		}
		if !speed.Unhindered() {
			last.hindered = now
		}
		recovered := now.Sub(last.unwell) >= WellFor || now.Sub(last.hindered) >= w.spells[n.ID].returnAfter
		if held := n.Slow && !recovered; !held && !speed.Slow(usual) {
			continue
		}
		found := SlowNode{ID: n.ID}
		if speed.Slow(usual) && now.Sub(last.well) >= shedAfter {
			found.Bears = speed.Best / usual
		}
		slow, w.slow[n.ID] = append(slow, found), last
	}
	// At most a third are slow, so those that have recovered make room for others.
	slices.SortStableFunc(slow, func(a, b SlowNode) int { return cmp.Compare(speeds[a.ID].Median, speeds[b.ID].Median) })
	return slow[:min(len(slow), len(m.Nodes)/3)]
}

// HasSlow reports whether any node is slow.
func (m *Map) HasSlow() bool {
	return slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Slow })
}

// SlowAt reports whether an address is a slow node's. The map may be nil.
func (m *Map) SlowAt(addr string) bool {
	return m != nil && slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Slow && n.Addr == addr })
}

func (p *planner) markSlow() {
	for i, n := range p.Nodes {
		slow := slices.ContainsFunc(p.facts.Slow, func(s SlowNode) bool { return s.ID == n.ID })
		if slow != n.Slow {
			p.Nodes[i].Slow, p.changed = slow, true
		}
	}
}

// shed moves a copy off a node that has long been slow and has more than it can bear. The spread over zones comes first.
func (p *planner) shed(number uint32, g *Group) {
	if number == Directory || !p.HasSlow() || !p.whole(g) {
		return
	}
	mean := float64(Copies*len(p.Shards)) / float64(p.active())
	for _, slow := range p.facts.Slow {
		from, tooMany := g.On(slow.ID), slow.Bears > 0 && float64(p.copies[slow.ID]) > slow.Bears*mean
		if from == 0 || !tooMany {
			continue
		}
		if to := p.target(g, from); to != nil && !to.Slow && p.crowding(g, from, to) <= 0 {
			p.move(number, g, from, to)
			return
		}
	}
}
