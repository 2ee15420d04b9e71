package outbox

import (
	"bytes"
	"testing"

	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

func TestEachServerGetsTheLayoutsThatItTakes(t *testing.T) {
	var o Outbox
	var reports []report.Report
	for seq := range int64(9) {
		r := nth(seq)
		r.Connection, r.UnheardMs = report.Connection(seq%3), report.N(seq*1000)
		o.Add(new(Scratch), &r, 0)
		reports = append(reports, r)
	}
	for _, layouts := range []uint64{0, report.LayoutVersion, 0} {
		o.Hello(nil, "token", 0)
		_ = o.Handle(&wire.Frame{Kind: wire.Welcome, Layouts: layouts}, 0, ignore)
		var want []byte
		encoder := wire.Encoder{Layouts: layouts}
		for i := range reports {
			want = encoder.Append(want, &reports[i])
		}
		if got := o.Append(nil, false, 0); !bytes.Equal(got, want) {
			t.Errorf("layouts %d:\n got %x\nwant %x", layouts, got, want)
		}
	}
}
