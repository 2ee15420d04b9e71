package grade

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/report"
)

// omissions take out optional fields that every simulated browser gives.
var omissions = map[string]func(*report.Report){
	"relay":     func(r *report.Report) { r.Relay = "" },
	"clock":     func(r *report.Report) { r.Clock = nil },
	"responses": func(r *report.Report) { r.Responses = 0 },
	"packets": func(r *report.Report) {
		r.Received = slices.Clone(r.Received)
		for i := range r.Received {
			r.Received[i].Packets = 0
		}
	},
	"sent.packets": func(r *report.Report) {
		r.Sent = slices.Clone(r.Sent)
		for i := range r.Sent {
			r.Sent[i].Packets = 0
		}
	},
}

func replayWithout(t *testing.T, sc *scenario.Scenario, field string) *replay {
	t.Helper()
	rooms := offline.New(offline.Options{})
	for _, room := range sc.Rooms() {
		for _, p := range room.People {
			if err := rooms.AddSession(room.Room.ID, &p.Session); err != nil {
				t.Fatal(err)
			}
			for whole := range room.Reports(p) {
				r := *whole
				omissions[field](&r)
				if err := rooms.AddReport(room.Room.ID, p.ID, &r); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	return &replay{Rooms: rooms}
}

func holdWithout(t *testing.T, field, kind string, seed uint64) {
	t.Helper()
	sc := kindsOf(t, kind)[0].Build(seed, scenario.Options{})
	err := replayWithout(t, sc, field).each(t.Context(), casesOf(sc), func(asked truth.Case, v *verdict.Verdict) {
		if v.Side != verdict.Inconclusive && !right(&asked.Truth, v) {
			t.Errorf("%s: the truth is %v, and the verdict [%s] %s", asked.Ticket.Participant, asked.Truth.Blame, v.Branch, v.Sentence)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRoomsWhoseReportsLackAField(t *testing.T) {
	for _, c := range []struct {
		field, kind string
		seed        uint64
	}{
		{"relay", "relay-overload", 1100000},
		{"relay", "one-feed", 1100010},
		{"relay", "own-relay", 1100007},
		{"relay", "relay-dies", 1100000},
		{"relay", "sender-ticket", 1100001},
		{"relay", "own-relay-overload", 1100001},
		{"packets", "slow-encoder", 1100001},
		{"packets", "sfu-stop", 1100011},
		{"packets", "stuck-producer", 1100003},
		{"packets", "stuck-producer", 1100004},
		{"packets", "stuck-consumer", 1100001},
		{"packets", "no-key-frame", 1100011},
		{"packets", "undecodable", 1100007},
		{"packets", "wifi-scan", 1100000},
		{"sent.packets", "unforwarded-silence", 1100000},
		{"sent.packets", "hides-loss", 1100007},
		{"responses", "own-relay", 1100006},
		{"clock", "false-alignment", 1100000},
		{"clock", "false-alignment", 1100004},
		{"clock", "relay-blip", 1100002},
		{"clock", "two-faults", 2400324},
		{"clock", "two-faults", 2400328},
		{"packets", "audio-only", 2400311},
		{"packets", "dead-source", 2400314},
		{"sent.packets", "audio-only", 2400311},
	} {
		t.Run(fmt.Sprint(c.kind, "-", c.seed, " without ", c.field), func(t *testing.T) {
			t.Parallel()
			holdWithout(t, c.field, c.kind, c.seed)
		})
	}
}
