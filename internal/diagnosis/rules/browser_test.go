package rules_test

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"os"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

func readRecording(t *testing.T, path string) (accounts []account.Account) {
	t.Helper()
	file := must(os.Open(path))(t)
	defer func() { _ = file.Close() }()
	var sessions []report.Session
	reports := map[string][]report.Report{}
	for lines := bufio.NewScanner(must(gzip.NewReader(file))(t)); lines.Scan(); {
		var s report.Session
		if err := report.Unmarshal(lines.Bytes(), &s); err != nil {
			t.Fatal(err)
		}
		if s.Participant != "" {
			sessions = append(sessions, s)
		} else {
			reports[s.ID] = append(reports[s.ID], must(report.ParseJSON(lines.Bytes()))(t))
		}
	}
	for _, s := range sessions {
		slices.SortFunc(reports[s.ID], func(a, b report.Report) int { return cmp.Compare(a.Seq, b.Seq) })
		accounts = append(accounts, place(s, reports[s.ID]))
	}
	return accounts
}

// A starved browser's round trip jumps to 730 ms, and its limited stays none. Only its late timer tells it from a full link.
func TestStarvedChromiumIsTheDevice(t *testing.T) {
	first, second := clock.Span{From: 1799109904417, To: 1799109920662}, clock.Span{From: 1799110511171, To: 1799110527441}
	for _, c := range []struct {
		recording    string
		span         clock.Span
		person, want string
	}{
		{"starved-viewer", first, "anna", "viewer device anna"},
		{"starved-viewer", first, "ben", "none"},
		{"starved-sender", first, "anna", "sender device host"},
		{"starved-sender", first, "host", "sender device host"},
		{"starved-sender-on-grid", second, "anna", "sender device host"},
		{"starved-sender-on-grid", second, "host", "sender device host"},
	} {
		v := judgeEveryWay(t, readRecording(t, "testdata/"+c.recording+".jsonl.gz"), c.person, c.span)
		if got := blame(v.Blame); got != c.want {
			t.Errorf("%s, %s: %s, want %s", c.recording, c.person, got, c.want)
		}
	}
}
