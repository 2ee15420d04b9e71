package offline_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
)

// An operator who is told that a relay's incident has ended must hear that the fault goes on.
func TestAFaultThatOutlastsTheLongestIncidentGoesOnAsAnother(t *testing.T) {
	const from, until = 40, 16_000
	var calls []shaped
	for i := range 4 {
		calls = append(calls, shaped{id: fmt.Sprint("call-", i), opened: sliceStart, people: 2, seconds: until + 60, got: lossWhile(func(s int) bool { return s >= from && s < until })})
	}
	found, times := incidentsOf(t, calls...)
	slices.Reverse(found)
	covered := int64(sliceStart + from*1000)
	for _, i := range found {
		if i.Start != covered || i.End-i.Start > incident.LongestMs {
			t.Fatalf("the incidents do not follow each other: %s", times)
		}
		covered = i.End
	}
	if covered != sliceStart+until*1000 || len(found) > 5 {
		t.Errorf("the fault lasts until %d s, and the incidents are %s", until, times)
	}
}

func TestALongFaultOfHalfOfARelaysRoomsIsOneIncident(t *testing.T) {
	var calls []shaped
	for i := range 12 {
		calls = append(calls, shaped{id: fmt.Sprint("call-", i), opened: sliceStart, people: 5, seconds: 500, got: lossWhile(func(s int) bool { return i < 6 && s >= 40 && s < 440 })})
	}
	if found, times := incidentsOf(t, calls...); len(found) != 1 || found[0].End != sliceStart+440_000 {
		t.Errorf("the fault lasts from 40 to 440 s, and the incidents are %s", times)
	}
}
