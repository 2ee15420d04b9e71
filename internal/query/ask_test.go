package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

func mustTime(t testing.TB, text string) time.Time {
	t.Helper()
	at, err := time.Parse("2006-01-02T15:04", text)
	if err != nil {
		t.Fatal(err)
	}
	return at
}

// enrol reads lines of "room | participant | name | joined | left", with times in UTC.
func enrol(t testing.TB, rooms *offline.Rooms, lines string) {
	t.Helper()
	for line := range strings.Lines(lines) {
		f := strings.Split(line, "|")
		for i := range f {
			f[i] = strings.TrimSpace(f[i])
		}
		s := report.Session{ID: f[1] + "@" + f[3], Participant: f[1], Name: f[2], JoinedAt: mustTime(t, f[3]).UnixMilli()}
		if f[4] != "" {
			s.LeftAt = mustTime(t, f[4]).UnixMilli()
		}
		if err := rooms.AddSession(f[0], &s); err != nil {
			t.Fatal(err)
		}
	}
}

// TestAsk shows how each ticket is read. Rewrite the scripts with -rewrite.
func TestAsk(t *testing.T) {
	datadriven.Walk(t, "testdata/asks", func(t *testing.T, path string) {
		rooms := offline.New(offline.Options{LaneSize: 3})
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "sessions" {
				enrol(t, rooms, d.Input)
				return ""
			}
			var now, tz, chosen string
			d.ScanArgs(t, "now", &now)
			d.MaybeScanArgs(t, "tz", &tz)
			d.MaybeScanArgs(t, "participant", &chosen)
			agent := query.New(rooms, func() time.Time { return mustTime(t, now) })
			var out strings.Builder
			for text := range strings.SplitSeq(d.Input, "\n") {
				v, err := agent.Ask(t.Context(), text, tz, query.Options{Participant: chosen})
				if err == nil {
					fmt.Fprintf(&out, "%s\n  => %s\n", text, v.Reading.Text)
					continue
				}
				refused := apierr.From(err)
				fmt.Fprintf(&out, "%s\n  %s: %s", text, refused.Code, refused.Message)
				for _, c := range append(refused.Candidates, refused.Suggestions...) {
					fmt.Fprintf(&out, " [%s]", c.Participant)
				}
				for _, c := range refused.Choices {
					fmt.Fprintf(&out, "\n    [%s]", c.Text)
				}
				out.WriteString("\n")
			}
			return out.String()
		})
	})
}

func TestACommonNameInAKeynoteIsRefusedAndARareOneFound(t *testing.T) {
	rooms := offline.New(offline.Options{})
	for i := range 3000 {
		enrol(t, rooms, fmt.Sprintf("1 | u-%d | Anna N%d | 2027-01-04T20:00 | 2027-01-04T21:00", i, i))
	}
	_, err := rooms.Service().Ask(t.Context(), "Anna, room 1, 20:14", "", query.Options{})
	if !apierr.Is(err, apierr.Ambiguous) || len(apierr.From(err).Candidates) != 20 || !strings.Contains(err.Error(), "over") {
		t.Errorf("got %v, want a refusal with 20 of the many", err)
	}
	v, err := rooms.Service().Ask(t.Context(), "Anna N2999, room 1, 20:14", "", query.Options{})
	if err != nil || v.Reading.Participant != "u-2999" {
		t.Errorf("got %+v, %v, want u-2999", v, err)
	}
}

func FuzzAsk(f *testing.F) {
	rooms := offline.New(offline.Options{LaneSize: 2})
	enrol(f, rooms, `7731 | u-1 | Anna Kowalska | 2027-01-01T00:00 | 2027-01-05T00:00
		7731 | u-2 | 王伟 | 2027-01-04T20:00 |
		all-hands | 17 | Anna Nowak | 2027-01-04T20:00 | 2027-01-04T21:00`)
	now := mustTime(f, "2027-01-04T22:00")
	agent := query.New(rooms, func() time.Time { return now })
	for _, seed := range []string{
		"Anna, room 7731, around 20:14", "room #7731, Anna K. says it froze about 20.14 yesterday", "王伟 7731 5 minutes ago",
		"u-1 all-hands 4 Jan 2027 8:10-8:20pm CET", "17 room \"all-hands\" 2027-01-04T20:14:00+01:00", "anna's 7731 last sat 01/04 noon",
	} {
		f.Add(seed)
	}
	for _, ticket := range labelledTickets(f, "testdata/tickets/*.jsonl") {
		f.Add(ticket.Text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		v, err := agent.Ask(t.Context(), text, "Europe/Berlin", query.Options{})
		switch {
		case apierr.Is(err, apierr.Internal):
			t.Fatal(err)
		case err != nil:
			for _, c := range apierr.From(err).Choices {
				if _, err := agent.Verdict(t.Context(), c.Room, c.Participant, clock.Span{From: c.From, To: c.To}, query.Options{}); err != nil {
					t.Fatalf("the choice %s: %v", c.Text, err)
				}
			}
		case v.Reading.To <= v.Reading.From || v.Reading.To-v.Reading.From > query.MaxSpan:
			t.Fatalf("read as %s", v.Reading.Text)
		}
	})
}
