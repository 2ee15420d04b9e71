// Package relayvote judges a relay by the rooms that use it.
//
// Each report shows one Sign of its relay. Signs are counted by room and second (Tally), and counts
// add up in any order, so nothing here depends on lanes, shards or when a report came.
// Each room then has one vote a second, whatever its size, and the votes convict or clear the relay (Finding).
// The ticket's own room is left out. docs/rules.md explains the method.
package relayvote

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// Sign is what one report shows of its relay.
type Sign uint8

// The signs. Their numbers index Counts, and are stored.
const (
	// Fine: most of what the session watched came through.
	Fine Sign = iota
	// Hit: half of its tracks or more lost packets, picture or speech.
	Hit
	// Dark: nothing came, and nothing was seen to be lost. That is an outage, or a room in which everyone is muted.
	Dark
	// NoSign: the report cannot tell.
	NoSign
)

// RoomID stands for a room among one relay's witnesses. It differs from relay to relay.
type RoomID [10]byte

// IDOf returns the id that a room has on a relay.
func IDOf(relay, room string) RoomID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", relay, room))
	return RoomID(sum[:])
}

func (id RoomID) String() string { return hex.EncodeToString(id[:]) }

// Counts is the number of reports with each Sign.
type Counts [NoSign]uint32

// Add adds other reports.
func (c *Counts) Add(other Counts) {
	c[Fine] += other[Fine]
	c[Hit] += other[Hit]
	c[Dark] += other[Dark]
}

// AddCounts adds some seconds' reports to the first so many sums.
func AddCounts(sums, counts []Counts) {
	sums = sums[:len(counts)]
	for i := range counts {
		sum, c := &sums[i], &counts[i]
		sum[Fine], sum[Hit], sum[Dark] = sum[Fine]+c[Fine], sum[Hit]+c[Hit], sum[Dark]+c[Dark]
	}
}

// Slab hands out the counts of many tallies from a few allocations. The zero value is ready.
type Slab struct {
	spare []Counts
	taken int
}

// Take returns the empty counts of some seconds.
func (s *Slab) Take(seconds int) []Counts {
	const mostSpare = 4096
	if len(s.spare) < seconds {
		s.spare = make([]Counts, seconds+min(s.taken, mostSpare))
	}
	counts := s.spare[:seconds:seconds]
	s.spare, s.taken = s.spare[seconds:], s.taken+seconds
	return counts
}

// Total is the number of reports.
func (c Counts) Total() int { return int(c[Fine]) + int(c[Hit]) + int(c[Dark]) }

// Seconds is the seconds from First up to but not including Next, counted from 1970.
type Seconds struct {
	_           struct{} `cbor:",toarray"`
	First, Next int64
}

// SecondsOver returns the seconds that overlap a span.
func SecondsOver(span clock.Span) Seconds {
	return Seconds{First: max(0, span.From) / 1000, Next: (max(0, span.To) + 999) / 1000}
}

// Len is the number of seconds.
func (s Seconds) Len() int { return int(max(0, s.Next-s.First)) }

// Intersect returns the seconds that both hold, which may be none.
func (s Seconds) Intersect(o Seconds) Seconds {
	return Seconds{First: max(s.First, o.First), Next: min(s.Next, o.Next)}
}

// Span is the same time in ms.
func (s Seconds) Span() clock.Span { return clock.Span{From: s.First * 1000, To: s.Next * 1000} }

// Tally counts some of one room's reports on one relay, in consecutive seconds. A room's tallies add up.
// One that corrects the votes of release 4.0.0 may take some back. Those counts wrap around, so only the room's sum tells how it fared.
type Tally struct {
	Room   RoomID
	First  int64
	Counts []Counts
	// Late says that the reports were saved behind the relay's watermark.
	Late bool
	// Erased says that the room is gone. Room then tells it only from other erased ones.
	Erased bool
}

// Seconds returns the seconds that the tally covers.
func (t *Tally) Seconds() Seconds {
	return Seconds{First: t.First, Next: t.First + int64(len(t.Counts))}
}

// Within returns the part of the tally in some seconds, without the empty ones at its ends. It shares t's counts.
func (t Tally) Within(seconds Seconds) Tally {
	in := t.Seconds().Intersect(seconds)
	for in.Len() > 0 && t.Counts[in.First-t.First] == (Counts{}) {
		in.First++
	}
	for in.Len() > 0 && t.Counts[in.Next-1-t.First] == (Counts{}) {
		in.Next--
	}
	if in.Len() == 0 {
		t.Counts = nil
		return t
	}
	t.First, t.Counts = in.First, t.Counts[in.First-t.First:in.Next-t.First]
	return t
}

// Total is the number of reports, with those whose votes it takes back.
func (t *Tally) Total() (reports int) {
	for _, c := range t.Counts {
		for _, n := range c {
			reports += int(min(n, -n))
		}
	}
	return reports
}

// Split returns the votes that a tally gives, and those that it takes back.
func (t Tally) Split() (given, takenBack Tally) {
	given, takenBack = t, t
	given.Counts, takenBack.Counts = slices.Clone(t.Counts), make([]Counts, len(t.Counts))
	for i, c := range t.Counts {
		for sign, n := range c {
			if -n < n {
				given.Counts[i][sign], takenBack.Counts[i][sign] = 0, n
			}
		}
	}
	return given, takenBack
}

// AppendWithin appends the parts of tallies that lie in some seconds, if they have any.
func AppendWithin(dst []Tally, seconds Seconds, tallies ...Tally) []Tally {
	for i := range tallies {
		if t := tallies[i].Within(seconds); len(t.Counts) > 0 {
			dst = append(dst, t)
		}
	}
	return dst
}

// Sum adds up tallies, to one for each room that covers exactly the given seconds, in order of id.
// It leaves out the rooms with no report in them. The sums are marked neither late nor erased.
func Sum(tallies []Tally, seconds Seconds) []Tally {
	rooms := map[RoomID]Tally{}
	for _, t := range tallies {
		t = t.Within(seconds)
		if len(t.Counts) == 0 {
			continue
		}
		sum, known := rooms[t.Room]
		if !known {
			sum = Tally{Room: t.Room, First: seconds.First, Counts: make([]Counts, seconds.Len())}
			rooms[t.Room] = sum
		}
		AddCounts(sum.Counts[t.First-seconds.First:], t.Counts)
	}
	maps.DeleteFunc(rooms, func(_ RoomID, sum Tally) bool { return len(sum.Within(seconds).Counts) == 0 }) // all their votes were taken back
	return slices.SortedFunc(maps.Values(rooms), func(a, b Tally) int { return bytes.Compare(a.Room[:], b.Room[:]) })
}

// WithoutErased returns the tallies that still vote.
func WithoutErased(tallies []Tally) []Tally {
	return slices.DeleteFunc(slices.Clone(tallies), func(t Tally) bool { return t.Erased })
}
