package shard_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// sliceStart is the first start of a slice after start.
const sliceStart = start - start%incident.SliceMs + incident.SliceMs

// afterTheFact runs a test on three shards, five minutes after sliceStart and with an allowance of 3 s.
func afterTheFact(t *testing.T, test func(w *watched)) {
	t.Helper()
	watch(t, 3, 8192, sliceStart+300_000, 3000, 1, test)
}

func split(all []arrival, later func(arrival) bool) (first, rest []arrival) {
	for _, a := range all {
		if a.report != nil && later(a) {
			rest = append(rest, a)
		} else {
			first = append(first, a)
		}
	}
	return first, rest
}

// A speaker's uplink fails for 3 s. Later in the same slice everybody loses both speakers.
func TestIncidentsDoNotDependOnHowTheReportsAreBatched(t *testing.T) {
	panel := lecture{"panel", "fra-3", sliceStart, 8, 150, func(person, second int) int {
		return max(lostDuring(62, 65, true)(person, second), lostDuring(72, 88, false)(person, second))
	}}.arrivals()
	for _, a := range panel {
		if r := a.report; r != nil && a.session.ID == "s-1" {
			r.Received, r.Sent = nil, spoken(0, 0, true, 0).Sent
		} else if r != nil && r.Sent == nil {
			other := spoken(0, 0, false, lostDuring(72, 88, false)(1, int(r.Seq))).Received[0]
			other.From = "u-1"
			r.Received = append(r.Received, other)
		}
	}
	for _, firstPart := range []int64{70, 150} {
		watch(t, 1, 8192, sliceStart+600_000, 120_000, 1, func(w *watched) {
			first, rest := split(panel, func(a arrival) bool { return a.report.Seq >= firstPart })
			w.play(first)
			w.wait(20_000)
			w.play(rest)
			if culprits := w.settle(); !slices.Contains(culprits, "u-0") {
				w.t.Errorf("with %d s sent first, the incidents blame %q", firstPart, culprits)
			}
		})
	}
}

// A very fast camera keeps a third of its frames, which are still so many that no report by itself shows a fault.
// A late report has the slices judged all the same.
func TestASliceThatIsJudgedByChanceHasNoIncidentThatDiagnoseLacks(t *testing.T) {
	stalled := withCamera(90, report.Sent{Frames: report.N(30), Limited: report.LimitCPU})
	afterTheFact(t, func(w *watched) {
		first, rest := split(stalled, func(a arrival) bool { return a.session.ID == "s-7" && a.report.Seq == 45 })
		w.play(first)
		w.wait(30_000)
		w.play(rest)
		w.settle()
	})
}

func TestASendersLateReportsOpenTheirIncident(t *testing.T) {
	afterTheFact(t, func(w *watched) {
		first, rest := split(lecture{"webinar", "fra-3", sliceStart, 7, 120, lostDuring(40, 50, true)}.arrivals(), func(a arrival) bool { return a.session.ID == "s-0" })
		w.play(first)
		w.expect("without the speaker's reports")
		w.play(rest)
		w.expect("with them", "u-0")
	})
}

// hitTogether returns rooms on one relay whose speakers and listeners all lose packets at one time.
func hitTogether(people int, rooms ...string) (all []arrival) {
	for _, room := range rooms {
		all = append(all, lecture{room, "fra-3", sliceStart, people, 70, lostDuring(40, 46, true)}.arrivals()...)
	}
	return all
}

func TestOtherRoomsLateReportsAndErasuresJudgeASenderAgain(t *testing.T) {
	afterTheFact(t, func(w *watched) {
		w.play(hitTogether(5, "a"))
		w.expect("alone", "u-0")
		others := []string{"b", "c", "d", "e"}
		w.play(hitTogether(3, others...))
		w.expect("with four more rooms", "fra-3")
		w.sealAll()
		for _, s := range w.shards {
			w.mu.Lock()
			w.restart(s)
			w.mu.Unlock()
		}
		for _, room := range others {
			w.eraseRoom(room)
		}
		w.expect("alone again", "u-0")
	})
}

