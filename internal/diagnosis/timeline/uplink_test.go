package timeline

import (
	"strconv"
	"testing"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

func TestASenderWithEverNewIDsHasBoundedLists(t *testing.T) {
	grid, err := NewGrid(clock.Span{From: 1000, To: 601_000}, 0)
	if err != nil {
		t.Fatal(err)
	}
	var reports []account.Placed
	for seq := range int64(600) {
		id := strconv.FormatInt(seq, 10)
		r := report.Report{Seq: seq, Relay: id, Sent: []report.Sent{{Track: id, Kind: report.Audio}}}
		reports = append(reports, account.Placed{Report: r, At: clock.Placement{End: 1000 + seq*1000}})
	}
	if u := UplinkOf(grid, &report.Session{}, reports); len(u.Off) != maxListed || len(u.Relays) != maxListed || u.Reports[599] != 1 {
		t.Errorf("%d tracks and %d relays, and %d reports in the last step", len(u.Off), len(u.Relays), u.Reports[599])
	}
}

func TestRelaysThatAreNotListedStillCount(t *testing.T) {
	grid, err := NewGrid(clock.Span{From: 1000, To: 2000}, 0)
	if err != nil {
		t.Fatal(err)
	}
	var series []window.Series
	for i := range maxRelays + 10 {
		series = append(series, window.Series{Stream: window.Stream{Kind: report.Audio}, Relay: strconv.Itoa(i), Cells: []window.Cell{{WatchedMs: 1000}}})
	}
	m := NewCrowd(grid, &window.Grid{Span: grid.Span}, series).Media(nil, true)
	if track := m.Tracks[0]; len(m.Relays) != maxRelays || len(track.Relays) != maxRelays || m.MoreRelays != 10 || track.Watching[0] != len(series) {
		t.Errorf("%d relays and %d more, and %d watching", len(m.Relays), m.MoreRelays, track.Watching[0])
	}
}
