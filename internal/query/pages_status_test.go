package query_test

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// A final may have been given before the late report, which now leads to a relay that is still open.
func TestASummaryWithLateReportsIsNeverProvisional(t *testing.T) {
	rooms := callOfTwo.rooms()
	late := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
		a.Late = 1
		return nil
	}}
	var gap error
	d := query.New(tamperedVotes{late, rooms, func(votes *query.Votes) {
		leaveRelaysOpen(votes)
		votes.Gap = gap
	}}, rooms.End)
	if got := orPanic(d.Summary(t.Context(), "1", callOfTwo.span())); got.Status != verdict.Revised {
		t.Errorf("the summary is %s", got.Status)
	}
	gap = apierr.New(apierr.Unavailable, "a shard is out of reach")
	if _, err := d.Summary(t.Context(), "1", callOfTwo.span()); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("without other rooms, the summary gives %v", err)
	}
}

// A past room is sent after the relay's list was final. Its own time is open at first, and then closes with nothing late.
func TestAListOfTheAffectedThatGainsALateRoomIsRevised(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 70, downlink: map[int]runs{1: {{35, 45}}, 3: {{35, 45}}}}
	rooms := m.rooms()
	fault := incident.Incident{Blame: verdict.Blame{Side: verdict.Relay, Culprit: "r1"}, Start: at(35), End: at(45), Status: verdict.Final}
	for _, watermark := range []int64{start, at(1000)} {
		past := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Watermark = watermark
			return nil
		}}
		d := query.New(tamperedVotes{past, rooms, func(votes *query.Votes) {
			for i := range votes.Evidence[0].Tallies {
				votes.Evidence[0].Tallies[i].Late = true
			}
		}}, rooms.End)
		if got := orPanic(d.Affected(t.Context(), &fault)); got.Status != verdict.Revised || len(got.Rooms) != 1 {
			t.Errorf("the list is %+v", got)
		}
	}
}

// The other rooms are read from further back than the span, so they expire first.
func TestASummaryAndAListAreRefusedOnceTheOtherRoomsHaveExpired(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 70, downlink: map[int]runs{1: {{35, 45}}, 3: {{35, 45}}}}
	rooms := m.rooms()
	d := query.New(tamperedVotes{tampered{rooms, func(*scan.Question, *scan.Answer) error { return nil }}, rooms, func(votes *query.Votes) { votes.Expired = at(-20) }}, rooms.End)
	if _, err := d.Summary(t.Context(), "1", m.span()); !apierr.Is(err, apierr.Expired) {
		t.Errorf("the summary gives %v", err)
	}
	fault := incident.Incident{Blame: verdict.Blame{Side: verdict.Relay, Culprit: "r1"}, Start: at(35), End: at(45), Status: verdict.Final}
	if _, err := d.Affected(t.Context(), &fault); !apierr.Is(err, apierr.Expired) {
		t.Errorf("the list gives %v", err)
	}
	if list := orPanic(d.Episodes(t.Context(), "1", m.span())); !list.OtherRoomsMissing {
		t.Errorf("the episodes are %+v", list)
	}
}

// A tab in the background reports once a minute, and its report is late only once the watermark has passed its end.
func TestASummaryIsNotFinalWhileALongReportOnItCanStillBeInTime(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 30}
	rooms := m.rooms()
	for passed, want := range map[int64]verdict.Status{55: verdict.Provisional, 80: verdict.Final} {
		behind := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Watermark = at(m.seconds + passed)
			return nil
		}}
		if got := orPanic(query.New(behind, rooms.End).Summary(t.Context(), "1", m.span())); got.Status != want {
			t.Errorf("with the watermark %d s beyond it, the summary is %s", passed, got.Status)
		}
	}
}

