package query_test

import (
	"context"
	"testing"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// start is when the test room opens. It is on a whole minute.
const start = 1_799_093_520_000

func at(second int64) int64 { return start + second*1000 }

// talk is room 1: a host whom Anna, Bob and Cleo watch for 100 s. Cleo is on a relay of her own.
type talk struct {
	// edit may change a report, or return false to leave it out.
	edit func(who string, second int64, line *recording.Line) bool
}

func (k talk) rooms(t testing.TB) *offline.Rooms {
	t.Helper()
	return k.lasting(t, 100)
}

func (k talk) lasting(t testing.TB, seconds int64) *offline.Rooms {
	t.Helper()
	rooms := offline.New(offline.Options{LaneSize: 2})
	for _, who := range []string{"Anna", "Bob", "Cleo", "Hal"} {
		s := report.Session{ID: "s-" + who, Participant: "u-" + who, Name: who, Role: report.Viewer, JoinedAt: start}
		if who == "Hal" {
			s.Role = report.Host
		}
		if err := rooms.AddSession("1", &s); err != nil {
			t.Fatal(err)
		}
		for second := range seconds {
			line := recording.Line{Room: "1", IsReport: true, Session: s, Report: healthy(s.Role, second)}
			if who == "Cleo" {
				line.Report.Relay = "r2"
			}
			if k.edit != nil && !k.edit(who, second, &line) {
				continue
			}
			if err := rooms.Add(&line); err != nil {
				t.Fatal(err)
			}
		}
	}
	return rooms
}

// healthy is the report on the second that starts at at(second), from a clock that is 2 s fast.
func healthy(role report.Role, second int64) report.Report {
	end := at(second + 1)
	r := report.Report{
		Seq: second, T: end + 2000, Relay: "r1", RTT: report.N(30), UplinkKbps: report.N(10), Last: report.FlagIf(second == 99),
		Clock: []report.Exchange{{Sent: end + 1990, Server: end, Received: end + 2010}},
	}
	zero := report.N(0)
	if role == report.Host {
		r.UplinkKbps, r.UnheardMs = report.N(900), zero
		r.Sent = []report.Sent{{Track: "cam", Kind: report.Video, Packets: report.N(90), Lost: zero, Frames: report.N(30), Kbps: report.N(850)}}
		return r
	}
	r.Received = []report.Received{{
		Track: "cam", From: "u-Hal", Kind: report.Video, Packets: report.N(90), Lost: zero,
		FramesReceived: report.N(30), FramesDecoded: report.N(30), Freezes: zero, FreezeMs: zero,
	}}
	return r
}

// tampered lets a test change each round's answer, as a live room would.
type tampered struct {
	query.Rooms
	change func(q *scan.Question, a *scan.Answer) error
}

type askFunc func(context.Context, *scan.Question) (*scan.Answer, error)

func (f askFunc) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	return f(ctx, q)
}

func (r tampered) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.Rooms.Open(ctx, id)
	return askFunc(func(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
		answer, err := room.Ask(ctx, q)
		if err != nil {
			return nil, err
		}
		return answer, r.change(q, answer)
	}), err
}
