package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

const (
	// roomsAtOnce is how many of an incident's rooms are read together, and pagesAtOnce how many pages of one room.
	roomsAtOnce, pagesAtOnce = 16, 3
	// For one page, a lane reads up to laneBudget seconds of tracks, and all of a room's lanes up to pageBudget.
	// A page is then short, so that other questions get their turns between those of a long list.
	laneBudget, pageBudget = 250_000, 2_000_000
)

var errEstimatedList = apierr.New(apierr.Unavailable, "some of this room's copies could only estimate who was hit; try again later in the upgrade")

// Affected is everybody whom an incident hit.
type Affected struct {
	// Status is final once the incident's and its rooms' are, and revised if any of them has changed since.
	Status verdict.Status
	// Rooms are in order of id.
	Rooms []AffectedRoom
}

// AffectedRoom is those of one room.
type AffectedRoom struct {
	Room   string
	People []timeline.Loser
	// Compared counts the people who watched then, or were hit.
	Compared int
	status   verdict.Status
	// cohortSent says that the room is revised, and that one of its senders was in the blamed cohort.
	cohortSent bool
}

// listing is the making of one incident's list. It takes steps of a bounded cost, as many as the incident needs.
type listing struct {
	*Service
	of     *incident.Incident
	blamed fault.Fault
	votes  Relays // may be nil
	// stepWait is how long one step may take, or 0 for as long as the whole may.
	stepWait time.Duration
}

func (d *Service) listingOf(i *incident.Incident, stepWait time.Duration) *listing {
	l := &listing{Service: d, of: i, stepWait: stepWait}
	l.blamed.Span = clock.Span{From: i.Start, To: cmp.Or(i.End, max(i.Through, i.Start)+incident.LullMs)}
	switch {
	case i.Side == verdict.Sender:
		l.blamed.Senders = []string{i.Culprit}
	case i.Tag != "":
		l.blamed.Tag, l.blamed.Value, l.blamed.Inbound = i.Tag, i.Value, i.Cause == verdict.Downlink || i.Cause == verdict.Device
	default:
		l.blamed.Relay = i.Culprit
	}
	if d.relays != nil {
		l.votes = &sharedVotes{Relays: d.relays, kept: map[votesKey]*keptVotes{}}
	}
	return l
}

func (l *listing) step(ctx context.Context) (context.Context, context.CancelFunc) {
	if l.stepWait == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, l.stepWait)
}

// Affected lists who lost time to an incident. It fails if any of its rooms is out of reach.
func (d *Service) Affected(ctx context.Context, i *incident.Incident) (*Affected, error) {
	return d.AffectedInSteps(ctx, i, 0)
}

