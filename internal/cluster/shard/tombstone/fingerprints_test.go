package tombstone

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// listable is keys that can also be searched.
type listable struct{ keys }

func newListable() Set {
	return Set{Table: listable{keys{values: map[string]any{}}}, Now: 5000, Horizon: 1}
}

func (l listable) Under(prefix string) (map[string][]byte, error) {
	found := map[string][]byte{}
	for key, value := range l.values {
		if strings.HasPrefix(key, prefix) {
			found[key] = cborenc.Marshal(value)
		}
	}
	return found, nil
}

func (s Set) searchAll(prefix string, visit func(string, []byte) bool) error {
	found, err := s.Table.Under(prefix)
	for key, value := range found {
		visit(key, value)
	}
	return err
}

// The room is erased at 2000, and every other session was registered ahead. The list goes to a restored shard in lines of a log, and from there to an added one.
func TestFingerprintsKeepOutJustTheSessionsOfAnErasedRoom(t *testing.T) {
	const erasedAt, count = 2000, 3000
	session := func(i int) report.Session {
		return report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i), JoinedAt: int64(i%2) * 9000}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	lost, restored, added := newListable(), newListable(), newListable()
	for i := range count {
		must(lost.BurySessions([]command.ErasedSession{Describe("large", new(session(i)), erasedAt)}, erasedAt))
	}
	listed, err := lost.SessionsIn("large", lost.searchAll)
	must(err)
	if size := Bytes(listed...); size > 10*count {
		t.Errorf("the list takes %d bytes", size)
	}
	for line := range InParts(listed, 4400) {
		must(restored.BuryHomeless(line, erasedAt))
	}
	inherited, err := restored.Homeless(restored.searchAll)
	must(err)
	must(added.BuryHomeless(inherited, added.Now))

	for name, set := range map[string]Set{"restored": restored, "added": added} {
		must(set.BuryRoom("large", erasedAt))
		r := &Registration{Place: Place{Room: "large", Home: true, Key: "lane"}, Proposed: set.Now}
		for i := range 2 * count {
			r.Sessions = append(r.Sessions, session(i))
		}
		found, err := set.Screen(r)
		if must(err); len(found.Void) != count || slices.Max(found.Void) != count-1 {
			t.Errorf("the %s shard keeps out %d sessions", name, len(found.Void))
		}
	}
}
