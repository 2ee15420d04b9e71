package lane

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/freezeframe/internal/core/ledger"
)

const (
	// A session with more disorder than this, in gaps and stamps, keeps its seat. So the
	// records of even the largest room stay within what an offset can hold.
	maxDepartedDisorder = 32
	// unreadSeals is how many seals the ledgers of the departed stay unpacked after a question.
	unreadSeals = 10
)

// departed is the sessions that have been silent for the lateness allowance, packed in some 30 bytes each.
// They cost nothing at a tick or a checkpoint, and one gets a seat again if it is ever heard of.
type departed struct {
	// records is only appended to, or replaced. A session's latest record stands, unless it is seated.
	records []byte
	offsets []uint32 // by number
	// void counts the records that no longer stand.
	void int
	// kept is how much of records was the same at the seal before the last, and sealed how much there was at the last.
	kept, sealed int

	// The first reader unpacks the ledgers, as most lanes never get a ticket.
	unpacking  sync.Mutex
	unpacked   atomic.Bool
	ledgers    []ledger.Ledger // by number
	unfinished []numbered
	unread     int // seals
}

type numbered struct{ slot, number uint32 }

func (d *departed) ledger(number uint32) *ledger.Ledger {
	d.unpack()
	return &d.ledgers[number]
}

func (d *departed) unpack() {
	if d.unpacked.Load() {
		return
	}
	d.unpacking.Lock()
	defer d.unpacking.Unlock()
	if d.unpacked.Load() {
		return
	}
	d.ledgers, d.unread = slices.Grow(d.ledgers, len(d.offsets)-len(d.ledgers)), 0
	for number := len(d.ledgers); number < len(d.offsets); number++ {
		var r record
		d.read(uint32(number), &r)
		if d.ledgers = append(d.ledgers, r.ledger); !r.ledger.Finished() {
			d.unfinished = append(d.unfinished, numbered{r.slot, uint32(number)})
		}
	}
	d.unpacked.Store(true)
}

// read unpacks a record, which this lane wrote or which came with a checksum.
func (d *departed) read(number uint32, r *record) {
	in := coder{reading: true, data: d.records, at: int(d.offsets[number])}
	in.framed(r)
}

// add packs a session, and returns its number.
func (d *departed) add(r *record) uint32 {
	out := coder{data: d.records}
	out.framed(r)
	d.offsets, d.records = append(d.offsets, uint32(len(d.records))), out.data
	return uint32(len(d.offsets) - 1)
}

// isSilent reports whether a departed session still holds the watermark.
func (r *record) isSilent() bool { return r.frontier != ledger.Settled && r.leftAt == 0 }

// hasDeparted reports whether the lane needs no more of a session than isSilent, now and at any later tide.
func (l *Lane) hasDeparted(s *session, frontier int64) bool {
	if s.heard >= l.overdue || s.registered > l.overdue {
		return false
	}
	if o := s.loose; o != nil && (len(o.Waiting) > 0 || len(o.Stamps) > maxDepartedDisorder) || s.ledger.Gaps() > maxDepartedDisorder {
		return false
	}
	if s.leftAt != 0 {
		return frontier == ledger.Settled || s.leftAt <= l.overdue
	}
	return frontier == ledger.Settled || frontier <= l.overdue
}

// unseatDeparted packs the sessions that have departed, and closes the seats up. The open stretch must be replaced next.
func (l *Lane) unseatDeparted() {
	d, kept := l.departed, 0
	if d.kept = d.sealed; 2*d.void > len(d.offsets) {
		d = l.withoutVoid()
		l.departed = d
	}
	for seat := range l.sessions {
		s := &l.sessions[seat]
		if l.hasDeparted(s, l.frontiers[seat]) {
			r := record{session: *s, frontier: l.frontiers[seat]}
			if l.seats[s.slot] = unseated + d.add(&r); r.isSilent() {
				l.silent++
			}
			continue
		}
		if kept < seat {
			l.seats[s.slot], l.sessions[kept] = uint32(kept), *s
			l.setFrontier(uint32(kept), l.frontiers[seat])
		}
		kept++
	}
	l.sessions, l.frontiers, l.irregular = shrunk(l.sessions, kept), shrunk(l.frontiers, kept), shrunk(l.irregular, kept)
	d.sealed = len(d.records)
	d.unpacked.Store(false)
	if d.unread++; d.unread > unreadSeals {
		d.ledgers, d.unfinished = nil, nil
	}
}

// shrunk returns the start of a list, in less memory if it takes under two thirds.
func shrunk[T any](list []T, length int) []T {
	if clear(list[length:]); 3*length >= 2*cap(list) {
		return list[:length]
	}
	return append(make([]T, 0, length+length/4), list[:length]...)
}

// withoutVoid packs the records that stand anew, and renumbers them.
func (l *Lane) withoutVoid() *departed {
	fresh := &departed{}
	for slot := range l.seats {
		if number, seated := l.seats.of(uint32(slot)); !seated {
			var r record
			l.departed.read(number, &r)
			l.seats[slot] = unseated + fresh.add(&r)
		}
	}
	return fresh
}

func (l *Lane) reseat(slot uint32) (seat uint32) {
	number, _ := l.seats.of(slot)
	var r record
	l.departed.read(number, &r)
	if l.departed.void++; r.isSilent() {
		l.silent--
	}
	seat = l.seat(&r.session)
	l.setFrontier(seat, r.frontier)
	return seat
}
