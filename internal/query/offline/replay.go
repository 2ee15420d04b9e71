package offline

import (
	"context"
	"math"
	"runtime"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
)

// replayedSeats is how many seats' reports a replay keeps once they have been asked for. It covers the senders of any room.
const replayedSeats = 1024

// Source is a room whose reports can be made again at any time, as a simulated room's can.
type Source struct {
	Room  string
	Seats int
	// Add adds the sessions that sat in one seat, of which there is at least one, and their reports.
	// It must give the same each time, and is called from several goroutines.
	Add func(to *Rooms, seat int) error
}

// Replay returns a query service on a room that is too large to hold, and on the evidence that rs has. Nothing may be added afterwards.
//
// The room is built one lane at a time, by the code that builds a recording's. Of each lane only the sums are kept: its windows, ledgers,
// votes and marks. A verdict reads the reports themselves of only a few people, and those are made again when it asks.
func (rs *Rooms) Replay(ctx context.Context, source Source) (*query.Service, error) {
	count := (source.Seats-1)/rs.options.LaneSize + 1
	seats, _ := lru.New[int, *lane](replayedSeats) // fails only for a size of zero
	r := &replay{
		Rooms: rs, source: source, seats: seats, lanes: make([]*replayedLane, count),
		whole: &room{id: source.Room, tallies: map[string][]relayvote.Tally{}},
	}
	rs.cohorts.marks = &marks{rooms: make([]*room, count)}
	err := onEveryCore(ctx, count, r.build)
	return query.New(r, rs.End), err
}

// replay is a query.Rooms with one room, and that query.Room.
type replay struct {
	*Rooms
	source Source
	lanes  []*replayedLane
	// whole has the votes of all the lanes.
	whole *room
	seats *lru.Cache[int, *lane]
}

// replayedLane is a lane that has dropped its reports.
type replayedLane struct {
	*lane
	replay *replay
	// seatOf has the seat of each slot.
	seatOf []int32
}

// make builds the seats from first to end-1 as the one lane of a recording of their own.
func (r *replay) make(first, end int) (*replayedLane, error) {
	part := New(Options{LaneSize: math.MaxInt, RawClocks: r.options.RawClocks})
	l := &replayedLane{replay: r}
	for seat := first; seat < end; seat++ {
		if err := r.source.Add(part, seat); err != nil {
			return nil, err
		}
		for len(l.seatOf) < len(part.rooms[r.source.Room].sessions) {
			l.seatOf = append(l.seatOf, int32(seat))
		}
	}
	l.lane = part.build(part.rooms[r.source.Room].sessions)[0]
	return l, nil
}

// build makes the nth lane, hands its votes and marks to the whole room, and drops its reports.
func (r *replay) build(n int) error {
	l, err := r.make(n*r.options.LaneSize, min((n+1)*r.options.LaneSize, r.source.Seats))
	if err != nil {
		return err
	}
	l.panel() // while it has the reports
	part := l.rooms
	tallies := part.talliesOf(part.rooms[r.source.Room])
	// A mark is numbered by the last of the rooms, and here each lane stands for one.
	numbered, writers := &marks{rooms: r.cohorts.marks.rooms[:n+1], troubled: map[int64]bool{}}, cohort.Writers{}
	for slot, s := range l.sessions {
		if s.Tags != "" {
			part.mark(numbered, writers, s, uint32(slot))
		}
		s.reports, s.room = nil, nil
	}
	sheets := writers.Sheets()
	l.rooms, r.lanes[n], numbered.rooms[n] = r.Rooms, l, &room{id: r.source.Room, sessions: l.sessions}

	r.committing.Lock()
	defer r.committing.Unlock()
	r.anchoredEnd, r.claimedEnd = max(r.anchoredEnd, part.anchoredEnd), max(r.claimedEnd, part.claimedEnd)
	r.cohorts.marks.sheets = append(r.cohorts.marks.sheets, sheets...)
	for relay, pages := range tallies {
		r.whole.tallies[relay] = addPages(r.whole.tallies[relay], pages)
	}
	for relay := range part.relays {
		r.relay(relay).rooms[r.whole] = true
	}
	return nil
}

// addPages adds more of one room's tallies on a relay to those that it has.
func addPages(sum, more []relayvote.Tally) []relayvote.Tally {
	for _, page := range more {
		at := slices.IndexFunc(sum, func(t relayvote.Tally) bool { return t.First == page.First && t.Late == page.Late })
		if at < 0 {
			sum = append(sum, page)
			continue
		}
		for second, counts := range page.Counts {
			sum[at].Counts[second].Add(counts)
		}
	}
	return sum
}

func (r *replay) Open(ctx context.Context, id string) (query.Room, error) {
	if id != r.source.Room {
		return r.Rooms.Open(ctx, id)
	}
	return r, nil
}

func (r *replay) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	answers := make([]*scan.Answer, len(r.lanes))
	err := onEveryCore(ctx, len(r.lanes), func(n int) (err error) {
		answers[n], err = scan.Ask(q, r.lanes[n])
		return err
	})
	if err != nil {
		return nil, err
	}
	all := new(scan.Answer)
	for _, answer := range answers {
		all.Merge(answer)
	}
	return all, nil
}

func (l *replayedLane) Reports(slot uint32, ends clock.Span) (account.Rows, error) {
	seat := l.seatOf[slot]
	alone, kept := l.replay.seats.Get(int(seat))
	if !kept {
		made, err := l.replay.make(int(seat), int(seat)+1)
		if err != nil {
			return nil, err
		}
		alone = made.lane
		l.replay.seats.Add(int(seat), alone)
	}
	first, _ := slices.BinarySearch(l.seatOf, seat)
	return alone.Reports(slot-uint32(first), ends)
}

// onEveryCore does jobs 0 to count-1, until one fails or ctx ends.
func onEveryCore(ctx context.Context, count int, job func(n int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range count {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return job(n)
		})
	}
	return group.Wait()
}
