package window

import (
	"math/bits"
	"slices"
)

// count is how many of a lane's sessions met each fate on each relay. A session may be spread over several fates, and
// a fate may be listed twice. Its lists are only ever appended to, so a copy of it stays as it is.
type count struct {
	relays  *relayNames
	senders []string // by number
	fates   []fate
	casts   []cast
	entries []share
}

// fate is what a session adds to the counts of its relay.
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

func (c *count) bytes() int {
	const fate, cast, share = 12, 4, 12
	return fate*cap(c.fates) + cast*cap(c.casts) + share*cap(c.entries)
}
