package main

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/apiclient"
)

// With --as trial, none of the old nodes need have answered.
func TestInitSaysThatAClusterStillRunsOnlyIfItHasSeenThat(t *testing.T) {
	for _, running := range [][]string{nil, {"a:7700"}} {
		said := explainFounding(&apiclient.Founding{Trial: true, StillRunning: running})
		if !strings.Contains(said, "as a trial") || strings.Contains(said, "still runs on "+strings.Join(running, "")) != (running != nil) {
			t.Errorf("having seen %v, init says: %s", running, said)
		}
	}
}
