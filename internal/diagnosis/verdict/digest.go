package verdict

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// WitnessSum is a hash of a set of witnesses. The sums of disjoint sets add up
// to that of their union, so lanes need not send their witnesses to be hashed.
type WitnessSum [2]uint64

// Add adds the witness whose session has the given roster hash.
func (s *WitnessSum) Add(session [2]uint64, affected bool) {
	a, b := session[0], session[1] // an array would not stay in registers
	if affected {
		// Not linear in the hash, so that swapping who was hit changes the sum.
		a, b = a*(b|1), b^a>>1
	}
	s[0] += a
	s[1] += b
}

// Merge adds a disjoint set.
func (s *WitnessSum) Merge(other WitnessSum) {
	s[0] += other[0]
	s[1] += other[1]
}

// Digest hashes the finding and all its witnesses, and nothing that depends on when one asks.
func Digest(v *Verdict, witnesses WitnessSum) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %q %d %d %d %d %d %x", v.RulesVersion, v.Rule,
		v.Blame, v.Suspects, v.Start, v.End, v.Affected, v.Compared, v.WitnessCount, witnesses))
	return hex.EncodeToString(sum[:16])
}
