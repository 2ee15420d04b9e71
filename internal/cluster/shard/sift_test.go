package shard_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// sift does what the router does to repeat the erasure of "room" once a later meeting has joined it.
func (r *rig) sift(at int64) {
	home := r.shardOf("room", 0)
	c := command.Erase{Lane: command.LaneName{Room: "room"}, Repeats: at, Sifts: true}
	info := must(home.Room("room"))
	for number := 1; number < info.Lanes; number++ {
		further, unplace := c, c
		further.Lane, further.Begin = rigLane("room", info, number), true
		if unplace.Unplaced = r.shardOf("room", number).do(command.KindErase, &further).Unplaced; len(unplace.Unplaced) > 0 {
			home.do(command.KindErase, &unplace)
		}
		further.Begin = false
		r.shardOf("room", number).do(command.KindErase, &further)
	}
	home.do(command.KindErase, &c)
}

// twoMeetings has a troubled meeting that is erased if asked, and then a later one under its id. It returns when each began, and the erasure's time.
func (r *rig) twoMeetings(erases, seals bool) (earlier, at, later int64) {
	earlier = r.now
	m := r.enter("room", earlier, false, true, true, false)
	for second := range pastSeconds {
		r.runTo(r.now + 1000)
		r.deliver(m, second, second+1, nil)
	}
	if seals {
		r.sealNow()
	}
	r.runTo(r.now + 2000)
	if at = r.now; erases {
		r.erase("room")
	}
	r.runTo(r.now + 200_000)
	later = r.meet("room", "later-", 30, "ben", "cleo", "dan")
	r.runTo(r.now + 120_000)
	return earlier, at, later
}

// keptFrom is in the recording of any lane that has a vacant slot.
var keptFrom = regexp.MustCompile(`,"kept_from":\d+`)

// pagesOf returns what "room" shows of the 70 s from each of some times.
func (r *rig) pagesOf(t *testing.T, from ...int64) []string {
	var seen []string
	for _, line := range r.lines("room") {
		seen = append(seen, keptFrom.ReplaceAllString(line, ""))
	}
	see := func(answer any, err error) {
		var fields any
		must(0, json.Unmarshal(must(json.Marshal(answer)), &fields))
		dropFields(fields, []string{"watermark"})
		seen = append(seen, fmt.Sprintf("%s %v", must(json.Marshal(fields, json.Deterministic(true))), err))
	}
	for _, from := range from {
		span := clock.Span{From: from, To: from + pastSeconds*1000}
		for _, who := range []string{"u-1", "cleo"} {
			see(r.service().Verdict(t.Context(), "room", who, span, query.Options{AllWitnesses: true}))
		}
		see(r.service().Timeline(t.Context(), "room", query.View{Span: span, ByRelay: true}))
	}
	return seen
}

func expectSamePages(t *testing.T, when string, got, want []string) {
	t.Helper()
	for _, page := range got {
		if !slices.Contains(want, page) {
			t.Errorf("%s, the erased meeting still shows in %.900s", when, page)
		}
	}
	if len(got) != len(want) {
		t.Errorf("%s, there are %d lines and pages, and not %d", when, len(got), len(want))
	}
}

func TestARoomThatIsSiftedShowsWhatOneThatWasErasedInTimeDoes(t *testing.T) {
	t.Parallel()
	for _, laneSize := range []int{1, 2, 3, 5, 100} {
		erased, sifted := newRig(3, laneSize, start, 20_000, 1<<32), newRig(3, laneSize, start, 20_000, 1<<32)
		erased.twoMeetings(true, true)
		earlier, at, later := sifted.twoMeetings(false, true)
		sifted.pagesOf(t, earlier, later) // which fills the caches
		sifted.sift(at)
		want := erased.pagesOf(t, earlier, later)
		expectSamePages(t, fmt.Sprint("in lanes of ", laneSize), sifted.pagesOf(t, earlier, later), want)

		home := sifted.shardOf("room", 0)
		for i := range 4 {
			again := report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), JoinedAt: earlier}
			if got := home.do(command.KindAssign, &command.Assign{Room: "room", Sessions: []report.Session{again}, Now: sifted.now}); got.VoidedAt != at {
				t.Errorf("in lanes of %d, %s is stored again", laneSize, again.ID)
			}
		}
		for _, r := range []*rig{erased, sifted} {
			r.sealNow()
			r.meet("room", "last-", 5, "eve")
			r.sealNow()
			for _, s := range r.shards {
				r.restart(s)
			}
		}
		expectSamePages(t, fmt.Sprint("after a restart, in lanes of ", laneSize), sifted.pagesOf(t, earlier, later), erased.pagesOf(t, earlier, later))
		erased.close()
		sifted.close()
	}
}

