package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

// roomsAtOnce is how many of an incident's rooms are read together.
const roomsAtOnce = 16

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
	status verdict.Status
}

// Affected lists who lost time to an incident. It fails if any of its rooms is out of reach.
func (d *Service) Affected(ctx context.Context, i *incident.Incident) (*Affected, error) {
	end := cmp.Or(i.End, max(i.Through, i.Start)+incident.LullMs)
	blamed := fault.Fault{Span: clock.Span{From: i.Start, To: end}}
	search := &roomSearch{Service: d, fault: blamed.Span, rooms: map[string]bool{}, late: map[string]bool{}}
	own, err := search.ownRooms(ctx, i, &blamed)
	if err == nil && i.Side != verdict.Sender {
		err = search.addVoteless(ctx, &blamed)
	}
	if err == nil && i.Side != verdict.Sender && !blamed.Inbound {
		err = search.addAudiences(ctx, blamed.Span)
	}
	if err != nil {
		return nil, err
	}
	rooms := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(own), maps.Keys(search.rooms)))))
	all := &Affected{Status: i.Status, Rooms: make([]AffectedRoom, len(rooms))}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(roomsAtOnce)
	for n, room := range rooms {
		reading.Go(func() (err error) {
			defer panics.Panic("the list of the affected", &err)
			all.Rooms[n], err = d.affectedIn(ctx, room, i, blamed)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	// A room that only had some other trouble at the time has no say in the list's status.
	all.Rooms = slices.DeleteFunc(all.Rooms, func(r AffectedRoom) bool {
		_, isOwn := slices.BinarySearch(own, r.Room)
		return !isOwn && len(r.People) == 0
	})
	if all.Status == verdict.Provisional {
		return all, nil
	}
	for _, room := range all.Rooms {
		all.Status = jointStatus(all.Status, room.status)
		if search.late[room.Room] && len(room.People) > 0 {
			all.Status = verdict.Revised
		}
	}
	return all, nil
}

func (d *Service) affectedIn(ctx context.Context, room string, i *incident.Incident, blamed fault.Fault) (AffectedRoom, error) {
	toll, status, err := d.victimsIn(ctx, room, i, blamed)
	switch {
	case apierr.Is(err, apierr.UnknownRoom):
		// It has been erased since the incident was judged.
		return AffectedRoom{Room: room, status: verdict.Revised}, nil
	case err != nil:
		return AffectedRoom{}, err
	}
	return AffectedRoom{room, toll.Losers(), status}, nil
}

func (d *Service) victimsIn(ctx context.Context, room string, i *incident.Incident, blamed fault.Fault) (*timeline.Toll, verdict.Status, error) {
	span := fault.Aftermath(blamed.Span)
	v, err := d.visit(ctx, room, View{Span: span})
	if err != nil {
		return nil, "", err
	}
	settled := v.watchStatus(span.Widen(searchMargin, searchMargin))
	s, err := v.look(withSearch | withEverybodysFault)
	if err != nil {
		return nil, "", err
	}
	found, _, err := s.faults()
	if err != nil {
		return nil, "", err
	}
	toll, err := v.toll(s, &timeline.TollQuestion{Span: span, Faults: withRivals(i, blamed, &found), Victims: true})
	if err != nil {
		return nil, "", err
	}
	status, err := settled()
	return toll, status, err
}

// withRivals returns an incident's fault, and then those of a room's that compete with it. The room's others are the incident itself, and say whom it reached there.
func withRivals(i *incident.Incident, blamed fault.Fault, found *rules.Faults) []fault.Fault {
	faults := []fault.Fault{blamed}
	for _, t := range slices.Concat(found.Shared, found.Private) {
		own := &faults[0]
		switch blame, is := suspectOf(&t, i); {
		case !is && t.Side == verdict.Inconclusive && i.Tag != "":
			// A room alone often cannot tell a cohort's fault, and a member's verdict then names the cohort.
		case !is:
			faults = append(faults, t.Fault)
		case blame.Side == verdict.Viewer:
			// What a member lost says nothing of their neighbours.
			for _, claim := range t.Fault.Claims {
				if claim.Alone && t.Tags[claim.Participant].Get(i.Tag) == i.Value {
					own.Claims = append(own.Claims, claim)
				}
			}
		default:
			own.Senders, own.Feeds = slices.Concat(own.Senders, t.Fault.Senders), slices.Concat(own.Feeds, t.Fault.Feeds)
			own.Claims = slices.Concat(own.Claims, t.Fault.Claims)
		}
	}
	return faults
}

// suspectOf returns the culprit or suspect by which a testimony is about an incident: the incident's own, or the part of a member that a cohort's fault hits.
func suspectOf(t *rules.Testimony, i *incident.Incident) (_ verdict.Blame, is bool) {
	for _, b := range append([]verdict.Blame{t.Blame}, t.Suspects...) {
		if i.Tag == "" {
			is = b.Side == i.Side && b.Culprit == i.Culprit
		} else {
			ofItsKind := b.Cause == i.Cause || i.Cause == "" && b.Cause != verdict.Device || b.Side == verdict.Viewer && t.Side == verdict.Inconclusive
			is = b.Side != verdict.Relay && ofItsKind && t.Tags[b.Culprit].Get(i.Tag) == i.Value
		}
		if is {
			return b, true
		}
	}
	return verdict.Blame{}, false
}
