package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/report"
)

func TestIndexesFollowJoins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var r Roster
	var ids []string
	for range 50 {
		for range random.IntN(8) {
			id := fmt.Sprint("s-", random.IntN(400))
			if _, added := r.Add(report.Session{ID: id, Participant: "u-1", Name: "Ánna Anna " + id}); added {
				ids = append(ids, id)
			}
		}
		slices.Sort(ids)
		var got []string
		for _, slot := range r.ByID() {
			got = append(got, r.Session(slot).ID)
		}
		if !slices.Equal(got, ids) {
			t.Fatalf("ByID gives %v, want %v", got, ids)
		}
		if !slices.Equal(slices.Collect(r.InOrder()), r.ByID()) {
			t.Fatal("InOrder differs from ByID")
		}
		var annas []uint32
		for _, called := range r.Names().With("anna") {
			annas = slices.AppendSeq(annas, r.Names().Bearers(called.Name))
		}
		if len(annas) != len(ids) || len(r.Of("u-1")) != len(ids) {
			t.Fatalf("of %d sessions, %d are found by name and %d by participant", len(ids), len(annas), len(r.Of("u-1")))
		}
	}
}

func TestASecondRegistrationChangesOnlyLeftAt(t *testing.T) {
	var r Roster
	r.Add(report.Session{ID: "s", Participant: "u-1", JoinedAt: 5})
	slot, added := r.Add(report.Session{ID: "s", Participant: "u-2", JoinedAt: 6, LeftAt: 9})
	if got, want := r.Session(slot), (report.Session{ID: "s", Participant: "u-1", JoinedAt: 5, LeftAt: 9}); added || got != want {
		t.Errorf("got %+v, added %v; want %+v", got, added, want)
	}
}

// Ids share long beginnings and differ late, and some texts need two bytes for their length.
func TestARestoredRosterFindsEverySession(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 3))
		r, want := &Roster{}, map[string]report.Session{}
		for range random.IntN(3000) {
			s := report.Session{
				ID:          strings.Repeat("ab", random.IntN(1+int(seed)*3)) + strings.Repeat("\x00", random.IntN(2)) + fmt.Sprint(random.IntN(900)),
				Participant: fmt.Sprint("u", random.IntN(700)), Name: strings.Repeat("n", random.IntN(200)), Role: report.Host,
				JoinedAt: 1 + random.Int64N(1<<40),
			}
			s.LeftAt = random.Int64N(2) * (s.JoinedAt + random.Int64N(3))
			if want[s.ID].ID == "" {
				want[s.ID] = s
				r.Add(s)
			}
			if random.IntN(500) == 0 {
				r = restored(t, r)
			}
		}
		r, stays := restored(t, r), 0
		if !slices.Equal(slices.Collect(r.InOrder()), r.ByID()) {
			t.Fatalf("seed %d: InOrder differs from ByID", seed)
		}
		if ids := slices.Sorted(maps.Keys(want)); !slices.EqualFunc(r.ByID(), ids, func(slot uint32, id string) bool { return r.ID(slot) == id }) {
			t.Fatalf("seed %d: ByID is out of order", seed)
		}
		for id, s := range want {
			slot, known := r.Slot(id)
			if !known || r.Session(slot) != s || !slices.Contains(r.Of(s.Participant), slot) || r.Hashes()[slot] != Hash(id, s.Participant) {
				t.Fatalf("seed %d: %+v is found as %+v (%v), its participant's slots being %v", seed, s, r.Session(slot), known, r.Of(s.Participant))
			}
		}
		for participant := range 701 {
			stays += len(r.Of(fmt.Sprint("u", participant)))
		}
		if _, known := r.Slot("nobody"); known || stays != len(want) {
			t.Errorf("seed %d: %d sessions are found by participant, of %d; a stranger is known: %v", seed, stays, len(want), known)
		}
	}
}

func restored(t *testing.T, r *Roster) *Roster {
	t.Helper()
	again, err := Restore(r.Records(), r.Len())
	if err != nil {
		t.Fatal(err)
	}
	for slot := range uint32(r.Len()) {
		again.Amend(slot, r.Stay(slot).LeftAt, r.Remark(slot))
	}
	return again
}

func FuzzRestore(f *testing.F) {
	var r Roster
	r.Add(report.Session{ID: "s", Participant: "u", Name: strings.Repeat("n", 130), JoinedAt: 5, LeftAt: 9})
	r.Add(report.Session{ID: "t", Participant: "u", JoinedAt: 3})
	f.Add(r.Records(), r.Len())
	f.Fuzz(func(t *testing.T, records []byte, sessions int) {
		r, err := Restore(records, sessions)
		if err != nil {
			return
		}
		for _, slot := range r.ByID() {
			if s := r.Session(slot); !slices.Contains(r.Of(s.Participant), slot) {
				t.Errorf("%+v is not among its participant's sessions", s)
			}
		}
	})
}

func TestTheFirstRegistrationsTagsStandAndAreStored(t *testing.T) {
	// A value that spells a role must not put its session on the stage.
	tagged := report.Session{ID: "a", Participant: "u", Role: report.Viewer, JoinedAt: 5, Tags: report.NewTags(map[string]string{"plan": "host", "network": "AS1"})}
	sessions := []report.Session{tagged, {ID: "b", Participant: "v", JoinedAt: 3}, {ID: "c", Participant: "w", Role: report.Host, JoinedAt: 4, Tags: tagged.Tags}}
	var r Roster
	for _, s := range sessions {
		r.Add(s)
		s.Tags = report.NewTags(map[string]string{"network": "AS2"})
		r.Add(s)
	}
	stored, err := Restore(r.Records(), r.Len())
	if err != nil {
		t.Fatal(err)
	}
	for slot, want := range sessions {
		if got := stored.Session(uint32(slot)); got != want {
			t.Errorf("slot %d has %+v, not %+v", slot, got, want)
		}
	}
	if stage := stored.Stage(); len(stage) != 1 || stage[0] != 2 {
		t.Errorf("the stage is %v", stage)
	}
}
