package scan

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

func sampleAccounts() []account.Account {
	placed := func(seq int64, relay string) account.Placed {
		return account.Placed{At: clock.Placement{End: 9000 + seq, Err: 30}, Report: report.Report{
			Seq: seq, T: 7000, Relay: relay, RTT: report.Thousandths(38_500), Clock: []report.Exchange{{Sent: 1, Server: 2, Received: 3}},
			Received: []report.Received{{Track: "cam", From: "u-1", Kind: report.Video, Lost: report.N(-seq)}},
		}}
	}
	return []account.Account{
		{Session: report.Session{ID: "s-1", Participant: "u-2", Name: "Zoë", Role: report.Host, JoinedAt: 5}, Reports: []account.Placed{placed(0, "a"), placed(1, "a"), placed(2, "b"), placed(3, "a")}},
		{Session: report.Session{ID: "s-2", Participant: "u-2"}},
		{Session: report.Session{ID: "s-3", Participant: "u-3"}, Reports: []account.Placed{placed(7, "a")}},
	}
}

// packed lists each session's reports backwards, as a lane may hold them in any order.
func packed(t testing.TB, accounts []account.Account) (as Accounts) {
	for _, a := range accounts {
		p := Packed{Session: a.Session}
		for _, r := range slices.Backward(a.Reports) {
			layout, err := report.ParseLayout(report.AppendLayout(nil, &r.Report))
			if err != nil {
				t.Fatal(err)
			}
			var row report.Row
			row.Set(&r.Report)
			p.Rows = append(p.Rows, account.Row{Layout: layout, Bytes: row.Append(nil), At: r.At})
		}
		as = append(as, p)
	}
	return as
}

func TestAccountsSurviveTheirBinaryForm(t *testing.T) {
	encoded, err := packed(t, sampleAccounts()).MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	var got Accounts
	if err := got.UnmarshalBinary(encoded); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(sampleAccounts(), got.Unpack()); diff != "" {
		t.Error(diff)
	}
	if err := got.UnmarshalBinary(encoded[:len(encoded)-1]); err == nil {
		t.Error("accounts that were cut short were read")
	}
}

func FuzzAccounts(f *testing.F) {
	seed, _ := packed(f, sampleAccounts()).MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Accounts
		if first.UnmarshalBinary(encoded) != nil {
			return
		}
		// Unpacking may panic only on a row that does not decode.
		for _, a := range first {
			slices.DeleteFunc(slices.Clone(a.Rows), func(r account.Row) bool { return new(report.Row).Decode(r.Bytes, r.Layout.Columns) != nil }).Unpack()
		}
		again, _ := first.MarshalBinary()
		if err := second.UnmarshalBinary(again); err != nil || !cmp.Equal(first, second) {
			t.Fatalf("%v\n%s", err, cmp.Diff(first, second))
		}
	})
}
