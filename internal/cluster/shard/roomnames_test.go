package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

// registerAll is register for many sessions at once.
func (r *rig) registerAll(room string, sessions []report.Session) {
	got := r.shardOf(room, 0).do(command.KindAssign, &command.Assign{Room: room, Sessions: sessions, Now: r.now, LaneSize: r.laneSize})
	byLane := map[int][]report.Session{}
	for i, place := range got.Places {
		byLane[place.Number] = append(byLane[place.Number], sessions[i])
	}
	for number := range got.Room.Numbers(1) {
		if byLane[number] != nil {
			r.shardOf(room, number).do(command.KindRegister, &command.Register{Lane: got.Room.Lane(room, number), Sessions: byLane[number], Now: r.now})
		}
	}
}

// whom returns the participant of a ticket on the present, or its refusal.
func (r *rig) whom(t testing.TB, who string) (string, *apierr.Error) {
	v, err := r.service().Ask(t.Context(), who+", room keynote, "+r.clock().UTC().Format("15:04"), "", query.Options{})
	if err != nil {
		return "", apierr.From(err)
	}
	return v.Reading.Participant, nil
}

func TestTheIndexOfNamesFindsWhomEveryLaneWould(t *testing.T) {
	t.Parallel()
	first, last := strings.Fields("Anna Ann Tom Zoë Li Guest"), strings.Fields("Lee Kowalska Kowal Jones 12 Jr")
	crowds, chosen := 0, 0
	for seed := range uint64(3) {
		dice := rand.New(rand.NewPCG(seed, 1))
		common := func(of []string) string { return of[min(len(of)-1, int(dice.ExpFloat64()))] }
		called := func() string {
			return strings.Join([]string{common(first), common(last), common(last)}[:[]int{1, 2, 2, 2, 2, 3}[dice.IntN(6)]], " ")
		}
		r := newRig(3, 50, start, 5000, 100*time.Hour.Milliseconds())
		for sessions := 0; sessions < 900; r.runTo(r.now + 3000) {
			var joining []report.Session
			for range 1 + dice.IntN(200) {
				sessions++
				one := report.Session{ID: fmt.Sprint("s-", sessions), Participant: fmt.Sprint("u-", sessions), Name: called(), JoinedAt: r.now - 60_000}
				if dice.IntN(3) == 0 {
					one.JoinedAt, one.LeftAt = r.now-3_600_000, r.now-3_599_000
				}
				joining = append(joining, one)
			}
			r.registerAll(keynote, joining)
			for range 30 {
				one := joining[dice.IntN(len(joining))]
				rare := first[dice.IntN(len(first))] + " " + last[dice.IntN(len(last))]
				who := []string{one.Name, one.Participant, one.Name + " " + one.Participant, rare, strings.ToLower(rare), common(first) + " K."}[dice.IntN(6)]
				got, refused := r.whom(t, who)
				r.asksAll = true
				want, wantRefused := r.whom(t, who)
				r.asksAll = false
				if wantRefused != nil && len(wantRefused.Candidates) == 20 {
					crowds++
				}
				if got != want || !reflect.DeepEqual(refused, wantRefused) {
					t.Fatalf("seed %d: %q is %q, %+v; by every lane it is %q, %+v", seed, who, got, refused, want, wantRefused)
				}
				if got != "" && !strings.Contains(who, "u-") {
					chosen++
				}
			}
		}
		r.close()
	}
	if crowds < 20 || chosen < 20 {
		t.Errorf("only %d tickets met a crowd, and %d found one person by name", crowds, chosen)
	}
}

