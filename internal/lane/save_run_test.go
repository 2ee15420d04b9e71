package lane_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/report"
)

// galleryReport is that of a sender who takes in so many tracks. Now and then one has a loss, or the sender's own stops.
func galleryReport(rng *rand.Rand, seq int64, tracks int) *report.Report {
	end := start + (seq+1)*1000 + rng.Int64N(5)
	asked := start + seq/12*12_000
	r := &report.Report{
		Seq: seq, T: end, Dur: report.N(1000 + 400*(rng.IntN(30)/29)), Relay: "fra-3", Clock: []report.Exchange{{Sent: asked, Server: asked + 20, Received: asked + 40}},
		Sent: []report.Sent{{Track: "mic", Kind: report.Audio, Packets: report.N(50 * min(1, rng.IntN(40)))}},
	}
	for i := range tracks {
		lost := 30 * (rng.IntN(20*tracks) / (20*tracks - 1))
		r.Received = append(r.Received, report.Received{
			Track: fmt.Sprint("mic-", i), From: fmt.Sprint("u-", i), Kind: report.Audio, Packets: report.N(110 + rng.IntN(30)), Lost: report.N(lost), ConcealedMs: report.N(20 * lost),
		})
	}
	return r
}

// sealedContent is all that a seal takes from a lane and its votes.
func sealedContent(t *testing.T, l *lane.Lane, book *votes.Book) []any {
	book.Flush()
	stretch := l.Seal()
	windows, err := stretch.Windows().AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	content := []any{l.Snapshot().State(), windows, stretch.Ends(), stretch.Reports(), stretch.IsGallery(), book.Seal().Blocks()}
	var projector account.Projector
	for _, series := range stretch.PackedSessions() {
		for i := range series {
			projected := series[i].Projected(&projector)
			content = append(content, series[i].Layout.Report(series[i].Decode(new(report.Row))), series[i].At, projected.Layout.Encoded, bytes.Clone(projected.Bytes))
		}
	}
	return content
}

func TestARunIsSavedAsItsRowsWouldBeInAFractionOfTheMemory(t *testing.T) {
	for _, tracks := range []int{0, 3, 40} {
		rng := rand.New(rand.NewPCG(uint64(tracks), 5))
		byRow, byRun, books := lane.New(0, start), lane.New(0, start), [2]*votes.Book{votes.NewBook(), votes.NewBook()}
		session := nthSession(0, start)
		session.Tags = report.NewTags(map[string]string{"network": "AS3320"})
		for i, l := range []*lane.Lane{byRow, byRun} {
			l.Register(session, start)
			l.VoteAs(books[i].Voter(1, false))
		}
		var packer report.Packer
		var scratch lane.Scratch
		var row report.Row
		for seq := range int64(600) {
			r := galleryReport(rng, seq, tracks+int(seq/200))
			r.Last = report.FlagIf(seq == 599)
			if tracks == 3 {
				r.Sent = nil // a viewer's healthy rows are not read at all
			}
			save(t, byRow, 0, r)
			row.Set(r)
			packer.Add(row.Append(nil))
			if seq%10 != 9 {
				continue
			}
			if err := byRun.SetLayout(0, report.AppendLayout(nil, r)); err != nil {
				t.Fatal(err)
			}
			run := packer.Append(nil)
			if saved, again := byRun.SaveRun(0, run, &scratch), byRun.SaveRun(0, run, &scratch); saved != 10 || again != 0 {
				t.Fatalf("%d tracks: the run up to %d saves %d reports, and then %d", tracks, seq, saved, again)
			}
		}
		if rows, runs := byRow.Open().Bytes(), byRun.Open().Bytes(); 2*runs > rows {
			t.Errorf("%d tracks: runs take %d bytes, and rows %d", tracks, runs, rows)
		}
		if !reflect.DeepEqual(sealedContent(t, byRow, books[0]), sealedContent(t, byRun, books[1])) {
			t.Errorf("%d tracks: the lanes differ", tracks)
		}
	}
}

func TestRunsOfAClockThatStepsLeaveTheLaneAsTheirRowsDo(t *testing.T) {
	runs := 0
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 9))
		byRow, byRun := lane.New(0, start), lane.New(0, start)
		byRow.Register(nthSession(0, start), start)
		byRun.Register(nthSession(0, start), start)
		var packer report.Packer
		var row report.Row
		for reports := range slices.Chunk(history(rng), 3+rng.IntN(10)) {
			for _, r := range reports {
				save(t, byRow, 0, r)
				row.Set(r)
				packer.Add(row.Append(nil))
			}
			if err := byRun.SetLayout(0, report.AppendLayout(nil, reports[0])); err != nil {
				t.Fatal(err)
			}
			if byRun.SaveRun(0, packer.Append(nil), new(lane.Scratch)) > 0 {
				runs++
			} else {
				for _, r := range reports {
					save(t, byRun, 0, r)
				}
			}
			if byRun.Holding(0) != byRow.Holding(0) || !reflect.DeepEqual(byRun.Ledger(0), byRow.Ledger(0)) {
				t.Fatalf("seed %d: the lanes differ after the run from seq %d", seed, reports[0].Seq)
			}
		}
	}
	if runs < 500 {
		t.Errorf("only %d runs were saved whole", runs)
	}
}
