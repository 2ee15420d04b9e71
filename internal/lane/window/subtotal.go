package window

import (
	"encoding/binary"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
)

// subtotal is the sum of some lanes' counts, as it travels.
//
// It has the senders' names; the fates, each as its status, its sequel and a list of casts; and a line for each relay, in order of name.
// A line is the name and, as a string of bytes, the relay's shares: twice the number of a fate, plus one if a signed number
// of sessions follows. Without that it is one session. All numbers are varints.
type subtotal []byte

func appendShare(out []byte, fate uint32, sessions int32) []byte {
	switch sessions {
	case 0:
		return out
	case 1:
		return binary.AppendUvarint(out, uint64(fate)<<1)
	}
	return binary.AppendVarint(binary.AppendUvarint(out, uint64(fate)<<1|1), int64(sessions))
}

// fateList gives common numbers to the senders and fates of several counts or subtotals. Its memory is reused.
type fateList struct {
	count
	guesses [1 << 12]uint32
	names   numbering[string]
	// numbers has those of all the fates that were added, in that order.
	numbers []uint32
	// senderOf has the numbers of the latest senders.
	senderOf []uint32
	own      []cast
}

func (l *fateList) reset() {
	l.fates, l.casts, l.numbers, l.names = l.fates[:0], l.casts[:0], l.numbers[:0], numbering[string]{}
}

func (l *fateList) addSenders(names []string) {
	l.senderOf = l.senderOf[:0]
	for _, name := range names {
		l.senderOf = append(l.senderOf, l.names.of(name))
	}
}

// addFate takes casts on the latest senders.
func (l *fateList) addFate(s standing, casts []cast) {
	l.own = l.own[:0]
	for _, one := range casts {
		l.own = append(l.own, castOf(l.senderOf[one.sender()], one.vote()))
	}
	l.numbers = append(l.numbers, l.fateOf(s, l.own, &l.guesses))
}

func (l *fateList) append(out []byte) []byte {
	out = varint.AppendInts(out, len(l.names.list))
	for _, name := range l.names.list {
		out = varint.AppendBytes(out, name)
	}
	out = varint.AppendInts(out, len(l.fates))
	for _, f := range l.fates {
		out = varint.AppendInts(out, int(f.status), int(f.sequel), int(f.to-f.from))
		for _, one := range l.casts[f.from:f.to] {
			out = binary.AppendUvarint(out, uint64(one))
		}
	}
	return out
}

// read adds what append wrote.
func (l *fateList) read(r *varint.Reader) {
	l.addSenders(r.Texts())
	var casts []cast
	for range r.Count() {
		s := standing{status(r.Uint()), sequel(r.Uint())}
		casts = casts[:0]
		for range r.Count() {
			casts = append(casts, cast(r.Below(int(castOf(uint32(len(l.senderOf)), 0)))))
		}
		if r.Err() != nil {
			return
		}
		l.addFate(s, casts)
	}
}

// adder adds up the counts of lanes that number their relays alike. Its memory is reused.
type adder struct {
	fateList
	// sorted has the entries by relay, and starts says where each relay's begin.
	sorted []sortedShare
	starts []uint32
	// sessions adds up one relay's entries, by fate.
	sessions []int32
	line     []byte
	out      []byte
}

type sortedShare struct {
	fate     uint32
	sessions int32
}

var spareAdders = sync.Pool{New: func() any { return new(adder) }}

// subtotalsOf adds up some counts.
func subtotalsOf(counts []*count) (subtotals []subtotal) {
	for len(counts) > 0 {
		var others []*count
		alike := make([]*count, 0, len(counts))
		for _, c := range counts {
			if c.relays == counts[0].relays {
				alike = append(alike, c)
			} else {
				others = append(others, c)
			}
		}
		a := spareAdders.Get().(*adder)
		subtotals, counts = append(subtotals, a.addUp(alike)), others
		spareAdders.Put(a)
	}
	return subtotals
}

func (a *adder) addUp(counts []*count) subtotal {
	names, order := counts[0].relays.inOrder()
	a.reset()
	for _, c := range counts {
		a.addSenders(c.senders)
		for _, f := range c.fates {
			a.addFate(f.standing, c.casts[f.from:f.to])
		}
	}
	a.sort(counts, len(names))
	a.sessions = lengthened(a.sessions[:0], len(a.fates))
	out, line := a.append(a.out[:0]), a.line
	for _, relay := range order {
		line = line[:0]
		shares := a.sorted[a.starts[relay]:a.starts[relay+1]]
		for _, e := range shares {
			a.sessions[e.fate] += e.sessions
		}
		for _, e := range shares {
			line, a.sessions[e.fate] = appendShare(line, e.fate, a.sessions[e.fate]), 0
		}
		if len(line) > 0 {
			out = varint.AppendBytes(varint.AppendBytes(out, names[relay]), line)
		}
	}
	a.out, a.line = out, line
	return slices.Clone(out)
}

// sort puts the counts' entries in order of relay.
func (a *adder) sort(counts []*count, relays int) {
	// Until the entries are in place, the start after a relay's own is where its next one goes.
	starts := lengthened(a.starts[:0], relays+2)
	for _, c := range counts {
		for _, e := range c.entries {
			starts[e.relay+2]++
		}
	}
	for i := 2; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted, numbers := slices.Grow(a.sorted[:0], int(starts[relays+1]))[:starts[relays+1]], a.numbers
	for _, c := range counts {
		for _, e := range c.entries {
			sorted[starts[e.relay+1]] = sortedShare{numbers[e.fate], e.sessions}
			starts[e.relay+1]++
		}
		numbers = numbers[len(c.fates):]
	}
	a.starts, a.sorted = starts, sorted
}
