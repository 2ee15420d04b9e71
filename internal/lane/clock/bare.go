package clock

// Bare is a session's latest stretch of stamps in which no seq is missing, none is anchored and the clock does not jump.
//
// A client that makes no time exchanges sends only such stamps. A walk back through them finds nothing, and a dozen of those
// would be made for each of its reports. Bare changes no result, so it need not be stored. The zero value knows of no stamp.
type Bare struct {
	// first and next bound the seqs.
	first, next int64
}

// Note takes the stamp at an index, which has just been added.
func (b *Bare) Note(stamps []Stamp, i int) {
	s := &stamps[i]
	if s.Anchored || s.Seq < b.next {
		return
	}
	adjoins := i > 0 && s.Seq == b.next && stamps[i-1].Seq == s.Seq-1
	if !adjoins || jumps(&stamps[i-1], s) {
		b.first = s.Seq
	}
	b.next = s.Seq + 1
}

// Covers reports whether all of some neighbouring stamps are bare, with no seq missing between them.
func (b Bare) Covers(stamps []Stamp) bool {
	first, last := stamps[0].Seq, stamps[len(stamps)-1].Seq
	return b.first <= first && last < b.next && last-first == int64(len(stamps)-1)
}

// walkBack searches the stamps before an index.
func (b Bare) walkBack(stamps []Stamp, i int) search {
	from := max(0, i-MaxNeighbours)
	if wholeWay := i >= MaxNeighbours || stamps[0].Seq == 0; wholeWay && b.Covers(stamps[from:i+1]) {
		return search{}
	}
	return walk(stamps, i, -1, LookBack)
}
