package shard_test

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

const shortRetention = 1_200_000

// A room's id is used for a regular meeting. u-1 was at the last one, and joins this one after the ticket's span.
func TestAFinalStandsWhenAnEarlierMeetingExpires(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, shortRetention)
	defer r.close()
	r.meet("weekly", "earlier-", 30, "u-0", "u-1")
	r.runTo(start + 900_000)
	opened := r.meet("weekly", "first-half-", 60, "u-0", "u-2")
	r.meet("weekly", "second-half-", 60, "u-0", "u-1")
	ask := func() *verdict.Verdict {
		return must(r.service().Verdict(t.Context(), "weekly", "u-1", clock.Span{From: opened, To: opened + 30_000}, query.Options{}))
	}
	before := ask()
	if before.Status != verdict.Final {
		t.Fatalf("the set-up gives %q", before.Sentence)
	}
	r.runTo(start + shortRetention + 120_000) // the earlier meeting has expired, and nothing that the verdict may read
	r.shards[0].do(command.KindExpire, &command.Expire{Lane: command.LaneName{Room: "weekly"}})
	if after := ask(); after.Status == verdict.Final && after.Digest != before.Digest {
		t.Errorf("two final answers differ:\n%s %s %s\n%s %s %s", before.Digest, before.Side, before.Sentence, after.Digest, after.Side, after.Sentence)
	}
}

// The host's only session crashed at the last meeting, and the viewer still lists its track.
func TestAFinalStandsWhenASendersCrashedSessionExpires(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, shortRetention)
	defer r.close()
	crashed := report.Session{ID: "earlier", Participant: "u-0", Role: report.Host, JoinedAt: r.now}
	r.send(r.register("weekly", crashed), spoken(r.now, 0, true, 0))
	crashed.LeftAt = r.now + 5000
	r.register("weekly", crashed)
	r.runTo(start + 900_000)
	m := &pastRoom{id: "weekly", opened: r.now}
	for _, person := range []string{"u-1", "u-2", "u-3"} {
		at := r.register(m.id, report.Session{ID: person, Participant: person, Role: report.Viewer, JoinedAt: m.opened})
		m.at, m.hit = append(m.at, at), append(m.hit, true)
	}
	r.runTo(m.opened + 10_000)
	r.deliver(m, 0, pastSeconds, func(one *report.Report) {
		if one.Sent != nil {
			one.Sent, one.Received = nil, spoken(m.opened, 0, false, int(one.Sent[0].Lost.Int())).Received
		}
	})
	r.runTo(m.opened + 200_000)
	ask := func(person string) *verdict.Verdict {
		return must(r.service().Verdict(t.Context(), m.id, person, clock.Span{From: m.opened + 30_000, To: m.opened + 60_000}, query.Options{}))
	}
	before := ask("u-1")
	r.runTo(start + shortRetention + 120_000)
	r.shards[0].do(command.KindExpire, &command.Expire{Lane: command.LaneName{Room: m.id}})
	if after := ask("u-1"); before.Status != verdict.Final || after.Status != verdict.Final || after.Digest != before.Digest {
		t.Errorf("%s, %q has become %s, %q", before.Status, before.Sentence, after.Status, after.Sentence)
	}
}

func TestAVerdictServesNoExpiredName(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, shortRetention)
	defer r.close()
	r.meet("weekly", "earlier-", 30, "u-0", "u-1")
	r.runTo(start + shortRetention + 40_000)
	opened := r.meet("weekly", "later-", 60, "u-0", "u-2")
	v, err := r.service().Verdict(t.Context(), "weekly", "u-1", clock.Span{From: opened, To: opened + 20_000}, query.Options{})
	if err == nil && strings.Contains(v.Sentence+v.Advice+v.Reply, "Name of u-1") {
		t.Errorf("the reading has the name %q, as it has expired, and the sentence is %q", v.Reading.Name, v.Sentence)
	}
}

func TestARepeatedTicketGivesNoNameThatHasExpired(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, shortRetention)
	defer r.close()
	r.meet("weekly", "earlier-", 30, "u-0", "u-1")
	r.runTo(start + 900_000)
	opened, service := r.meet("weekly", "later-", 60, "u-0", "u-2"), r.service()
	named := func() bool {
		v := must(service.Verdict(t.Context(), "weekly", "u-1", clock.Span{From: opened, To: opened + 20_000}, query.Options{}))
		return strings.Contains(v.Sentence+v.Reading.Text, "Name of u-1")
	}
	r.runTo(start + shortRetention)
	for range 3 {
		if !named() {
			t.Fatal("the name is gone too soon")
		}
	}
	if r.runTo(r.now + 90_000); named() {
		t.Error("the name has expired, and is still given")
	}
}

func TestReportsThatWaitForANeighbourAreNotExportedPastTheRetention(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, shortRetention)
	defer r.close()
	r.send(r.register("room", report.Session{ID: "crashed", Participant: "u-1"}), &report.Report{T: start + 1000})
	r.runTo(start + shortRetention/2)
	r.send(r.register("room", report.Session{ID: "slow", Participant: "u-2"}), &report.Report{T: start + 1000})
	for _, step := range []struct {
		until int64
		want  int
	}{{start + shortRetention, 2}, {start + shortRetention + 60_000, 1}} {
		r.runTo(step.until)
		if lines := r.lines("room"); strings.Count(strings.Join(lines, ""), `"seq"`) != step.want {
			t.Errorf("at %+d the room has %q", step.until-start, lines)
		}
	}
}
