package window

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/sorted"
	"example.com/freezeframe/internal/lib/varint"
)

// sheet is the outcomes and turnouts of some lanes, as they travel. A room of a million has thousands, and a sheet takes
// about 6 bytes for each where an Outcome takes 112.
//
// It has the senders' names, and then a line for each relay, in order of name: the name, the turnout, the number of outcomes
// and, for each, its sender's number, a bit for each counter that is not zero, and those counters. All numbers are varints.
type sheet []byte

func newSheet(senders []string, relays int) sheet {
	const usualLine = 40
	out := varint.AppendInts(make([]byte, 0, 64+usualLine*relays), len(senders))
	for _, name := range senders {
		out = varint.AppendBytes(out, name)
	}
	return out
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

// sheetLine adds up what is counted on one relay.
type sheetLine struct {
	compared, affected, moved, stayed int32
	// Only the senders that are listed, and have a true isListed, can have counters that are not zero.
	bySender []counters
	isListed []bool
	listed   []uint32
}

func newSheetLine(senders int) *sheetLine {
	return &sheetLine{bySender: make([]counters, senders), isListed: make([]bool, senders), listed: make([]uint32, 0, senders)}
}

func (l *sheetLine) countersOf(sender uint32) *counters {
	if !l.isListed[sender] {
		l.isListed[sender], l.listed = true, append(l.listed, sender)
	}
	return &l.bySender[sender]
}

// addFate adds n sessions that met one of a count's fates.
func (l *sheetLine) addFate(c *count, number uint32, n int32) {
	if n == 0 {
		return
	}
	f := &c.fates[number]
	for _, one := range c.casts[f.from:f.to] {
		l.countersOf(one.sender()).add(one.vote(), n)
	}
	times := func(holds bool) int32 {
		if holds {
			return n
		}
		return 0
	}
	l.compared, l.affected = l.compared+times(f.status >= spared), l.affected+times(f.status == affected)
	l.moved, l.stayed = l.moved+times(f.sequel == moved), l.stayed+times(f.sequel == stayed)
}

func (l *sheetLine) clear() {
	for _, sender := range l.listed {
		l.bySender[sender], l.isListed[sender] = counters{}, false
	}
	l.compared, l.affected, l.moved, l.stayed, l.listed = 0, 0, 0, 0, l.listed[:0]
}

// moveTo appends the line to a sheet, and leaves it empty.
func (l *sheetLine) moveTo(out sheet, relay string) sheet {
	if l.compared == 0 && len(l.listed) == 0 {
		return out
	}
	out = varint.AppendInts(varint.AppendBytes(out, relay), int(l.compared), int(l.affected), int(l.moved), int(l.stayed), len(l.listed))
	for _, sender := range l.listed {
		out = append(binary.AppendUvarint(out, uint64(sender)), 0)
		used := len(out) - 1
		for i, n := range &l.bySender[sender] {
			if n != 0 {
				out[used] |= 1 << i
				out = binary.AppendUvarint(out, uint64(n))
			}
		}
	}
	l.clear()
	return out
}

// sheetReader goes through a sheet's lines. It stops at the first that is malformed.
type sheetReader struct {
	varint.Reader
	// senders has the numbers by which a sheetLine knows the sheet's senders.
	senders []uint32
	// relay is that of the next line, if there is one.
	relay []byte
	more  bool
}

func (s sheet) reader(senders *numbering[string]) sheetReader {
	r := sheetReader{Reader: *varint.NewReader(s)}
	for _, name := range r.Texts() {
		r.senders = append(r.senders, senders.of(name))
	}
	r.advance()
	return r
}

func (r *sheetReader) advance() {
	r.more = r.More()
	if r.more {
		r.relay = r.Bytes()
	}
}

// addTo adds the next line to a sum.
func (r *sheetReader) addTo(l *sheetLine) {
	l.compared += int32(r.Uint())
	l.affected += int32(r.Uint())
	l.moved += int32(r.Uint())
	l.stayed += int32(r.Uint())
	for range r.Count() {
		sender, used := r.Below(len(r.senders)), r.Take(1)
		if r.Err() != nil {
			break
		}
		sum := l.countersOf(r.senders[sender])
		for rest := used[0]; rest != 0; rest &= rest - 1 {
			sum[bits.TrailingZeros8(rest)] += int32(r.Uint())
		}
	}
	r.advance()
}

// eachLine adds up some sheets, and visits the sum of each relay in order.
func eachLine(readers []sheetReader, senders int, visit func(relay []byte, l *sheetLine)) {
	for line := newSheetLine(senders); ; line.clear() {
		var least *sheetReader
		for i := range readers {
			if r := &readers[i]; r.more && (least == nil || bytes.Compare(r.relay, least.relay) < 0) {
				least = r
			}
		}
		if least == nil {
			return
		}
		relay := least.relay
		for i := range readers {
			if r := &readers[i]; r.more && bytes.Equal(r.relay, relay) {
				r.addTo(line)
			}
		}
		visit(relay, line)
	}
}

// Spelled returns the answer with all its Outcomes and Turnouts. Until then it lacks those of large lanes, which it has
// as numbers. It does not change a.
func (a *ProbeAnswer) Spelled() *ProbeAnswer {
	if len(a.counts)+len(a.sheets) == 0 {
		return a
	}
	whole := *a
	outcomes, turnouts := spell(append(sheetsOf(a.counts), a.sheets...), len(a.Outcomes))
	whole.Outcomes = sorted.Merge(outcomes, a.Outcomes, compareOutcomes, (*Outcome).Add)
	whole.Turnouts = sorted.Merge(turnouts, a.Turnouts, compareTurnouts, (*Turnout).add)
	whole.counts, whole.sheets = nil, nil
	return &whole
}

// spell returns the sum of some sheets, with room for so many more outcomes.
func spell(sheets []sheet, spare int) ([]Outcome, []Turnout) {
	var senders numbering[string]
	readers := make([]sheetReader, len(sheets))
	for i, s := range sheets {
		readers[i] = s.reader(&senders)
	}
	// Sheets go by relay and outcomes by sender, so the outcomes are counted before they are put in place.
	m := spareSpellings.Get().(*spelling)
	defer spareSpellings.Put(m)
	m.cells, m.turnouts = m.cells[:0], m.turnouts[:0]
	places := make([]int, len(senders.list))
	eachLine(readers, len(senders.list), func(name []byte, l *sheetLine) {
		relay := string(name)
		if l.compared != 0 {
			m.turnouts = append(m.turnouts, Turnout{relay, int(l.compared), int(l.affected), int(l.moved), int(l.stayed)})
		}
		for _, sender := range l.listed {
			if l.bySender[sender] != (counters{}) {
				m.cells = append(m.cells, cell{relay, sender, l.bySender[sender]})
				places[sender]++
			}
		}
	})
	next := 0
	for _, sender := range orderOf(senders.list) {
		places[sender], next = next, next+places[sender]
	}
	outcomes := make([]Outcome, len(m.cells), len(m.cells)+spare)
	for i := range m.cells {
		c := &m.cells[i]
		o := &outcomes[places[c.sender]]
		o.From, o.Relay = senders.list[c.sender], c.relay
		c.addTo(o)
		places[c.sender]++
	}
	return outcomes, slices.Clone(m.turnouts)
}

// spelling is the memory that spell reuses.
type spelling struct {
	cells    []cell
	turnouts []Turnout
}

// cell is one sender's viewers on one relay.
type cell struct {
	relay  string
	sender uint32
	counters
}

var spareSpellings = sync.Pool{New: func() any { return new(spelling) }}