// AffectedInSteps is Affected for a caller who waits for as long as the list grows. It fails once one step has taken stepWait.
func (d *Service) AffectedInSteps(ctx context.Context, i *incident.Incident, stepWait time.Duration) (*Affected, error) {
	l := d.listingOf(i, stepWait)
	search, err := l.findRooms(ctx)
	if err != nil {
		return nil, err
	}
	rooms := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(search.own), maps.Keys(search.rooms)))))
	all := &Affected{Status: i.Status, Rooms: make([]AffectedRoom, len(rooms))}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(roomsAtOnce)
	for n, room := range rooms {
		reading.Go(func() (err error) {
			defer panics.Panic("the list of the affected", &err)
			all.Rooms[n], err = l.in(ctx, room)
			if apierr.Is(err, apierr.UnknownRoom) { // It has been erased since the incident was judged.
				all.Rooms[n], err = AffectedRoom{Room: room, status: verdict.Revised}, nil
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	// A room that only had some other trouble at the time has no say in the list's status. One that the fault could reach may have had victims before it was revised.
	all.Rooms = slices.DeleteFunc(all.Rooms, func(r AffectedRoom) bool {
		_, isOwn := slices.BinarySearch(search.own, r.Room)
		mayHaveChanged := search.onRelay[r.Room] && r.status == verdict.Revised || r.cohortSent
		return !isOwn && !mayHaveChanged && len(r.People) == 0
	})
	if all.Status == verdict.Provisional {
		return all, nil
	}
	if search.erased {
		all.Status = verdict.Revised
	}
	for _, room := range all.Rooms {
		all.Status = jointStatus(all.Status, room.status)
		if search.late[room.Room] && len(room.People) > 0 {
			all.Status = verdict.Revised
		}
	}
	return all, nil
}

// victimsOf is one room's part of an incident's list.
func (d *Service) victimsOf(ctx context.Context, room string, i *incident.Incident) (AffectedRoom, error) {
	return d.listingOf(i, 0).in(ctx, room)
}

// in lists the victims in one room. To find the room's faults is one step, and each page is another.
func (l *listing) in(ctx context.Context, room string) (none AffectedRoom, _ error) {
	searching, cancel := l.step(ctx)
	defer cancel()
	if err := outOfTime(searching); err != nil {
		return none, err
	}
	span := fault.Aftermath(l.blamed.Span)
	v, err := l.visit(searching, room, View{Span: span})
	if err != nil {
		return none, err
	}
	othersOf := v.others
	v.others = func(reads clock.Span) *others {
		o := othersOf(reads)
		o.relays = l.votes
		return o
	}
	settled := v.watchStatus(span)
	s, err := v.look(withSearch | withEverybodysFault | withStatus)
	if err != nil {
		return none, err
	}
	found, _, err := s.faults()
	if err != nil {
		return none, err
	}
	faults, err := l.withRivals(searching, room, &found)
	if err != nil {
		return none, err
	}
	q := &timeline.TollQuestion{Span: span, Faults: faults, Victims: true}
	if err := v.completeToll(s, q); err != nil {
		return none, err
	}
	v.round = func() (context.Context, context.CancelFunc) { return l.step(ctx) }
	toll, err := v.victims(q, q.SlotsFor(min(laneBudget, pageBudget/int64(max(1, s.lanes)))))
	if err != nil {
		return none, err
	}
	if l.of.Side == verdict.Sender { // who may watch others, and is no witness of their own fault
		toll.People = slices.DeleteFunc(toll.People, func(person uint64) bool { return person == xxhash.Sum64String(l.of.Culprit) })
	}
	status, err := settled()
	listed := AffectedRoom{Room: room, People: toll.Losers(), Compared: timeline.Distinct(toll.People), status: status}
	if err == nil && status == verdict.Revised && l.blamed.Tag != "" {
		listed.cohortSent, err = l.hasSenderInCohort(q)
	}
	return listed, err
}

// hasSenderInCohort looks at a toll's senders, as the votes name no cohort for those who only send.
func (l *listing) hasSenderInCohort(q *timeline.TollQuestion) (bool, error) {
	inCohort := func(sender scan.Packed) bool { return sender.Session.Tags.Get(l.blamed.Tag) == l.blamed.Value }
	for _, part := range q.Senders {
		var senders scan.Accounts
		if err := senders.UnmarshalBinary(part); err != nil || slices.ContainsFunc(senders, inCohort) {
			return err == nil, err
		}
	}
	return false, nil
}

// victims asks for all the pages of a toll. The first says how many there are.
func (v *visit) victims(q *timeline.TollQuestion, slotsInPage int) (*timeline.Toll, error) {
	q.Budget = math.MaxInt64 // A lane of release 5.0.0 knows no pages, and then reads all whom it nominates.
	pageFrom := func(first int) (*timeline.Toll, error) {
		paged := *q
		paged.Page = &timeline.Page{First: first, Next: first + slotsInPage}
		toll, err := v.askToll(&paged)
		if err == nil && toll.Estimated {
			return nil, errEstimatedList
		}
		return toll, err
	}
	all, err := pageFrom(0)
	if err != nil {
		return nil, err
	}
	var adding sync.Mutex
	pages, failed := errgroup.WithContext(context.Background())
	pages.SetLimit(pagesAtOnce)
	for first, slots := slotsInPage, all.Slots; first < slots && failed.Err() == nil; first += slotsInPage {
		pages.Go(func() (err error) {
			defer panics.Panic("the list of the affected", &err)
			page, err := pageFrom(first)
			if err == nil {
				adding.Lock()
				defer adding.Unlock()
				all.People, all.Victims = append(all.People, page.People...), append(all.Victims, page.Victims...)
			}
			return err
		})
	}
	return all, pages.Wait()
}
