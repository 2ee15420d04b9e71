package scan

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/report"
)

// silentLane is as much of a lane with no reports as coverage needs.
type silentLane struct {
	Lane
	roster roster.Roster
}

func (l *silentLane) Roster() *roster.Roster               { return &l.roster }
func (l *silentLane) Ledger(uint32) *ledger.Ledger         { return new(ledger.Ledger) }
func (l *silentLane) MayOwe(int64) iter.Seq[uint32]        { return l.roster.InOrder() }
func (l *silentLane) CountReports(clock.Span) (int, error) { return 0, nil }
func (l *silentLane) Now() int64                           { return 5000 }
func (l *silentLane) Expired() int64                       { return 0 }

func TestTheShortListHasAllWhoWouldBeNamed(t *testing.T) {
	q := &Question{Coverage: &CoverageQuestion{Reads: clock.Span{To: 5000}, Complainant: "7"}}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var sum Answer
		var awaited []Member
		for range 1 + dice.IntN(4) {
			lane := new(silentLane)
			for range 1 + dice.IntN(100) {
				role := map[int]report.Role{0: report.Host, 1: report.Speaker}[dice.IntN(60)]
				s := report.Session{ID: fmt.Sprint(dice.Uint32()), Participant: fmt.Sprint(dice.IntN(40)), Role: role, JoinedAt: 1 + 9000*dice.Int64N(2)}
				slot, _ := lane.roster.Add(s)
				if s.JoinedAt == 1 {
					m := memberAt(lane, slot)
					m.Rank = weight(s, "7")
					awaited = append(awaited, m)
				}
			}
			part := Answer{sofar: &sum}
			if err := part.coverage(q, lane); err != nil {
				t.Fatal(err)
			}
			sum.Coverage.merge(&part.Coverage)
		}
		if got, want := sum.Coverage.Named, foremost(awaited); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}
