package check

import (
	"testing"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// No mutant of the server can stand in for a library's bugs.
func TestAClientLibrarysMistakesAreCaught(t *testing.T) {
	line := func(seq, mark int64) record.Line {
		return record.Line{Session: "s", Seq: seq, Mark: mark, Hash: uint32(mark)}
	}
	for name, c := range map[string]struct {
		lines  []record.Line
		gaveUp string
		broken int
	}{
		"all there":                 {[]record.Line{line(0, 1), line(1, 2)}, "", 0},
		"more than it had heard of": {[]record.Line{line(0, 1), line(1, 2), {Session: "s", Seq: 2, Last: true}}, "", 0},
		"emptied":                   {[]record.Line{line(0, 1), line(1, 0)}, "", 1},
		"with other counts":         {[]record.Line{line(0, 1), {Session: "s", Seq: 1, Mark: 2, Hash: 7}}, "", 1},
		"saved, and missing":        {[]record.Line{line(0, 1)}, "", 1},
		"there twice":               {[]record.Line{line(0, 1), line(1, 2), line(1, 2)}, "", 1},
		"sent again as a new one":   {[]record.Line{line(0, 1), line(1, 1)}, "", 1},
		"given up on":               {[]record.Line{line(0, 1), line(1, 2)}, "it dropped reports", 1},
	} {
		h := &history{events: []*record.Event{
			{Kind: record.Script, Lines: []record.Line{line(0, 1), line(1, 2)}},
			{Kind: record.Library, Session: "s", End: 10, Ack: record.Ack{Saved: 2}, Error: c.gaveUp},
			{Kind: record.LibraryExport, Status: 200, Start: 20, End: 30, Sessions: []report.Session{{ID: "s"}}, Lines: c.lines},
		}}
		result := &Result{Checked: map[Promise]int{}, Broken: map[Promise][]string{}, Counts: map[string]int{}}
		(&checker{history: h, Result: result, Options: Options{}}).library()
		if len(result.Broken[Clients]) != c.broken {
			t.Errorf("%s: %q", name, result.Broken[Clients])
		}
	}
}
