package offline

import (
	"cmp"
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// lanes is a query.Room.
type lanes []*lane

func (ls lanes) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	all := new(scan.Answer)
	for _, l := range ls {
		answer, err := scan.Ask(q, l)
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return nil, err
		}
		all.Merge(answer)
	}
	return all, nil
}

// lane is a survey.Lane on which nothing more will be saved.
type lane struct {
	rooms    *Rooms
	roster   roster.Roster
	sessions []*session
	ledgers  []ledger.Ledger
	windows  *summary.Set
	keptFrom int64
	// panel returns the windows of the panel alone. It makes them from the reports at its first call.
	panel func() *summary.Set
	// The ends of the late reports, sorted, and the slots of the late sessions.
	lateEnds  []int64
	lateSlots []uint32
}

func (rs *Rooms) build(sessions []*session) (built lanes) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for part := range slices.Chunk(sessions, rs.options.LaneSize) {
		l := &lane{rooms: rs, sessions: part, ledgers: make([]ledger.Ledger, len(part)), windows: summary.NewSet(), keptFrom: part[0].room.keptFrom}
		l.panel, built = sync.OnceValue(l.sumUpPanel), append(built, l)
		group.Go(func() error {
			var stamps []clock.Stamp
			for slot, s := range part {
				s.deduplicate()
				stamps = l.place(uint32(slot), stamps[:0])
				l.enrol(s, stamps)
			}
			slices.Sort(l.lateEnds)
			return nil
		})
	}
	_ = group.Wait() // no step can fail
	return built
}

// deduplicate keeps the first copy of each report. It was late only if every copy was.
// It writes nothing a second time, as a search for cohorts may be reading the reports by then.
func (s *session) deduplicate() {
	if s.isDeduplicated() {
		return
	}
	slices.SortStableFunc(s.reports, func(a, b entry) int { return cmp.Compare(a.seq, b.seq) })
	kept := s.reports[:0]
	for _, e := range s.reports {
		if last := len(kept) - 1; last >= 0 && kept[last].seq == e.seq {
			kept[last].late = kept[last].late && e.late
		} else {
			kept = append(kept, e)
		}
	}
	s.reports = kept
}

func (s *session) isDeduplicated() bool {
	for i := 1; i < len(s.reports); i++ {
		if s.reports[i-1].seq >= s.reports[i].seq {
			return false
		}
	}
	return true
}

// place puts a session's reports in corrected time and into the windows, and returns their stamps.
func (l *lane) place(slot uint32, stamps []clock.Stamp) []clock.Stamp {
	rows, reports := &l.rooms.rows, l.sessions[slot].reports
	var row report.Row
	for i := range reports {
		_, err := row.Head.Decode(rows.bytes(&reports[i]))
		mustHold(err)
		stamps = append(stamps, clock.StampOf(&row.Head))
	}
	for i := range reports {
		e := &reports[i]
		at, settled := clock.Place(stamps, i)
		switch {
		case l.rooms.options.RawClocks:
			at = clock.Placement{End: stamps[i].T}
		case e.told && !settled:
			at = clock.Placement{End: e.end, Err: e.err}
		}
		e.end, e.err = at.End, at.Err
		l.ledgers[slot].Add(stamps[i], at)
		l.windows.Add(slot, at, rows.decode(e, &row), &row)
		if e.late {
			l.lateEnds = append(l.lateEnds, at.End)
		}
	}
	return stamps
}

// enrol adds the next session to the roster. Without joined_at, it joined when its reports say.
func (l *lane) enrol(s *session, stamps []clock.Stamp) {
	registered := s.Session
	if registered.JoinedAt == 0 {
		registered.JoinedAt = l.Now()
		if len(stamps) > 0 {
			registered.JoinedAt = s.reports[0].end - stamps[0].Dur - stamps[0].Seq*report.DefaultDur
		}
	}
	slot, _ := l.roster.Add(registered)
	if s.late {
		l.lateSlots = append(l.lateSlots, slot)
	}
}

func (l *lane) Roster() *roster.Roster            { return &l.roster }
func (l *lane) Ledger(slot uint32) *ledger.Ledger { return &l.ledgers[slot] }
func (l *lane) Watermark() int64                  { return clock.Always.To }
func (l *lane) Expired() int64                    { return cmp.Or(l.keptFrom, clock.Always.From) }
func (l *lane) Now() int64                        { return l.rooms.End().UnixMilli() }

func (l *lane) Endings() iter.Seq2[uint32, ledger.Ending] {
	return func(yield func(uint32, ledger.Ending) bool) {
		for slot := range l.ledgers {
			if !yield(uint32(slot), l.ledgers[slot].Ending()) {
				return
			}
		}
	}
}

func (l *lane) MayOwe(int64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for slot := range uint32(len(l.ledgers)) {
			if !yield(slot) {
				return
			}
		}
	}
}

func (l *lane) Counts(clock.Span, summary.Detail) ([]*summary.Counts, error) {
	return []*summary.Counts{&l.windows.Counts}, nil
}

func (l *lane) Windows(*summary.Need) ([]*summary.Set, error) { return []*summary.Set{l.windows}, nil }

func (l *lane) PanelWindows(clock.Span) ([]*summary.Set, error) {
	return []*summary.Set{l.panel()}, nil
}

func (l *lane) sumUpPanel() *summary.Set {
	set := summary.NewSet()
	var row report.Row
	for own, slot := range l.roster.Panel().Slots {
		for i := range l.sessions[slot].reports {
			e := &l.sessions[slot].reports[i]
			set.Add(uint32(own), clock.Placement{End: e.end, Err: e.err}, l.rooms.rows.decode(e, &row), &row)
		}
	}
	return set
}

func (l *lane) Reports(slot uint32, ends clock.Span) (rows account.Rows, _ error) {
	reports, store := l.sessions[slot].reports, &l.rooms.rows
	for i := range reports {
		if e := &reports[i]; ends.Contains(e.end) {
			rows = append(rows, account.Row{Layout: store.layouts[e.layout], Bytes: store.bytes(e), At: clock.Placement{End: e.end, Err: e.err}})
		}
	}
	return rows, nil
}

func (l *lane) Late(ends clock.Span) (int, error) {
	first, _ := slices.BinarySearch(l.lateEnds, ends.From)
	end, _ := slices.BinarySearch(l.lateEnds, ends.To)
	return max(0, end-first) + l.LateSessionsIn(ends), nil
}

func (l *lane) LateSessionsIn(ends clock.Span) (count int) {
	for _, slot := range l.lateSlots {
		s := l.roster.Stay(slot)
		if ends.Contains(s.JoinedAt) || s.JoinedAt < ends.From && l.Ledger(slot).Ending().MayLastTo(ends.From, s) {
			count++
		}
	}
	return count
}
