package lane_test

import (
	"bytes"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

func TestBlankingANameTakesTheLeftReasonFromEveryStoredRecord(t *testing.T) {
	w, now := &twin{Lane: lane.New(0, start)}, int64(start)
	leave := func(n int, reason string) {
		s := nthSession(n, start)
		s.LeftAt, s.Remark = start+1, report.Remark{LeftReason: reason, Measured: report.False}
		w.Register(s, now)
	}
	depart := func() {
		now += 60_000
		w.Advance(watermark.LogTime{Now: now, Overdue: now - 4000})
		w.seal(w.Lane)
	}
	for n, reason := range []string{"Anna has departed", "Anna is seated again", "Anna was replaced", "removed", "removed", "removed"} {
		leave(n, reason)
	}
	depart()
	if seated := w.SeatedSessions(); seated != 0 {
		t.Fatalf("%d have not departed", seated)
	}
	leave(2, "Anna has departed twice")
	depart()
	leave(1, "")
	w.seal(w.Lane)
	w.Lane = w.restart(t)

	w.BlankNames([]uint32{0, 1, 2})
	w.seal(w.Lane)
	restarted := w.restart(t)
	if stored := slices.Concat(w.stored.Roster, w.stored.Departed, w.writing.State().Sessions); bytes.Contains(stored, []byte("Anna")) {
		t.Errorf("the checkpoint has %q", stored)
	}
	for slot, s := range restarted.Sessions() {
		if erased := slot < 3; (s.LeftReason == "") != erased || !s.Unmeasured() || s.LeftAt != start+1 {
			t.Errorf("slot %d has %+v", slot, s)
		}
	}
}