func TestErasingHealthyRoomsOpensTheRelaysIncident(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		afterTheFact(t, func(w *watched) {
			all, healthy := hitTogether(3, "a", "b", "c"), []string{"x", "y", "z"}
			for _, room := range healthy {
				all = append(all, lecture{room, "fra-3", sliceStart, 3, 70, lostDuring(0, 0, false)}.arrivals()...)
			}
			w.play(all)
			w.expect("with six rooms")
			if sealed {
				w.sealAll()
			}
			for _, room := range healthy {
				w.eraseRoom(room)
			}
			w.expect("with the three that were hit", "fra-3")
		})
	}
}

// Rooms that were always dark may be muted. Late reports show that they went dark together, minutes before.
func TestLateHealthyReportsOpenTheRelaysIncident(t *testing.T) {
	var all []arrival
	for i := range 4 {
		all = append(all, lecture{fmt.Sprint("call-", i), "fra-3", sliceStart, 2, 280, lostDuring(0, 0, false)}.arrivals()...)
	}
	for _, a := range all {
		if r := a.report; r != nil && r.Received != nil && r.Seq >= 20 && r.Seq < 250 {
			r.Received[0].Packets = report.N(0)
		} else if r != nil && r.Received != nil && r.Seq == 250 {
			r.Received[0].Lost = report.N(11_500)
		}
	}
	afterTheFact(t, func(w *watched) {
		first, rest := split(all, func(a arrival) bool { return a.report.Seq < 20 })
		w.play(first)
		w.settle()
		w.play(rest)
		w.expect("with the first seconds", "fra-3")
		if w.listed()[0].Span().Length() < 230_000 {
			w.t.Errorf("the incident is %+v", w.listed())
		}
	})
}

func TestTheWebhookHearsThatAnErasedRoomsIncidentIsWithdrawn(t *testing.T) {
	watch(t, 1, 8192, sliceStart-2000, 3000, 1, func(w *watched) {
		first, _ := split(lecture{"a", "fra-3", sliceStart, 5, 99, lostDuring(10, 99, true)}.arrivals(), func(a arrival) bool { return a.report.Seq >= 40 })
		w.play(first)
		w.eraseRoom("a")
		w.expect("after the erasure")
		if len(w.heard) != 2 || w.heard[0].Type != incident.Opened || w.heard[1].Type != incident.Withdrawn {
			w.t.Errorf("the webhook heard %+v", w.heard)
		}
	})
}

func TestTheIncidentOfACaseThatCannotBeJudgedEndsAndIsJudgedOnceItCan(t *testing.T) {
	for name, c := range map[string]struct {
		failure   error
		adjourned bool
	}{"it fails by itself": {errors.New("a bug"), true}, "a shard is out of reach": {errLost, false}} {
		watch(t, 1, 8192, sliceStart-2000, 3000, 1, func(w *watched) {
			first, rest := split(lecture{"a", "fra-3", sliceStart, 5, 70, lostDuring(10, 25, true)}.arrivals(), func(a arrival) bool { return a.report.Seq >= 24 })
			w.play(first)
			tries := 0
			w.mu.Lock()
			w.fails = func(of incident.Case) error {
				if of.Room == "" || !of.Span().Contains(sliceStart) {
					return nil
				}
				tries++
				return c.failure
			}
			w.mu.Unlock()
			w.play(rest)
			w.wait(1_800_000)
			found := w.listed()
			w.mu.Lock()
			failed := tries
			w.fails = nil
			w.mu.Unlock()
			if c.adjourned {
				if failed > 10 || len(found) != 1 || found[0].End == 0 || found[0].Status != verdict.Provisional {
					w.t.Errorf("%s: after %d tries the incidents are %+v", name, failed, found)
				}
				w.wait(600_000)
			}
			w.expect("once it can be judged", "u-0")
		})
	}
}

// One report of a week ago, beside one of just now, must not have every slice in between judged.
func TestLateReportsThatAreFarApartReopenOnlyTheirOwnSlices(t *testing.T) {
	r := newRig(1, 8192, start, 3000, 1<<32)
	defer r.close()
	at := r.register("a", report.Session{ID: "s", Participant: "u-1", JoinedAt: start})
	r.runTo(start + 60_000)
	r.send(at, spoken(start-7*24*3_600_000, 0, false, 0))
	r.send(at, spoken(start, 1, false, 0))
	var length int64
	for _, c := range must(r.shards[0].Pulse(&shard.PulseQuestion{Work: true})).Changes {
		length += c.Span.Length()
	}
	if length == 0 || length > 10_000 {
		t.Errorf("the changes cover %d ms", length)
	}
}

