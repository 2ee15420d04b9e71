package column

import (
	"math/bits"

	"example.com/freezeframe/report"
)

// beat is the time, in ms, from one row to the next that lining up two sessions assumes.
const beat = report.DefaultDur

// channel is what the page has shown so far of one count of one track.
type channel struct {
	centre int64
	used   bool
	known  bool
	peers  []peer
}

// peer is an earlier column of a channel.
type peer struct {
	// Its first row ends at phase ms into this second.
	second, phase int64
	values        []int64
}

func peerAt(end int64, values []int64) peer {
	phase := (end%beat + beat) % beat
	return peer{(end - phase) / beat, phase, values}
}

// offer keeps a column for later ones of its channel, if it says more than its centre.
func (p *pageCoder) offer(m meaning, values []int64, t *trial) {
	ch := &p.channels[m.channel]
	telling := t.way == byPeers || t.level > levelFew || 4*bits.OnesCount64(t.rows) > len(values)
	// Trouble that the peers did not see is the session's own.
	own := t.level > levelFew && p.trouble != 0 && t.way != byPeers && len(ch.peers) > 1
	if telling && !own {
		ch.peers = append(ch.peers, peer{p.start.second, p.start.phase, values})
	}
}

// foresee predicts a column from others, or returns nil if there are none to go by.
func (p *pageCoder) foresee(m meaning, centre int64, rows int) []int64 {
	from := p.scratch[2][:rows]
	if habits[m.class].way == byPeers {
		return p.between(p.channels[m.channel].peers, from)
	}
	packets, usual := p.packets.values, p.packets.centre
	if len(packets) != rows || usual <= 0 {
		return nil
	}
	for i, v := range packets {
		from[i] = centre + (v-usual)*centre/usual
	}
	return from
}

// neighbour is a peer whose row i+shift ends gap ms before or after our row i.
type neighbour struct {
	values []int64
	shift  int
	gap    int64
}

// between fills from with the line between the two peers whose rows end the nearest before and after ours.
// It also notes in p.doubts the rows where that lies far from a whole number, and on which side.
func (p *pageCoder) between(peers []peer, from []int64) []int64 {
	before, after := neighbour{gap: 2 * beat}, neighbour{gap: 2 * beat}
	for i := range peers {
		other := &peers[i]
		gap, shift := p.start.phase-other.phase, p.start.second-other.second
		gap, shift = gap+beat&(gap>>63), shift+gap>>63
		if overlap := min(int64(len(other.values))-shift, int64(len(from))) - max(-shift, 0); 4*overlap < 3*int64(len(from)) {
			continue
		}
		if gap <= before.gap {
			before = neighbour{other.values, int(shift), gap}
		}
		if beat-gap <= after.gap {
			after = neighbour{other.values, int(shift) + 1, beat - gap}
		}
	}
	if before.values == nil {
		return nil
	}
	const unit = 256
	weight := before.gap * unit / (before.gap + after.gap)
	var doubt, low uint64
	for i := len(from) - 1; i >= 0; i-- {
		a, b := i+before.shift, i+after.shift
		var x, y int64
		switch hasA, hasB := uint(a) < uint(len(before.values)), uint(b) < uint(len(after.values)); {
		case hasA && hasB:
			x, y = before.values[a], after.values[b]
		case hasB:
			x, y = after.values[b], after.values[b]
		default:
			x = before.values[min(max(a, 0), len(before.values)-1)]
			y = x
		}
		exact := x*unit + (y-x)*weight + unit/2
		from[i] = exact >> 8
		doubt, low = doubt<<1|one(x != y), low<<1|one(exact&(unit-1) < unit/2)
	}
	p.doubts = misses{rows: doubt, low: low}
	return from
}
