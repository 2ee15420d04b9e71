package query_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// All viewers but Anna are one participant. Each sends two reports an hour apart, and some around the host's outage.
func TestACrowdUnderOneIDIsRefusedAloneAndStillWitnesses(t *testing.T) {
	const guests = 1500
	rooms := offline.New(offline.Options{})
	for i := range guests + 2 {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: "guest", Role: report.Viewer, JoinedAt: start}
		switch i {
		case guests:
			s.Participant = "u-Anna"
		case guests + 1:
			s.Participant, s.Role = "u-Hal", report.Host
		}
		if err := rooms.AddSession("1", &s); err != nil {
			t.Fatal(err)
		}
		for second := range int64(3600) {
			if second > 0 && second < 3599 && (second < 180 || second >= 225) {
				continue
			}
			r := healthy(s.Role, second)
			if second >= 200 && second < 208 && s.Role == report.Viewer {
				r.Received[0].Packets, r.Received[0].FramesReceived, r.Received[0].FramesDecoded = report.N(0), report.N(0), report.N(0)
			} else if second == 209 && s.Role == report.Host {
				r.Sent[0].Lost = report.N(720)
			}
			if err := rooms.AddReport("1", s.ID, &r); err != nil {
				t.Fatal(err)
			}
		}
	}
	d, span := rooms.Service(), clock.Span{From: at(190), To: at(220)}
	if _, err := d.Verdict(t.Context(), "1", "guest", span, query.Options{}); !apierr.Is(err, apierr.TooLarge) || !strings.Contains(err.Error(), `"guest"`) {
		t.Errorf("the guest's ticket gives %v", err)
	}
	if v, err := d.Verdict(t.Context(), "1", "u-Anna", span, query.Options{}); err != nil || v.Side == verdict.None || v.Affected != guests+1 {
		t.Errorf("Anna's ticket gives %+v, %v", v, err)
	}
	if m, err := d.Moment(t.Context(), "1", at(204)); err != nil || len(m.Hit) == 0 {
		t.Errorf("the moment gives %+v, %v", m, err)
	}
}
