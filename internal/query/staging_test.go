package query

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

func TestViewersWhoAreReadAsWitnessesDoNotJoinTheStage(t *testing.T) {
	accountOf := func(participant string, sent ...report.Sent) scan.Packed {
		r := report.Report{T: 1000, Sent: sent}
		layout, err := report.ParseLayout(report.AppendLayout(nil, &r))
		if err != nil {
			t.Fatal(err)
		}
		var row report.Row
		row.Set(&r)
		return scan.Packed{Session: report.Session{Participant: participant}, Rows: account.Rows{{Layout: layout, Bytes: row.Append(nil)}}}
	}
	lanes := func(*scan.Question) (*scan.Answer, error) {
		return &scan.Answer{Accounts: scan.Accounts{accountOf("host", report.Sent{Track: "mic", Kind: report.Audio}), accountOf("viewer")}}, nil
	}
	var noted []string
	room := staging{foreseen{rounds: lanes}, func(senders []string) { noted = senders }}
	if _, err := room.Round(rules.Question{People: []string{"host", "viewer", "unheard"}}); err != nil {
		t.Fatal(err)
	}
	if want := []string{"host", "unheard"}; !slices.Equal(noted, want) {
		t.Errorf("the stage is %v, want %v", noted, want)
	}
}