// A judgement is stored after a change to another subject's evidence that it missed.
func TestAJudgementThatAChangeOvertookIsMadeAgain(t *testing.T) {
	r := newRig(1, 8192, start, 3000, 1<<32)
	defer r.close()
	opened, s := r.meet("a", "", 1, "u-0"), r.shards[0]
	r.runTo(r.now + 300_000)
	own := incident.Case{Subject: incident.Subject{Room: "a"}, Slice: opened / incident.SliceMs}
	read := incident.Evidence{Subject: incident.Subject{Relay: "fra-3"}, Span: own.Span()}
	began := r.now
	s.review(command.Review{Changed: []incident.Change{{Subject: read.Subject, Span: clock.Instant(opened)}}})
	r.runTo(r.now + 5000)
	for _, c := range []struct {
		at    int64
		again bool
	}{{r.now, false}, {began, true}} {
		s.review(command.Review{Judged: []command.Judged{{Case: own, At: c.at, Closed: true, Read: []incident.Evidence{read}}}})
		if again := slices.ContainsFunc(s.suspects(), func(o incidentstore.Suspect) bool { return o.Case == own }); again != c.again {
			t.Errorf("begun %d ms after the change, it is to be judged again: %v", c.at-began, again)
		}
	}
}

// The search that a room's case shares with others may have begun before a late mark, though the judgement began after it.
func TestAJudgementOnASharedSearchIsMadeAgainUntilThatHasALateMark(t *testing.T) {
	r := newRig(1, 8192, start, 3000, 1<<32)
	defer r.close()
	opened, s := r.meet("a", "", 1, "u-0"), r.shards[0]
	r.runTo(r.now + 300_000)
	own := incident.Case{Subject: incident.Subject{Room: "a"}, Slice: opened / incident.SliceMs}
	read := incident.Evidence{Subject: incident.Cohorts, Span: own.Span()}
	marked := r.now
	s.review(command.Review{Changed: []incident.Change{{Subject: read.Subject, Span: clock.Instant(opened)}}})
	r.runTo(r.now + 2*incident.SharedSearchMs)
	for _, c := range []struct {
		at    int64
		again bool
	}{{r.now, false}, {marked + 5000, true}} {
		s.review(command.Review{Judged: []command.Judged{{Case: own, At: c.at, Closed: true, Read: []incident.Evidence{read}}}})
		if again := slices.ContainsFunc(s.suspects(), func(o incidentstore.Suspect) bool { return o.Case == own }); again != c.again {
			t.Errorf("begun %d ms after the mark, it is to be judged again: %v", c.at-marked, again)
		}
	}
}

func (s *rigShard) review(review command.Review) { s.do(command.KindReview, &review) }

func (s *rigShard) suspects() []incidentstore.Suspect {
	return must(s.Pulse(&shard.PulseQuestion{Work: true})).Suspects
}

func TestReportsFromTheFarFutureOpenNoIncident(t *testing.T) {
	afterTheFact(t, func(w *watched) {
		all := lecture{"a", "fra-3", sliceStart + 365*24*3_600_000, 5, 70, lostDuring(40, 50, true)}.arrivals()
		for i := range all {
			all[i].at = 0
		}
		w.play(all)
		w.wait(20_000)
		w.expect("a year early")
	})
}

// The receiver has taken the event, and its shard has not been told yet.
func TestAnErasureWithdrawsAnIncidentWhoseOpeningIsStillListed(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	opened, s := r.meet("a", "", 1, "u-0"), r.shards[0]
	open := incident.Incident{ID: "i", Blame: verdict.Blame{Side: verdict.Sender}, Room: "a", Start: opened, Compared: 9}
	own := incident.Case{Subject: incident.Subject{Room: "a"}, Slice: opened / incident.SliceMs}
	s.review(command.Review{Audience: incident.Audience{LeastRoom: 1}, Judged: []command.Judged{{Case: own, At: r.now, Incidents: []incident.Incident{open}}}})
	r.erase("a")
	if events := must(s.Pulse(&shard.PulseQuestion{Work: true})).Events; len(events) != 1 || events[0].Type != incident.Withdrawn {
		t.Errorf("the events are %+v", events)
	}
}
