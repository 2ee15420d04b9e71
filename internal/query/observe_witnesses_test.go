package query_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

func TestAnObservationAgreesWithTheWitnessesAndTheOtherSessions(t *testing.T) {
	encoder := report.Session{ID: "s-encoder", Participant: "u-Hal", JoinedAt: at(-100), Remark: report.Remark{Measured: report.False}}
	trip := func(ms int64) func(*report.Report) { return func(r *report.Report) { r.RTT = report.N(ms) } }
	for _, c := range []struct {
		name, who string
		complaint verdict.Complaint
		edits     []reportEdit
		sessions  []report.Session
		// due is in the verdict's words, and untrue is not.
		due, untrue string
	}{
		{name: "all hear the encoder beside an idle microphone", who: "Hal", complaint: verdict.OfNotHeard, sessions: []report.Session{encoder}, untrue: "only silence",
			edits: []reportEdit{
				edited("Hal", 0, 100, func(r *report.Report) { r.Sent[1].Packets = report.N(6) }),
				edited("Anna Bob Cleo", 0, 100, func(r *report.Report) { r.Received[1].Track = "encoded" }),
			}},
		{name: "a removal after a blip in which a phone joined", who: "Anna", complaint: verdict.OfBeingDropped, due: "was ended for them",
			edits: []reportEdit{edited("Anna", 18, 22, func(r *report.Report) { r.Connection = report.Disconnected }), edited("Anna", 70, 100, nil)},
			sessions: []report.Session{
				{ID: "s-phone", Participant: "u-Anna", JoinedAt: at(21), LeftAt: at(30)},
				{ID: "s-Anna", Participant: "u-Anna", LeftAt: at(70), Remark: report.Remark{LeftReason: "removed"}},
			}},
		{name: "the others give no round trip", who: "Anna", complaint: verdict.OfDelay, due: "no other round trip", untrue: "Nobody else",
			edits: []reportEdit{edited("Anna", 0, 100, trip(1800)), edited("Bob Hal", 0, 100, func(r *report.Report) { r.RTT = report.Report{}.RTT })}},
		{name: "the others are nearly as slow", who: "Anna", complaint: verdict.OfDelay, due: "for others too", untrue: "VPN",
			edits: []reportEdit{edited("Anna", 20, 70, trip(1060)), edited("Bob Hal", 20, 70, trip(980))}},
		{name: "the others go on receiving the encoder", who: "Anna", complaint: verdict.OfFreeze, sessions: []report.Session{encoder}, untrue: "out of the room",
			edits: []reportEdit{
				edited("Hal", 39, 40, func(r *report.Report) { r.Last = report.True }), edited("Hal", 40, 100, nil),
				edited("Anna", 40, 100, func(r *report.Report) { r.Received = nil }),
			}},
		{name: "the picture reaches tabs in the background", who: "Hal", complaint: verdict.OfNotSeen, untrue: "nobody else",
			edits: []reportEdit{edited("Anna Bob Cleo", 0, 100, func(r *report.Report) { r.Hidden = report.True })}},
	} {
		t.Run(c.name, func(t *testing.T) {
			rooms := talk{edit: func(who string, second int64, line *recording.Line) bool {
				return withVoice(who, second, line) && !slices.ContainsFunc(c.edits, func(edit reportEdit) bool { return !edit(who, second, line) })
			}}.rooms(t)
			for _, s := range c.sessions {
				if err := rooms.AddSession("1", &s); err != nil {
					t.Fatal(err)
				}
			}
			v, err := rooms.Service().Verdict(t.Context(), "1", "u-"+c.who, clock.Span{From: at(10), To: at(80)}, query.Options{Complaints: verdict.ComplaintList(c.complaint)})
			if err != nil {
				t.Fatal(err)
			}
			if words := v.Sentence + v.Advice + v.Reply; !strings.Contains(words, c.due) || c.untrue != "" && strings.Contains(words, c.untrue) {
				t.Errorf("got %q", words)
			}
		})
	}
}

func TestDiagnoseAnswersAnExactTicketsComplaint(t *testing.T) {
	rooms := talk{}.rooms(t)
	for complaint, want := range map[verdict.ComplaintList]string{"echo": "We cannot measure echo", "ecco": "complaint must be one of"} {
		var out bytes.Buffer
		ticket := offline.Ticket{Room: "1", Participant: "u-Anna", From: new(at(10)), To: new(at(80)), Complaint: complaint}
		if err := rooms.Diagnose(t.Context(), []offline.Ticket{ticket}, query.Options{}, &out, func(int, int) {}); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("%s: got %s and %v", complaint, &out, err)
		}
	}
}
