package flatmap

import (
	"math/rand/v2"
	"testing"
)

func TestItAgreesWithTheBuiltInMap(t *testing.T) {
	for name, hashOf := range map[string]func(uint64) Hash{
		"good hashes":           HashOf("key").With,
		"three hashes, one nil": func(key uint64) Hash { return Hash(key % 3) },
		"the last place":        func(uint64) Hash { return 1<<64 - 1 },
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var m Map[uint64, int]
		for _, keys := range []uint64{700, 700, 3, 50} {
			want := map[uint64]int{}
			for range 2000 {
				key := random.Uint64N(keys)
				m.Fetch(hashOf(key))
				value, added := m.Value(hashOf(key), &key)
				if count, known := want[key]; *value != count || added == known {
					t.Fatalf("%s: key %d has %d, added %v, and should have %d", name, key, *value, added, count)
				}
				*value++
				want[key]++
			}
			if m.Len() != len(want) {
				t.Fatalf("%s: there are %d keys, not %d", name, m.Len(), len(want))
			}
			m.Clear()
		}
	}
}
