package query_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// The peers whose round trips a ticket reads are more than the first round has room for, and would push the senders out of it.
func TestSampledViewersAreNotTakenForSenders(t *testing.T) {
	rooms := talk{func(who string, second int64, line *recording.Line) bool {
		switch r := &line.Report; {
		case second < 25 || second >= 33:
		case who == "Hal":
			r.Sent[0].Lost, r.RTT = report.N(60), report.N(400)
		default:
			r.Received[0].Lost, r.Received[0].FramesReceived, r.Received[0].FramesDecoded = report.N(60), report.N(0), report.N(0)
		}
		return true
	}}.rooms(t)
	var read [][]string
	d := query.New(tampered{rooms, func(q *scan.Question, _ *scan.Answer) error {
		if q.Accounts != nil {
			read = append(read, q.Accounts.Participants)
		}
		return nil
	}}, rooms.End)
	for range 2 {
		read = nil
		if v, err := d.Verdict(t.Context(), "1", "u-Cleo", asked, query.Options{}); err != nil || v.Culprit != "u-Hal" {
			t.Fatalf("got %v, %v", v, err)
		}
	}
	if want := [][]string{{"u-Cleo", "u-Hal"}, {"u-Anna", "u-Bob"}}; !slices.EqualFunc(read, want, slices.Equal) {
		t.Errorf("the second ticket read %v, want %v", read, want)
	}
}
