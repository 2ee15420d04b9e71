package window

import (
	"math/bits"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"example.com/freezeframe/internal/lib/sorted"
	"example.com/freezeframe/internal/lib/varint"
)

// Spelled returns the answer with all its Outcomes and Turnouts. Until then it lacks those of large lanes, which it has
// as numbers. It does not change a.
func (a *ProbeAnswer) Spelled() *ProbeAnswer {
	if len(a.counts)+len(a.subtotals) == 0 {
		return a
	}
	whole, s := *a, spareSpellers.Get().(*speller)
	s.addUp(append(subtotalsOf(a.counts), a.subtotals...))
	whole.Outcomes = withOutcomes(s.outcomes(len(a.Outcomes)), a.Outcomes)
	whole.Turnouts = sorted.Merge(slices.Clone(s.turnouts), a.Turnouts, compareTurnouts, (*Turnout).add)
	whole.counts, whole.subtotals = nil, nil
	spareSpellers.Put(s)
	return &whole
}

// withOutcomes merges more outcomes into a list. A large room's are only the few of those who were named, and are sought one by one.
func withOutcomes(all, more []Outcome) []Outcome {
	const few = 4
	if len(more) > few {
		return sorted.Merge(all, more, compareOutcomes, (*Outcome).Add)
	}
	for i := range more {
		at, found := sort.Find(len(all), func(at int) int { return compareOutcomes(&more[i], &all[at]) })
		if found {
			all[at].Add(&more[i])
		} else {
			all = slices.Insert(all, at, more[i])
		}
	}
	return all
}

// counters counts sessions by class, and then those that were starved and silent.
type counters [Classes + 2]int32

const (
	starvedCounter = Classes + iota
	silentCounter
)

func (c *counters) add(v vote, n int32) {
	c[bits.TrailingZeros8(uint8(v))%len(c)] += n
	c[starvedCounter] += n & -int32(v>>starvedCounter&1)
}

// addTo adds the counters to an outcome's.
func (c *counters) addTo(o *Outcome) {
	for class := range o.Classes {
		o.Classes[class] += int(c[class])
	}
	o.Starved, o.Silent = o.Starved+int(c[starvedCounter]), o.Silent+int(c[silentCounter])
}

// speller adds up subtotals, a relay at a time. Its memory is reused.
type speller struct {
	fateList
	// sessions is by fate, and met lists the fates of the present relay.
	sessions []int32
	met      []uint32
	// latest has, by sender, one more than the index of their last cell.
	latest   []int
	cells    []cell
	turnouts []Turnout
}

// cell is one sender's viewers on one relay.
type cell struct {
	relay  string
	sender uint32
	counters
}

var spareSpellers = sync.Pool{New: func() any { return new(speller) }}

// subtotalReader goes through a subtotal's lines. It stops at the first that is malformed.
type subtotalReader struct {
	varint.Reader
	// fates has the speller's numbers for the subtotal's.
	fates []uint32
	// relay and shares are those of the next line, if there is one.
	relay  string
	shares []byte
}

func (r *subtotalReader) advance() {
	// A subtotal never changes, so its names need no copies.
	name := r.Bytes()
	r.relay, r.shares = unsafe.String(unsafe.SliceData(name), len(name)), r.Bytes()
}

func (s *speller) addUp(subtotals []subtotal) {
	s.reset()
	readers := make([]subtotalReader, len(subtotals))
	for i, one := range subtotals {
		r, known := &readers[i], len(s.numbers)
		r.Reader = *varint.NewReader(one)
		s.read(&r.Reader)
		r.fates = s.numbers[known:]
		r.advance()
	}
	s.sessions, s.latest = lengthened(s.sessions[:0], len(s.fates)), lengthened(s.latest[:0], len(s.names.list))
	s.cells, s.turnouts = s.cells[:0], s.turnouts[:0]
	for relay, more := nextRelay(readers); more; relay, more = nextRelay(readers) {
		s.met = s.met[:0]
		for i := range readers {
			if r := &readers[i]; len(r.shares) > 0 && r.relay == relay {
				s.addShares(r.shares, r.fates)
				r.advance()
			}
		}
		s.finishRelay(relay)
	}
}

func nextRelay(readers []subtotalReader) (least string, more bool) {
	for i := range readers {
		if r := &readers[i]; len(r.shares) > 0 && (!more || r.relay < least) {
			least, more = r.relay, true
		}
	}
	return least, more
}

// addShares adds up a line by fate, as many of its shares have the same.
func (s *speller) addShares(shares []byte, fates []uint32) {
	n := len(s.met)
	met := slices.Grow(s.met, len(shares))[:n+len(shares)]
	for at := 0; at < len(shares); {
		var code uint64
		code, at = varint.At(shares, at)
		sessions := int32(1)
		if code&1 != 0 {
			var signed uint64
			signed, at = varint.At(shares, at)
			sessions = int32(varint.Signed(signed))
		}
		if code>>1 >= uint64(len(fates)) {
			break
		}
		number := fates[code>>1]
		before := s.sessions[number]
		met[n], s.sessions[number] = number, before+sessions
		n += int((uint64(uint32(before)) - 1) >> 63) // one if it was zero, without a branch
	}
	s.met = met[:n]
}

// finishRelay makes the cells and the turnout of the fates that were met, and forgets those.
func (s *speller) finishRelay(relay string) {
	first := len(s.cells)
	var byStatus, bySequel [4]int
	for _, number := range s.met {
		f, n := &s.fates[number], s.sessions[number]
		s.sessions[number] = 0
		byStatus[f.status%4] += int(n)
		bySequel[f.sequel%4] += int(n)
		for _, one := range s.casts[f.from:f.to] {
			latest := &s.latest[one.sender()]
			if *latest <= first {
				s.cells = append(s.cells, cell{relay: relay, sender: one.sender()})
				*latest = len(s.cells)
			}
			s.cells[*latest-1].add(one.vote(), n)
		}
	}
	if compared := byStatus[spared] + byStatus[affected]; compared != 0 {
		s.turnouts = append(s.turnouts, Turnout{relay, compared, byStatus[affected], bySequel[moved], bySequel[stayed]})
	}
}

// outcomes returns the cells in order of sender, with room for so many more.
func (s *speller) outcomes(spare int) []Outcome {
	places, senders := s.latest, s.names.list
	clear(places)
	// A session that was counted out again may have left an empty cell.
	s.cells = slices.DeleteFunc(s.cells, func(c cell) bool { return c.counters == counters{} })
	for i := range s.cells {
		places[s.cells[i].sender]++
	}
	next := 0
	for _, sender := range orderOf(senders) {
		places[sender], next = next, next+places[sender]
	}
	outcomes := make([]Outcome, len(s.cells), len(s.cells)+spare)
	for i := range s.cells {
		c := &s.cells[i]
		o := &outcomes[places[c.sender]]
		o.From, o.Relay = senders[c.sender], c.relay
		c.addTo(o)
		places[c.sender]++
	}
	return outcomes
}
