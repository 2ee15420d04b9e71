package lane

import (
	"iter"
	"slices"

	"example.com/freezeframe/internal/lane/ledger"
)

// Endings yields every slot's Ending, in order. For a session that is packed it reads 16 bytes, and not its ledger.
func (l *Lane) Endings() iter.Seq2[uint32, ledger.Ending] {
	return func(yield func(uint32, ledger.Ending) bool) {
		departed := l.departed.allEndings()
		var dormant []ledger.Ending
		if l.dormant != nil {
			dormant = l.dormant.allEndings()
		}
		for slot := range uint32(len(l.seats)) {
			var ending ledger.Ending
			switch seat, seated := l.seats.of(slot); {
			case !seated:
				ending = departed[seat]
			case l.dormant != nil:
				ending = dormant[seat]
			default:
				ending = l.sessions[seat].ledger.Ending()
			}
			if !yield(slot, ending) {
				return
			}
		}
	}
}

// allEndings counts as a read. It unpacks only the records that have been added since the last call.
func (p *packed) allEndings() []ledger.Ending {
	p.unpacking.Lock()
	defer p.unpacking.Unlock()
	p.endings = slices.Grow(p.endings, len(p.offsets)-len(p.endings))
	for next := len(p.endings); next < len(p.offsets); next++ {
		r := p.read(uint32(next))
		p.endings = append(p.endings, r.ledger.Ending())
	}
	return p.endings
}
