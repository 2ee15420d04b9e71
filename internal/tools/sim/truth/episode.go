package truth

import "example.com/freezeframe/internal/tools/sim/world"

// episode is what one fault cost one session, or its audience.
type episode struct {
	fault  *world.Fault
	person *world.Person
	// inside is the cost within the ticket's span, and whole the cost at any time.
	inside, whole cost
	// noticeable says that the harm in or near the span is not surely too small to notice.
	noticeable bool
	// ownSide says that the person's audience was harmed. Such a cost does not compare with a viewer's.
	ownSide bool
	// doubtful says that it is open to argument whose episode this is.
	doubtful bool
}

// cost is lost ms, added up over tracks and on the worst track. Either may be meant by "the most".
type cost struct{ sum, longest int64 }

func (c *cost) add(ms int64) { c.sum, c.longest = c.sum+ms, max(c.longest, ms) }

func (c cost) dwarfs(o cost) bool {
	return c.sum >= clearLead*o.sum && c.longest >= clearLead*o.longest
}

func weigh(room *world.Room, f *world.Fault, p *world.Person, span world.Span) episode {
	e := episode{fault: f, person: p}
	for _, sender := range room.Stage {
		e.watch(room, sender, p, span)
	}
	if len(p.Tracks) == 0 {
		return e
	}
	var audience, reached int
	var witness *world.Person
	until := min(f.Wake().To, span.To)
	for _, viewer := range witnesses(room, f) {
		if viewer == p {
			continue
		}
		audience++
		if f.Leg(p, viewer) != world.Missed {
			reached++
			if witness == nil || standing(viewer, until) >= standing(witness, until) {
				witness = viewer
			}
		}
	}
	if witness == nil {
		return e
	}
	leg, relay := f.Leg(p, witness), p.RelayAt(f.From)
	if leg >= world.LastHop && f.Site <= world.Decoder {
		// Viewers' own trouble is no episode of the sender's, but with no other audience it cannot be told from one.
		if reached == audience && f.Overlaps(span.Widen(margin, margin)) {
			e.noticeable, e.doubtful = true, true
		}
		return e
	}
	if e.noticeable && f.Site > world.Decoder {
		return e
	}
	e.ownSide = true
	e.watch(room, p, witness, span)
	ownRelay := f.Site < world.Link && f.Relay == relay && 2*reached >= audience
	e.doubtful = f.Site > world.Decoder && !ownRelay
	return e
}

// standing ranks those who could stand for an audience. The best stays until the given time, and never looks away.
func standing(p *world.Person, until int64) (rank int) {
	if p.Leaves >= until {
		rank += 2
	}
	if len(p.Spells) == 0 {
		rank++
	}
	return rank
}

// watch adds what the viewer lost of the sender's tracks.
func (e *episode) watch(room *world.Room, sender, viewer *world.Person, span world.Span) {
	near := span.Widen(margin, margin)
	for _, track := range sender.Tracks {
		harm := room.Harm(e.fault, track, viewer)
		e.inside.add(lostIn(harm, span))
		e.whole.add(lostIn(harm, e.fault.Wake()))
		for i, lost := range harm {
			if lost.Overlaps(near) && lostIn(harm[i:], world.Span{From: lost.From, To: lost.From + glance}) > surelyUnnoticed {
				e.noticeable = true
				break
			}
		}
	}
}

func lostIn(harm []world.Span, span world.Span) (ms int64) {
	for _, lost := range harm {
		ms += lost.Intersect(span).Length()
	}
	return ms
}

// witnesses samples the people who are in the room from the fault's start, and adds those whose fault it is.
func witnesses(room *world.Room, f *world.Fault) []*world.Person {
	var people []*world.Person
	own := map[string]bool{}
	for _, p := range f.Who {
		people, own[p.ID] = append(people, p), true
	}
	for p := range room.Present(f.From) {
		if !own[p.ID] {
			people = append(people, p)
		}
		if len(people) >= sample+len(f.Who) {
			break
		}
	}
	return people
}