func TestAWholeEventsSummarySaysThatItsFirstMinutesAreExpiring(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 400}
	rooms := m.rooms()
	for expired, want := range map[int64]verdict.Status{-1000: verdict.Final, -200: verdict.Revised} {
		aging := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Expired = at(expired)
			return nil
		}}
		for _, asked := range []clock.Span{clock.Always, {From: clock.Always.From, To: at(20)}} {
			got := orPanic(query.New(aging, rooms.End).Summary(t.Context(), "1", asked))
			if got.Status != want || got.CutFrom.Empty() != (want == verdict.Final) {
				t.Errorf("%d s before its expiry, the summary is %s, and covers %v of %v", -expired, got.Status, got.Span, got.CutFrom)
			}
		}
	}
}

// Only the host was on the relay, so the room is not among the incident's own, and its late reports may have taken a row away.
func TestAListIsRevisedWithARoomThatHasOnlyASenderOnTheRelay(t *testing.T) {
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	rooms := offline.New(offline.Options{})
	addStay(rooms, "1", 0, 0, 90, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
	addStay(rooms, "1", 1, 0, 90, func(r *report.Report, _ int64) {
		r.Relay, r.Received = "other", []report.Received{receivedOf(0, mic, false)}
	})
	fault := incident.Incident{Blame: verdict.Blame{Side: verdict.Relay, Culprit: "r"}, Start: at(35), End: at(45), Status: verdict.Final}
	for late, want := range []verdict.Status{verdict.Final, verdict.Revised} {
		source := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Late = late
			return nil
		}}
		d := query.New(tamperedVotes{source, rooms, func(*query.Votes) {}}, rooms.End)
		if got := orPanic(d.Affected(t.Context(), &fault)); got.Status != want {
			t.Errorf("with %d late reports, the list is %+v", late, got)
		}
	}
}

// The votes name no cohort for one who only sends, and nothing at all of a room that is erased.
func TestAListIsRevisedByEachRoomThatItsFaultCouldReachThroughASender(t *testing.T) {
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	var tags report.Tags
	orPanic(0, tags.UnmarshalJSON([]byte(`{"isp":"north"}`)))
	rooms := offline.New(offline.Options{})
	orPanic(0, rooms.AddSession("1", &report.Session{ID: "s-0-0", Participant: person(0), Role: report.Viewer, JoinedAt: at(0), Tags: tags}))
	addStay(rooms, "1", 0, 0, 90, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
	addStay(rooms, "1", 1, 0, 90, func(r *report.Report, _ int64) {
		r.Relay, r.Received = "other", []report.Received{receivedOf(0, mic, false)}
	})
	ofCohort := func(isp string) incident.Incident {
		return incident.Incident{Blame: verdict.Blame{Side: verdict.Cohort}, Tag: "isp", Value: isp}
	}
	ofRelay := func(relay string) incident.Incident {
		return incident.Incident{Blame: verdict.Blame{Side: verdict.Relay, Culprit: relay}}
	}
	for _, c := range []struct {
		fault  incident.Incident
		late   int
		erased bool
		want   verdict.Status
	}{
		{ofCohort("north"), 0, false, verdict.Final},
		{ofCohort("north"), 1, false, verdict.Revised},
		{ofCohort("south"), 1, false, verdict.Final},
		{ofCohort("north"), 0, true, verdict.Revised},
		{ofRelay("r"), 0, true, verdict.Revised},
		{ofRelay("unused"), 0, true, verdict.Final},
	} {
		source := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Late = c.late
			return nil
		}}
		erase := func(votes *query.Votes) {
			for i := 0; c.erased && i < len(votes.Evidence); i++ {
				e := &votes.Evidence[i]
				e.Tallies = nil
				for room := range e.Names {
					e.Tallies = append(e.Tallies, relayvote.Tally{Room: room, Erased: true})
				}
				e.Names = nil
			}
		}
		c.fault.Start, c.fault.End, c.fault.Status = at(35), at(45), verdict.Final
		if got := orPanic(query.New(tamperedVotes{source, rooms, erase}, rooms.End).Affected(t.Context(), &c.fault)); got.Status != c.want {
			t.Errorf("%+v: the list is %+v", c, got)
		}
	}
}
