package lane

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// scramble gives every field a value, so that one that is added to a session but not to its codec fails the test.
func scramble(v reflect.Value, dice *rand.Rand) {
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem() // unexported fields too
	switch {
	case v.CanInt():
		v.SetInt(int64(dice.Uint64()) >> dice.IntN(64))
	case v.CanUint():
		v.SetUint(dice.Uint64())
	case v.Kind() == reflect.Bool:
		v.SetBool(dice.IntN(2) == 0)
	case v.Kind() == reflect.String:
		v.SetString("reason"[:dice.IntN(3)])
	case v.Kind() == reflect.Pointer:
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			scramble(v.Field(i), dice)
		}
	default:
		if n := dice.IntN(3); v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			scramble(v.Index(i), dice)
		}
	}
}

func TestRecordsKeepEveryField(t *testing.T) {
	for seed := range uint64(200) {
		var want, got record
		dice := rand.New(rand.NewPCG(seed, 0))
		scramble(reflect.ValueOf(&want).Elem(), dice)
		if len(want.waiting) > 0 {
			want.loose = &loose{Stamps: make([]clock.Stamp, 1)}
			scramble(reflect.ValueOf(&want.loose.Stamps[0]).Elem(), dice)
		}
		want.layout, want.check, want.profile, want.peakT = int64(uint16(want.layout)), 0, 0, want.latestT()
		written := want
		var out coder
		out.framed(&written, int64(seed))
		in := coder{reading: true, data: out.data}
		in.framed(&got, int64(seed))
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty(), cmp.AllowUnexported(record{}, session{}, loose{}, clock.Bare{})); in.failed || diff != "" {
			t.Fatalf("seed %d: %s", seed, diff)
		}
	}
}

func FuzzRestore(f *testing.F) {
	l := New(0, 0)
	for _, id := range []string{"a", "b", "c"} {
		l.Register(report.Session{ID: id, Participant: id, JoinedAt: 1}, int64(id[0]))
	}
	l.Drop(1, report.SeqRange{3, 4})
	l.Advance(watermark.LogTime{Now: 1000, Overdue: 'b'})
	l.Seal()
	state := l.Snapshot().State()
	f.Add(state.Seated, state.Sessions, l.departed.records)
	f.Fuzz(func(t *testing.T, seated int, sessions, departed []byte) {
		restored, err := Restore(
			&State{Slots: 3, Seated: seated, Sessions: sessions, Lengths: Lengths{Roster: state.Lengths.Roster, Departed: len(departed)}},
			Stored{Roster: l.roster.Records(), Departed: departed})
		for slot := uint32(0); err == nil && slot < 3; slot++ {
			if restored.Ledger(slot) == nil {
				t.Fatalf("slot %d has no ledger", slot)
			}
		}
	})
}
