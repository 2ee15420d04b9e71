package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

func TestAPastRoomIsRefusedThatALongerRetentionDoesNotReachYet(t *testing.T) {
	r := newRig(1, 8, start, 1000, 7*oneDay).raiseTo(placement.LatestClusterVersion)
	defer r.close()
	s := r.shards[0]
	ago := func(id string, days int64) report.Session {
		return report.Session{ID: id, Participant: id, JoinedAt: r.now - days*oneDay}
	}
	known, stayed, left := ago("known", 20), ago("stayed", 20), ago("left", 20)
	stayed.LeftAt, left.LeftAt = r.now, left.JoinedAt+1
	r.register("in use", known)
	longer := s.Settings()
	longer.MapVersion, longer.Retention = longer.MapVersion+1, 30*oneDay
	s.do(command.KindSettings, &longer)
	r.runTo(r.now + 1000)

	for _, test := range []struct {
		room     string
		sessions []report.Session
		refused  bool
	}{
		{"past", []report.Session{ago("a", 20), ago("b", 8)}, true},
		{"in use", []report.Session{left}, true},
		{"wall display", []report.Session{ago("a", 10)}, false},
		{"in use", []report.Session{known}, false},
		{"partly kept", []report.Session{ago("a", 8), ago("b", 6)}, false},
		{"long", []report.Session{stayed}, false},
		{"beyond the retention", []report.Session{ago("a", 31)}, false},
		{"now", []report.Session{{ID: "a", Participant: "a"}}, false},
	} {
		var result command.Result
		must(0, cborenc.Unmarshal(s.apply(command.Encode(command.KindAssign, &command.Assign{Room: test.room, Sessions: test.sessions, Now: r.now})), &result))
		if why := result.Refusal; (why != nil && why.Code == apierr.Invalid) != test.refused {
			t.Errorf("%s with %v gets %v", test.room, test.sessions, why)
		}
	}
	if _, err := s.Room("past"); !apierr.Is(err, apierr.UnknownRoom) {
		t.Errorf("the refused room gives %v", err)
	}
}

func TestAPastStayThatComesAloneIsKeptOrRefusedAfterALongerRetention(t *testing.T) {
	if knownbug.Expect(t, "its time has expired") {
		return
	}
	r := newRig(1, 8, start, 1000, 7*oneDay).raiseTo(placement.LatestClusterVersion)
	defer r.close()
	s := r.shards[0]
	r.register("in use", report.Session{ID: "a", Participant: "a"})
	longer := s.Settings()
	longer.MapVersion, longer.Retention = longer.MapVersion+1, 30*oneDay
	s.do(command.KindSettings, &longer)
	r.runTo(r.now + 1000)

	past := report.Session{ID: "a", Participant: "a", JoinedAt: r.now - 20*oneDay}
	var result command.Result
	must(0, cborenc.Unmarshal(s.apply(command.Encode(command.KindAssign, &command.Assign{Room: "past", Sessions: []report.Session{past}, Now: r.now})), &result))
	if result.Refusal != nil {
		return
	}
	r.send(result.Places[0].Address, spoken(past.JoinedAt, 0, false, 18))
	_, err := r.service().Verdict(t.Context(), "past", "a", clock.Span{From: past.JoinedAt, To: past.JoinedAt + 1000}, query.Options{})
	if apierr.Is(err, apierr.Expired) {
		t.Errorf("the report was saved within the retention, and its time has expired: %v", err)
	} else if err != nil {
		t.Error(err)
	}
}
