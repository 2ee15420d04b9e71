package rules_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
)

// findingsOf has, for each version of the rules, a hash of its digests on fixed rooms.
// Once a version has been released, its line must never change.
var findingsOf = map[int]string{
	2: "429f049a043bf3fa625af1c8",
	3: "577fd1d419e7a7b9a49b680b",
	4: "c700dbd8f6d7eb17d7055c35",
	5: "d56962337ce730420257c27a",
	6: "f35f94018b0326756d975f33",
	7: "0979cccac61a5b44588ad38d",
	8: "3a3136d200d2085393ebd430",
}

// All final answers to one question have one digest for as long as rules_version stays the same, also across releases.
func TestFindingsChangeOnlyWithTheVersion(t *testing.T) {
	t.Parallel()
	sum := sha256.New()
	for _, dir := range casesIn(t, "testdata/cases") {
		for _, v := range judgeCase(t, dir) {
			sum.Write([]byte(v.Digest))
		}
	}
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 1))
		room := newRoom(t, parseScene(t, randomScript(dice)).play(), nil)
		others := &otherRooms{hit: map[string]int{"a": dice.IntN(11), "b": dice.IntN(4)}}
		for _, person := range []string{"p0", "p1", "p2"} {
			for _, among := range []relayvote.Others{nil, others} {
				sum.Write([]byte(must(rules.Judge(room, person, wholeSpan, rules.Options{Others: among}))(t).Digest))
			}
			sum.Write([]byte(must(rules.Judge(room, person, wholeSpan, rules.Options{Others: others, Audience: 60_000}))(t).Digest))
		}
	}
	got := fmt.Sprintf("%x", sum.Sum(nil)[:12])
	if got != findingsOf[rules.Version] {
		t.Errorf("the findings hash to %s, and version %d's to %q. If that version has been released, raise rules.Version and add a line "+
			"to findingsOf. Otherwise, or if only the test's rooms changed, replace its line.", got, rules.Version, findingsOf[rules.Version])
	}
}
