package ticketparse

import (
	"testing"
	"time"
	_ "time/tzdata"
)

// A zone that did not load would fail every ticket that names one of its towns.
func TestEveryTownsZoneIsKnown(t *testing.T) {
	checked := map[string]bool{}
	for zone := range entries("gazetteer.txt") {
		if checked[zone] {
			continue
		}
		checked[zone] = true
		if _, err := time.LoadLocation(zone); err != nil {
			t.Error(err)
		}
	}
	if len(checked) < 300 {
		t.Errorf("the gazetteer has only %d zones", len(checked))
	}
}
