package account_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/report"
)

func randomRows(t *testing.T, random *rand.Rand) (rows account.Rows) {
	for seq := range int64(random.IntN(40)) {
		r := report.Report{Seq: seq, T: 1_800_000_000_000 + 1000*seq, RTT: report.N(random.IntN(200))}
		if random.IntN(3) > 0 {
			sent := 1_800_000_000_000 - random.Int64N(2)
			r.Clock = []report.Exchange{{Sent: sent - 20, Server: sent - 10, Received: sent}}
		}
		for _, track := range []string{"a", "b", "c"}[:random.IntN(4)] {
			r.Sent = append(r.Sent, report.Sent{Track: track, Kind: report.Audio, Packets: report.N(random.IntN(60))})
			r.Received = append(r.Received, report.Received{Track: track, From: "host", Kind: report.Video, Lost: report.N(random.IntN(9))})
		}
		layout, err := report.ParseLayout(report.AppendLayout(nil, &r))
		if err != nil {
			t.Fatal(err)
		}
		var row report.Row
		row.Set(&r)
		rows = append(rows, account.Row{Layout: layout, Bytes: row.Append(nil)})
	}
	return rows
}

func TestAUsedMemoryUnpacksAsTheHeapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		memory := account.NewMemory()
		var got, want [][]account.Placed
		for range 1 + random.IntN(4) {
			rows := randomRows(t, random)
			got, want = append(got, rows.UnpackIn(memory)), append(want, rows.Unpack())
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		memory.Release()
	}
}