// Nothing is sealed before the vouch, and the meetings share each lane that has room.
func TestAMeetingThatAVouchRevivedLeavesHistoryAndALaterOneStays(t *testing.T) {
	t.Parallel()
	for _, laneSize := range []int{1, 3, 100} {
		r := newRig(2, laneSize, start, 20_000, 1<<32)
		earlier := r.enter("room", r.now, false, true, true, false)
		r.runTo(r.now + pastSeconds*1000)
		r.deliver(earlier, 0, pastSeconds, nil)
		at, before := r.now+1, r.lines("room")
		for _, s := range r.shards {
			r.rollBack(s, len(s.log), nil)
		}
		r.runTo(r.now + 1000)
		for _, s := range r.shards {
			s.WaitForSeal()
			r.reclaim(t, s, r.shards...)
		}
		r.meet("room", "later-", 10, "ben", "cleo", "dan")
		r.sealNow()
		both := r.pagesOf(t)
		later := slices.DeleteFunc(slices.Clone(both), func(line string) bool { return slices.Contains(before, line) })
		if len(later) != 33 || len(both) != len(before)+33 {
			t.Fatalf("in lanes of %d, the vouch has left %d of %d lines, beside %d later ones", laneSize, len(both)-len(later), len(before), len(later))
		}
		r.sift(at)
		r.sealNow()
		for _, token := range earlier.at {
			r.restart(r.shards[token.Shard])
			if blocks := must(r.shards[token.Shard].BlocksUnder(token.Lane)); blocks > 0 {
				t.Errorf("in lanes of %d, history has %d blocks of the erased meeting", laneSize, blocks)
			}
		}
		expectSamePages(t, fmt.Sprint("in lanes of ", laneSize), r.pagesOf(t), later)
		r.close()
	}
}

func TestNoSessionOfAMeetingThatIsSiftedBeforeItsSealIsShown(t *testing.T) {
	t.Parallel()
	for _, laneSize := range []int{3, 100} {
		r := newRig(2, laneSize, start, 20_000, 1<<32)
		earlier, at, later := r.twoMeetings(false, false)
		r.sift(at)
		for range 2 {
			for _, page := range r.pagesOf(t, earlier, later) {
				if strings.Contains(page, `"s-`) || strings.Contains(page, `"participant":"u-`) || strings.Contains(page, `"participant":""`) {
					t.Errorf("in lanes of %d, the room shows %.900s", laneSize, page)
				}
			}
			r.sealNow()
			for _, s := range r.shards {
				r.restart(s)
			}
		}
		r.close()
	}
}

// Both meetings' reports are in one block, whose windows do not say whose each count is.
func TestAMeetingThatIsSiftedOutOfABlockWithALaterOneIsCountedNowhere(t *testing.T) {
	if knownbug.Expect(t, "the erased meeting still shows") {
		return
	}
	erased, sifted := newRig(1, 100, start, 20_000, 1<<32), newRig(1, 100, start, 20_000, 1<<32)
	defer erased.close()
	defer sifted.close()
	erased.twoMeetings(true, false)
	earlier, at, later := sifted.twoMeetings(false, false)
	sifted.sift(at)
	expectSamePages(t, "with no seal between", sifted.pagesOf(t, earlier, later), erased.pagesOf(t, earlier, later))
}

// Both have the ids of erased sessions, and are stored with the same joined_at. Only the one that gave it is a new stay.
func TestSiftingTellsAnUndatedRepeatFromAStayThatJoinsAsItIsRegistered(t *testing.T) {
	t.Parallel()
	for _, laneSize := range []int{1, 100} {
		r := newRig(2, laneSize, start, 20_000, 1<<32)
		r.register("room", report.Session{ID: "host", Participant: "host"})
		at := r.now + 1
		for _, s := range r.shards {
			r.rollBack(s, len(s.log), nil)
		}
		r.runTo(r.now + 1000)
		for _, s := range r.shards {
			s.WaitForSeal()
			r.reclaim(t, s, r.shards...)
		}
		repeat, stay := report.Session{ID: "1", Participant: "anna"}, report.Session{ID: "2", Participant: "ben"}
		erased := []command.ErasedSession{tombstone.Describe("room", &repeat, at), tombstone.Describe("room", &stay, at)}
		stay.JoinedAt = r.now
		r.register("room", repeat)
		r.register("room", stay)
		for _, s := range r.shards {
			s.do(command.KindErasePerson, &command.ErasePerson{Sessions: erased, At: at})
		}
		r.sift(at)
		if lines := r.lines("room"); len(lines) != 1 || !strings.Contains(lines[0], stay.Participant) {
			t.Errorf("in lanes of %d, the room has %s", laneSize, lines)
		}
		r.close()
	}
}
