package tombstone

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// keys is a Table that is never searched by prefix.
type keys struct {
	Table
	values map[string]any
}

func (k keys) Put(key string, value any) { k.values[key] = value }

func (k keys) Get(key string, into any) (bool, error) {
	value, found := k.values[key]
	if !found {
		return false, nil
	}
	return true, cborenc.Unmarshal(cborenc.Marshal(value), into)
}

// The keys are spelt out as that version wrote them. Anna's name was erased at 1000, and her room at 2000,
// with a session that was registered ahead to 3000. Chen's name was erased everywhere at 1500.
func TestTheTombstonesOfClusterVersion5StillHold(t *testing.T) {
	sum := func(id string) []byte { return new(sha256.Sum256([]byte(id)))[:16] }
	short := func(id string) uint64 { return binary.LittleEndian.Uint64(sum(id)) }
	names := map[uint64]int64{short("anna"): 1000, short("anna\xffs\xff0"): 1000, short("anna\xffahead\xff3000"): 1000, short(""): 3000}
	for _, one := range []struct {
		session     report.Session
		named, void bool
		// mayBeNew says that the next meeting must keep it, as that version did, since nothing tells it from a new stay.
		mayBeNew bool
	}{
		{session: report.Session{ID: "s", Participant: "anna"}},
		{session: report.Session{ID: "ahead", Participant: "anna", JoinedAt: 3000}},
		{session: report.Session{ID: "dated", Participant: "anna", JoinedAt: 900}, void: true},
		{session: report.Session{ID: "dated", Participant: "chen", JoinedAt: 1400}, void: true},
		{session: report.Session{ID: "left", Participant: "boris", JoinedAt: 1900, LeftAt: 4000}, void: true},
		{session: report.Session{ID: "ahead", Participant: "boris", JoinedAt: 3000, LeftAt: 4000}, void: true, mayBeNew: true},
		{session: report.Session{ID: "guest", Participant: "dora", JoinedAt: 2500, LeftAt: 4000}, void: true, mayBeNew: true},
		{session: report.Session{ID: "new", Participant: "anna"}, named: true},
		{session: report.Session{ID: "new", Participant: "chen", JoinedAt: 3500, LeftAt: 4000}, named: true},
	} {
		for _, where := range []string{"tombstone", "head", "head that has since been erased"} {
			stored := keys{values: map[string]any{"x" + string(sum("weekly")): 2000, "Y" + string(sum("chen")): 1500, "Y": 1500}}
			set := Set{Table: stored, Now: 5000, Horizon: 1}
			one.session.Name = "Some Name"
			r := &Registration{Place: Place{Room: "weekly", Home: true, Key: "lane"}, Sessions: []report.Session{one.session}, Proposed: 5000}
			switch where {
			case "tombstone":
				stored.Put("X"+string(sum("lane")), map[string]any{"At": 3000, "Names": names})
			case "head":
				r.Older, r.Lane = names, &Living{Since: 4000, Find: func(*report.Session) (Stored, error) { return Stored{}, nil }}
			default:
				if err := set.Bequeath(&Place{Room: "weekly", Home: true, Key: "lane", Older: names}, 2000, 0); err != nil {
					t.Fatal(err)
				}
			}
			void := one.void && (r.Lane == nil || !one.mayBeNew)
			found, err := set.Screen(r)
			if err != nil || (r.Sessions[0].Name != "") != one.named || (len(found.Void) > 0) != void {
				t.Errorf("with the names in a lane's %s, %+v gives %+v, %v", where, one.session, found, err)
			}
		}
	}
}

func TestAnErasureOfClusterVersion5SparesAStayInTheNextMeetingsFirstRequest(t *testing.T) {
	set := Set{Table: keys{values: map[string]any{}}, Now: 5000, Horizon: 1}
	set.Table.Put("x"+Hash("weekly"), 2000)
	set.Table.Put("X"+Hash("lane"), map[string]any{"At": 3000, "Names": Names{everyone: 3000}})
	sessions := []report.Session{{ID: "guest", Participant: "dora", JoinedAt: 2500, LeftAt: 4000}, {ID: "host", Participant: "anna", JoinedAt: 2400}}
	found, err := set.Screen(&Registration{Place: Place{Room: "weekly", Home: true, Key: "lane"}, Sessions: sessions, Proposed: 5000})
	if err != nil || len(found.Void) > 0 {
		t.Errorf("the registration gives %+v, %v", found, err)
	}
}
