package window

import (
	"math/bits"
	"slices"
	"sync"
)

// count is how many of a lane's sessions met each fate on each relay. Nearly all meet the same one, so it has
// a number for each relay of that, and entries for the rest. Its lists are only ever appended to, so a copy of it stays as it is.
type count struct {
	relays  *relayNames
	senders []string // by number
	fates   []fate
	casts   []cast
	// byRelay counts those who met the usual fate.
	usual   uint32
	byRelay []uint16
	entries []share
}

// fate is all that a session adds to the counts of its relay.
type fate struct {
	// from and to are where its votes are among the casts.
	from, to uint32
	standing
}

func (f *fate) empty() bool { return f.from == f.to && f.status < spared }

// share is some sessions on a relay that met a fate. Those that are counted out again are fewer than none.
type share struct {
	relay, fate uint32
	sessions    int32
}

// fateOf returns the number of a fate. The guesses are by a hash of it. A fate that they have lost gets a second number.
func (c *count) fateOf(s standing, casts []cast, guesses *[1 << 12]uint32) uint32 {
	const odd = 0x9e3779b1
	hash := (uint32(s.status) | uint32(s.sequel)<<2) * odd
	for _, one := range casts {
		hash = (bits.RotateLeft32(hash, 13) ^ uint32(one)) * odd
	}
	guess := &guesses[hash>>20]
	if int(*guess) < len(c.fates) {
		if f := &c.fates[*guess]; f.standing == s && slices.Equal(c.casts[f.from:f.to], casts) {
			return *guess
		}
	}
	*guess = uint32(len(c.fates))
	c.fates, c.casts = append(c.fates, fate{uint32(len(c.casts)), uint32(len(c.casts) + len(casts)), s}), append(c.casts, casts...)
	return *guess
}

// adder adds up the counts of lanes that number their relays alike. Its memory is reused.
type adder struct {
	// all has the fates of all the counts, and fateOf their numbers there, count after count.
	all     count
	guesses [1 << 12]uint32
	fateOf  []uint32
	casts   []cast
	// columns has the sums of the counts' byRelay, one after another, and usuals says of which fates.
	usuals  []uint32
	columns []int32
	// sorted has the entries by relay, and ends says where each relay's end.
	sorted []sortedShare
	ends   []uint32
	// sessions is by fate, and zero between relays. Met lists those fates that may not be.
	sessions []int32
	met      []uint32
}

type sortedShare struct {
	fate     uint32
	sessions int32
}

var spareAdders = sync.Pool{New: func() any { return new(adder) }}

// sheetsOf adds up some counts.
func sheetsOf(counts []*count) (sheets []sheet) {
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
		sheets, counts = append(sheets, a.addUp(alike)), others
		spareAdders.Put(a)
	}
	return sheets
}

func (a *adder) addUp(counts []*count) sheet {
	names, order := counts[0].relays.inOrder()
	senders := a.numberFates(counts)
	a.sort(counts, len(names))
	a.sessions = lengthened(a.sessions[:0], len(a.all.fates))
	out, line := newSheet(senders, len(names)), newSheetLine(len(senders))
	for _, relay := range order {
		for i, usual := range a.usuals {
			line.addFate(&a.all, usual, a.columns[i*len(names)+int(relay)])
		}
		a.addShares(line, a.sorted[a.ends[relay]:a.ends[relay+1]])
		out = line.moveTo(out, names[relay])
	}
	return out
}

// numberFates gives the counts' fates and senders common numbers, and returns the senders.
func (a *adder) numberFates(counts []*count) []string {
	var senders numbering[string]
	var senderOf []uint32
	a.all.fates, a.all.casts, a.fateOf = a.all.fates[:0], a.all.casts[:0], a.fateOf[:0]
	for _, c := range counts {
		senderOf = senderOf[:0]
		for _, name := range c.senders {
			senderOf = append(senderOf, senders.of(name))
		}
		for _, f := range c.fates {
			a.casts = a.casts[:0]
			for _, one := range c.casts[f.from:f.to] {
				a.casts = append(a.casts, castOf(senderOf[one.sender()], one.vote()))
			}
			a.fateOf = append(a.fateOf, a.all.fateOf(f.standing, a.casts, &a.guesses))
		}
	}
	return senders.list
}

// sort adds up the counts' usual fates, and puts their entries in order of relay.
func (a *adder) sort(counts []*count, relays int) {
	// Until the entries are in place, each relay's end is where its next one goes.
	ends := lengthened(a.ends[:0], relays+2)
	for _, c := range counts {
		for _, e := range c.entries {
			ends[e.relay+2]++
		}
	}
	for i := 2; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	sorted, fateOf := slices.Grow(a.sorted[:0], int(ends[relays+1]))[:ends[relays+1]], a.fateOf
	a.usuals, a.columns = a.usuals[:0], a.columns[:0]
	for _, c := range counts {
		for _, e := range c.entries {
			sorted[ends[e.relay+1]] = sortedShare{fateOf[e.fate], e.sessions}
			ends[e.relay+1]++
		}
		if len(c.byRelay) > 0 {
			column := a.columnOf(fateOf[c.usual], relays)[:len(c.byRelay)]
			for relay, n := range c.byRelay {
				column[relay] += int32(n)
			}
		}
		fateOf = fateOf[len(c.fates):]
	}
	a.ends, a.sorted = ends, sorted
}

func (a *adder) columnOf(usual uint32, relays int) []int32 {
	i := slices.Index(a.usuals, usual)
	if i < 0 {
		i = len(a.usuals)
		a.usuals, a.columns = append(a.usuals, usual), lengthened(a.columns, (i+1)*relays)
	}
	return a.columns[i*relays:][:relays]
}

// addShares adds one relay's entries to its line. Many have the same fate, so it first adds those up.
func (a *adder) addShares(line *sheetLine, shares []sortedShare) {
	a.met = slices.Grow(a.met[:0], len(shares))
	met, n := a.met[:len(shares)], 0
	for _, e := range shares {
		met[n] = e.fate
		before := a.sessions[e.fate]
		a.sessions[e.fate] = before + e.sessions
		n += int((uint64(uint32(before)) - 1) >> 63) // one if it was zero, without a branch
	}
	for _, number := range met[:n] {
		line.addFate(&a.all, number, a.sessions[number])
		a.sessions[number] = 0
	}
}

func (c *count) bytes() int {
	const fate, cast, share = 12, 4, 12
	return fate*cap(c.fates) + cast*cap(c.casts) + 2*cap(c.byRelay) + share*cap(c.entries)
}