func TestAnErasedNameLeavesTheIndexOfNames(t *testing.T) {
	s := newSeries(t, time.Hour)
	for i, name := range []string{"Tom Lee", "Li Jones", "Zoë Kowal", "Anna Kowalska"} {
		s.register(keynote, report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Name: name})
	}
	if got, refused := s.whom(t, "Anna Kowalska"); got != "u-3" {
		t.Fatalf("the name gives %q, %v", got, refused)
	}
	s.shardOf(keynote, 1).do(command.KindErase, &command.Erase{Lane: must(s.room(keynote)).Lane(keynote, 1), Participant: "u-3", Now: s.now})
	if s.shardOf(keynote, 1).IndexesPart("kowalska") {
		t.Error("the index still has the name")
	}
	if got, refused := s.whom(t, "Anna Kowalska"); got != "" || refused.Code != apierr.UnknownParticipant {
		t.Errorf("the erased name gives %q, %v", got, refused)
	}
	if got, refused := s.whom(t, "Zoe Kowal"); got != "u-2" || !s.shardOf(keynote, 1).IndexesPart("zoe") {
		t.Errorf("the name beside it gives %q, %v", got, refused)
	}
}

func TestASearchForAFewPeopleDoesNotGiveWayToApply(t *testing.T) {
	s := newSeries(t, time.Hour)
	join := func(i int, name string) {
		s.register(keynote, report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Name: name})
	}
	search := func() int {
		_, answer, err := s.shardOf(keynote, 1).LanesFor(keynote, must(s.room(keynote)), 1, &scan.Question{Find: ticketparse.Mention{{Typed: "u-3"}}})
		if err != nil {
			t.Error(err)
		}
		return len(answer.Found)
	}
	for i, name := range []string{"Tom Lee", "Li Jones", "Zoë Kowal"} {
		join(i, name)
	}
	search()
	join(3, "Anna Kowalska")
	release := s.shardOf(keynote, 1).StallThoseWhoGiveWay(must(s.room(keynote)).Lane(keynote, 1))
	stalled := time.AfterFunc(time.Minute, release)
	if found := search(); found != 1 {
		t.Errorf("it found %d newcomers", found)
	}
	if !stalled.Stop() {
		t.Fatal("the search gave way")
	}
	release()
}

// BenchmarkNames times whole free-text tickets that are asked back, on a name that thousands, two or none bear. Common names are as in a
// real crowd: one in 40 has the commonest first name, and one in 100 the commonest surname.
func BenchmarkNames(b *testing.B) {
	word := func(prefix string, n uint64) string {
		return prefix + string([]byte{byte('a' + n%26), byte('a' + n/26%26), byte('a' + n/676%26), byte('a' + n/17576)})
	}
	for _, size := range []int{8000, 1_000_000} {
		dice := rand.New(rand.NewPCG(1, 1))
		first, last := rand.NewZipf(dice, 1.2, 10, 5000), rand.NewZipf(dice, 1.1, 20, 100_000)
		r := newRig(12, placement.DefaultLaneSize, start, 120_000, time.Hour.Milliseconds())
		for from := 0; from < size; from += 8000 {
			sessions := make([]report.Session, 8000)
			for i := range sessions {
				sessions[i] = report.Session{ID: fmt.Sprint("s-", from+i), Participant: fmt.Sprint("u-", from+i), Name: word("F", first.Uint64()) + " " + word("L", last.Uint64())}
				if i%1000 == 0 {
					sessions[i].Name = "Anna Kowalska"
				} else if i < 3 && from+8000 >= size {
					sessions[i].Name = "Faaaa Unique"
				}
			}
			r.registerAll(keynote, sessions)
		}
		for _, who := range []string{"Anna Kowalska", "Faaaa Unique", "Faaaa", "Ana Kowalksa", "u-77777777"} {
			b.Run(fmt.Sprintf("%d/%s", size, who), func(b *testing.B) {
				_, _ = r.whom(b, who)
				for b.Loop() {
					if _, refused := r.whom(b, who); refused == nil || refused.Code != apierr.Ambiguous && refused.Code != apierr.UnknownParticipant {
						b.Fatal(refused)
					}
				}
			})
		}
		r.close()
	}
}
