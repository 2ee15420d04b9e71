package lane_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane"
)

func TestWindowsThatAreMadeInSlicesAreThoseMadeAtOnce(t *testing.T) {
	const sessions, seconds, slice = 200, 30, 1000
	atOnce, sliced, passes := newAskedLane(sessions), newAskedLane(sessions), 0
	for seq := range int64(seconds) {
		for slot := range uint32(sessions) {
			r := anchored(seq, start+1000*(seq+1))
			r.Received = hearing(int(seq+int64(slot)) % 7 * 100)
			for _, l := range []*lane.Lane{atOnce.Lane, sliced.Lane} {
				save(t, l, slot, r)
			}
		}
	}
	for sliced.Open().CatchUpBy(slice) {
		passes++
	}
	want, _ := atOnce.Open().Windows().AppendBinary(nil)
	got, _ := sliced.Open().Windows().AppendBinary(nil)
	if most := sessions * seconds / slice; passes < most/2 || passes > most || !slices.Equal(got, want) {
		t.Errorf("%d passes made %d bytes of windows, and one made %d", passes, len(got), len(want))
	}
}
