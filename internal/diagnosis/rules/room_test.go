package rules_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// testRoom holds accounts in lanes, and fails the test if the rules read outside their limits.
type testRoom struct {
	tb       testing.TB
	accounts []account.Account
	lanes    []testLane
	limits   clock.Span
	// asking is held for each round, as a jury's tickets ask at once.
	asking sync.Mutex
	rounds int
	probes int
}

type testLane struct {
	roster *roster.Roster
	sets   []*summary.Set
}

// place puts a session's reports, which are in order of seq, in corrected time.
func place(s report.Session, reports []report.Report) account.Account {
	stamps := make([]clock.Stamp, len(reports))
	var row report.Row
	for i := range reports {
		row.Set(&reports[i])
		stamps[i] = clock.StampOf(&row.Head)
	}
	a := account.Account{Session: s}
	for i, r := range reports {
		at, _ := clock.Place(stamps, i)
		a.Reports = append(a.Reports, account.Placed{Report: r, At: at})
	}
	return a
}

// newRoom makes one lane with one set. With dice, it scatters the sessions over lanes and
// the reports over sets, in any order, and seals some of the sets.
func newRoom(tb testing.TB, accounts []account.Account, dice *rand.Rand) *testRoom {
	tb.Helper()
	accounts = slices.Clone(accounts)
	slices.SortFunc(accounts, func(a, b account.Account) int { return cmp.Compare(a.Session.ID, b.Session.ID) })
	room := &testRoom{tb: tb, accounts: accounts, limits: clock.Always}
	roll := func(n int) int {
		if dice == nil {
			return 0
		}
		return dice.IntN(n)
	}
	for range 1 + roll(4) {
		lane := testLane{roster: &roster.Roster{}}
		for range 1 + roll(4) {
			lane.sets = append(lane.sets, summary.NewSet())
		}
		room.lanes = append(room.lanes, lane)
	}
	type arrival struct {
		lane   testLane
		slot   uint32
		report *account.Placed
	}
	var arrivals []arrival
	first := roll(max(1, len(accounts)))
	for i := range accounts {
		a, lane := &accounts[(first+i)%len(accounts)], room.lanes[roll(len(room.lanes))]
		slot, _ := lane.roster.Add(a.Session)
		for j := range a.Reports {
			arrivals = append(arrivals, arrival{lane, slot, &a.Reports[j]})
		}
	}
	if roll(2) == 1 {
		dice.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
	}
	layouts := map[string]*report.Layout{}
	var row report.Row
	for _, a := range arrivals {
		encoded := report.AppendLayout(nil, &a.report.Report)
		if layouts[string(encoded)] == nil {
			layouts[string(encoded)] = must(report.ParseLayout(encoded))(tb)
		}
		row.Set(&a.report.Report)
		a.lane.sets[roll(len(a.lane.sets))].Add(a.slot, a.report.At, layouts[string(encoded)], &row)
	}
	for _, lane := range room.lanes {
		for i, set := range lane.sets {
			if roll(2) == 1 {
				lane.sets[i] = must(summary.Decode(must(set.AppendBinary(nil))(tb)))(tb)
			}
		}
	}
	return room
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(tb testing.TB) T {
		tb.Helper()
		if err != nil {
			tb.Fatal(err)
		}
		return value
	}
}

func (r *testRoom) read(ends clock.Span) {
	if !ends.Empty() && ends.Intersect(r.limits) != ends {
		r.tb.Errorf("the rules read %v, outside %v", ends, r.limits)
	}
}

func (r *testRoom) Round(q rules.Question) (answer rules.Answer, _ error) {
	r.asking.Lock()
	defer r.asking.Unlock()
	r.rounds++
	if answer.Accounts = r.accountsOf(q.People, q.Ends); q.Windows != nil {
		answer.Windows, r.probes = r.ask(q.Windows), r.probes+len(q.Windows.Probes)
	}
	return answer, nil
}

func (r *testRoom) accountsOf(participants []string, ends clock.Span) (found []account.Account) {
	r.read(ends)
	for _, a := range r.accounts {
		if slices.Contains(participants, a.Session.Participant) {
			a.Reports = slices.DeleteFunc(slices.Clone(a.Reports), func(p account.Placed) bool { return !ends.Contains(p.At.End) })
			if len(a.Reports) > 0 || a.Session.JoinedAt < ends.To {
				found = append(found, a)
			}
		}
	}
	return found
}

func (r *testRoom) ask(q *window.Query) *window.Answer {
	r.read(q.Reads())
	var all window.Answer
	for _, lane := range r.lanes {
		all.Merge(window.Ask(q, lane.roster, lane.sets))
	}
	return &all
}
