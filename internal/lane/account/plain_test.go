package account_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

func TestAPlainRowIsProjectedAsAnyOther(t *testing.T) {
	d := rand.New(rand.NewPCG(1, 0))
	maybe := func(most int) report.Num { return report.N(d.IntN(most)) * report.Num(d.IntN(2)) }
	var quick, usual account.Projector
	for range 2000 {
		r := report.Report{Seq: d.Int64N(1000), T: 1 << 40, RTT: maybe(300), UplinkKbps: maybe(3000), Responses: maybe(3), UnheardMs: maybe(300)}
		for range d.IntN(3) {
			r.Sent = append(r.Sent, report.Sent{Track: "cam", Kind: report.Video, Packets: maybe(300), Kbps: maybe(3000)})
		}
		paused := d.IntN(12)
		for i := range 6 + d.IntN(6) {
			t := report.Received{Track: string(rune('a' + i)), From: "u", Kind: report.Audio, Packets: report.N(1 + d.IntN(300)), Lost: maybe(1), Jitter: maybe(300)}
			if i < paused && d.IntN(2) == 0 {
				t.WasPaused = report.True
			} else if i < paused {
				t.Paused, t.Packets = report.True, maybe(1)
			}
			r.Received = append(r.Received, t)
		}
		layout, err := report.ParseLayout(report.AppendLayout(nil, &r))
		if err != nil {
			t.Fatal(err)
		}
		var row report.Row
		row.Set(&r)
		whole := account.Row{Layout: layout, Bytes: row.Append(nil)}
		if values, _ := row.Head.Decode(whole.Bytes); !summary.PlainSieve(layout, nil).Passes(values) {
			t.Fatalf("%+v is not plain", r)
		}
		if got, want := quick.Plain(whole), usual.Row(whole); got.Layout.Encoded != want.Layout.Encoded || !bytes.Equal(got.Bytes, want.Bytes) {
			t.Fatalf("%+v becomes %x, and should be %x", r, got.Bytes, want.Bytes)
		}
	}
}
