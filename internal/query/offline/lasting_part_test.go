package offline_test

import (
	"fmt"
	"testing"
)

// Each sender counts the loss as their own, and most of the fault's tickets cannot see it begin or end.
func TestALastingFaultOfPartOfARelayBlamesNoSender(t *testing.T) {
	for _, hit := range []int{4, 6} {
		var calls []shaped
		for i := range 12 {
			got := lossWhile(func(s int) bool { return i < hit && s >= 40 && s < 440 })
			calls = append(calls, shaped{id: fmt.Sprint("call-", i), opened: sliceStart, people: 5, seconds: 500, uplink: true, got: got})
		}
		found, times := incidentsOf(t, calls...)
		for _, i := range found {
			if i.Culprit != "fra-3" {
				t.Fatalf("%d of 12 rooms are hit from 40 to 440 s, and the incidents are %s", hit, times)
			}
		}
		if hit == 6 && (len(found) != 1 || found[0].End != sliceStart+440_000) {
			t.Errorf("half of the rooms are hit from 40 to 440 s, and the incidents are %s", times)
		}
	}
}
