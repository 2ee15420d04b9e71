package tombstone

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// metered is a Table that counts the bytes which are written to it.
type metered struct {
	Table
	keys    map[string][]byte
	written int
}

func (m *metered) Get(key string, into any) (bool, error) {
	if m.keys[key] == nil {
		return false, nil
	}
	return true, cborenc.Unmarshal(m.keys[key], into)
}

func (m *metered) Put(key string, value any) {
	m.keys[key] = cborenc.Marshal(value)
	m.written += len(m.keys[key])
}

// searchWith has a share of the keys unsealed, which come first and in any order.
func (m *metered) searchWith(dice *rand.Rand, unsealed float64) SearchFrom {
	all := slices.Sorted(maps.Keys(m.keys))
	return func(prefix, from string, visit func(string, []byte) bool) error {
		var sealed []string
		for _, i := range dice.Perm(len(all)) {
			if key := all[i]; strings.HasPrefix(key, prefix) && key >= from && float64(i%100) < 100*unsealed {
				visit(key, m.keys[key])
			}
		}
		for i, key := range all {
			if strings.HasPrefix(key, prefix) && key >= from && (float64(i%100) >= 100*unsealed || i%7 == 0) {
				sealed = append(sealed, key)
			}
		}
		_ = slices.ContainsFunc(sealed, func(key string) bool { return !visit(key, m.keys[key]) })
		return nil
	}
}

func TestThePagesOfARoomHaveEachSessionOnceAndARestoreWritesThemOnce(t *testing.T) {
	t.Parallel()
	const sessions, at = 2*KeysInPage + 1234, 5000
	dice, home := rand.New(rand.NewPCG(1, 1)), &metered{keys: map[string][]byte{}}
	s := Set{Table: home, Now: at}
	var erased []command.ErasedSession
	for i := range sessions {
		erased = append(erased, Describe("keynote", &report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i)}, 1))
	}
	if err := s.BurySessions(erased, at); err != nil {
		t.Fatal(err)
	}
	var listed []command.ErasedSession
	for _, unsealed := range []float64{1, 0.3, 0} {
		page, err := s.Unlisted("keynote", nil, home.searchWith(dice, unsealed))
		if err != nil || s.NoteListed("keynote", page.UpTo) != nil {
			t.Fatal(err)
		}
		listed = append(listed, page.Sessions...)
	}
	if page, _ := s.Unlisted("keynote", nil, nil); len(page.Sessions) > 0 {
		t.Error("there is a fourth page")
	}
	if got := (Bytes(listed...) - len(listed)*Bytes(command.ErasedSession{Hash: make([]byte, partBytes)})) / fingerprintBytes; got != sessions {
		t.Errorf("the pages have %d of %d sessions", got, sessions)
	}

	restored := &metered{keys: map[string][]byte{}}
	for some := range InParts(InBuryingOrder(listed), 100_000) {
		if err := (Set{Table: restored}).BuryHomeless(some, at); err != nil {
			t.Fatal(err)
		}
	}
	if most := sessions * fingerprintBytes * 5 / 4; restored.written > most {
		t.Errorf("a restore writes %d bytes, where %d should do", restored.written, most)
	}
	for i := 0; i < sessions+1000; i += 97 {
		had, _ := Set{Table: restored}.hadFingerprint("keynote", &report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i)}, at)
		if had != (i < sessions) {
			t.Fatalf("session %d of %d is known as erased: %t", i, sessions, had)
		}
	}
}
