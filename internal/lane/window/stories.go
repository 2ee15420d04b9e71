package window

import (
	"math/bits"
	"slices"
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// stories is the distinct things that happened to a lane's sessions during a page, with the totals of those to whom they happened.
// There are a few hundred: one for nearly everybody, those of the ticks at which people joined or left, and the stragglers'.
// They lie in memory in the order of their numbers, which is how a probe reads them.
type stories struct {
	// heads has one more than there are stories, for the end of the last. Story 0 is empty, and has no totals.
	heads  []head
	stints []stint
	trails []trail
	byHash map[uint32]uint16
	// live counts the stories that have members.
	live int
}

type head struct {
	reported pageTicks
	// touched is when the story has any sign.
	touched      pageTicks
	subscription uint32
	// stints and trails are where the story's own begin.
	stints, trails uint32
	members        int32
	// spared and affected are what the members add to a verdict's digest in either case.
	spared, affected verdict.WitnessSum
}

func newStories() stories { return stories{heads: make([]head, 2), byHash: map[uint32]uint16{}} }

func (all *stories) len() int { return len(all.heads) - 1 }

func (all *stories) read(number uint16, s *story) {
	h, next := &all.heads[number], &all.heads[int(number)+1]
	s.reported, s.subscription = h.reported, h.subscription
	s.stints, s.trails = all.stints[h.stints:next.stints], all.trails[h.trails:next.trails]
}

func (all *stories) is(number uint16, s *story) bool {
	h, next := &all.heads[number], &all.heads[int(number)+1]
	return h.reported[0] == s.reported[0] && h.reported[1] == s.reported[1] && h.subscription == s.subscription &&
		slices.Equal(all.trails[h.trails:next.trails], s.trails) && slices.Equal(all.stints[h.stints:next.stints], s.stints)
}

// numberOf adds a story unless it is known. It tries a guess first.
func (all *stories) numberOf(s *story, guess uint16) uint16 {
	switch {
	case all.is(guess, s):
		return guess
	case all.is(0, s):
		return 0
	}
	hash := s.hash()
	if known, found := all.byHash[hash]; found && all.is(known, s) {
		return known
	}
	number := uint16(all.len())
	all.heads[number].reported, all.heads[number].subscription = s.reported, s.subscription
	for i, touched := 0, &all.heads[number].touched; i < len(s.trails); i++ {
		*touched = pageTicks{touched[0] | s.trails[i].touched[0], touched[1] | s.trails[i].touched[1]}
	}
	all.stints, all.trails = append(all.stints, s.stints...), append(all.trails, s.trails...)
	all.byHash[hash], all.heads = number, append(all.heads, head{stints: uint32(len(all.stints)), trails: uint32(len(all.trails))})
	return number
}

func (s *story) hash() uint32 {
	hash := uint64(s.subscription)
	add := func(word uint64, t pageTicks) {
		const odd = 0x9e3779b97f4a7c15
		high, low := bits.Mul64(hash^word+uint64(t[0])*odd+bits.ReverseBytes64(uint64(t[1])*odd), odd)
		hash = high ^ low
	}
	add(0, s.reported)
	for _, one := range s.stints {
		add(uint64(one.relay)<<32|uint64(one.subscription), one.ticks)
	}
	for i := range s.trails {
		t := &s.trails[i]
		add(uint64(t.track), t.touched)
		add(1, t.heavy)
		add(2, t.sharp)
		add(3, t.starved)
	}
	return uint32(hash ^ hash>>32)
}

// enrol counts a session among a story's members, or out of them if n is -1.
func (all *stories) enrol(number uint16, hash [2]uint64, n int32) {
	if number == 0 {
		return
	}
	h := &all.heads[number]
	if h.members == 0 || h.members+n == 0 {
		all.live += int(n)
	}
	h.members += n
	addWitness(&h.spared, hash, false, n)
	addWitness(&h.affected, hash, true, n)
}

// addWitness adds a witness to a sum n times, which may be -1.
func addWitness(sum *verdict.WitnessSum, hash [2]uint64, affected bool, n int32) {
	var one verdict.WitnessSum
	one.Add(hash, affected)
	sum[0] += one[0] * uint64(n)
	sum[1] += one[1] * uint64(n)
}

// weed drops the stories that nobody has, and returns the new numbers of the others.
func (all *stories) weed() (numbers []uint16) {
	var s story
	stints, trails := 0, 0
	for number := range uint16(all.len()) {
		if all.heads[number].members > 0 {
			all.read(number, &s)
			stints, trails = stints+len(s.stints), trails+len(s.trails)
		}
	}
	roomFor := func(n int) int { return n + n/4 }
	kept := stories{
		heads: make([]head, 2, 2+roomFor(all.live)), stints: make([]stint, 0, roomFor(stints)), trails: make([]trail, 0, roomFor(trails)),
		byHash: make(map[uint32]uint16, all.live), live: all.live,
	}
	numbers = make([]uint16, all.len())
	for number := range uint16(all.len()) {
		if old := &all.heads[number]; old.members > 0 {
			all.read(number, &s)
			numbers[number] = kept.numberOf(&s, 0)
			h := &kept.heads[numbers[number]]
			h.members += old.members
			h.spared.Merge(old.spared)
			h.affected.Merge(old.affected)
		}
	}
	*all = kept
	return numbers
}

func (all *stories) bytes() int {
	const hashed = 16
	return int(unsafe.Sizeof(head{}))*cap(all.heads) + int(unsafe.Sizeof(stint{}))*cap(all.stints) +
		int(unsafe.Sizeof(trail{}))*cap(all.trails) + hashed*len(all.byHash)
}
