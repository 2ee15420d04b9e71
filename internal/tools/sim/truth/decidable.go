package truth

import (
	"slices"

	"example.com/freezeframe/internal/tools/sim/world"
)

// decidable reports whether one answer is right for every fault that would leave the same marks in the reports.
func decidable(room *world.Room, f *world.Fault, p *world.Person) bool {
	if f.Unprovable {
		return true // inconclusive is a right answer, and anything else but the truth is wrong
	}
	if f.Effect == world.Stall || f.Effect == world.Squeeze || f.Effect == world.Trickle && (f.Site == world.Encoder || f.Site == world.Decoder) {
		return true // only the person's own device or link lowers the frames that they send, or decode, in this way
	}
	if f.Client != nil {
		return true // the relay's other clients show it, at other times
	}
	if f.Track != nil {
		return true // a link carries all tracks, and the sender's account says whether this one left
	}
	if p.NeverConnects() || p.Lacks&world.AllCounters != 0 {
		return true // inconclusive is a right answer, and anything else but the truth is wrong
	}
	people := witnesses(room, f)
	if !slices.ContainsFunc(people, func(o *world.Person) bool { return o.ID == p.ID }) {
		people = append(people, p)
	}
	var honest []*world.Person
	for _, o := range people {
		if o.ID == p.ID {
			honest = append(honest, p)
		} else if tells(room, o, f) {
			honest = append(honest, o)
		}
	}
	seen, answers := marks(room, f, honest), blamesFor(f, p)
	for _, rival := range rivals(room, f, p) {
		others := Truth{Also: blamesFor(rival, p)}
		differs := func(b Blame) bool { return !others.Accepts(b.Side, b.Culprit) }
		if slices.ContainsFunc(answers, differs) && !farFetched(rival, f, honest) &&
			slices.Equal(seen, marks(room, rival, honest)) && !neighboursTell(room, f, rival) {
			answers = slices.DeleteFunc(answers, differs)
		}
	}
	return len(answers) > 0
}

// tellingRooms is how many other rooms must tell two faults apart. One might have trouble of its own.
const tellingRooms = 3

// neighboursTell reports whether other rooms on the relays would look different under the rival.
// A rival at a relay is in all its rooms, unless it is one sender's feed.
func neighboursTell(room *world.Room, f, rival *world.Fault) bool {
	if room.Neighbours == nil {
		return false
	}
	// A relay that serves many rooms may lose track of one stream, but does not drop or queue just its packets.
	if rival.Site == world.Feed && f.Effect != world.Blackout {
		return true
	}
	telling := map[*world.Room]bool{}
	for _, relay := range []string{f.Relay, rival.Relay} {
		for other := range room.Neighbours(relay) {
			there := f
			if !slices.Contains(other.Faults, f) {
				there = &world.Fault{Span: f.Span, Key: f.Key} // on nobody's uplink
			}
			honest := slices.DeleteFunc(witnesses(other, there), func(p *world.Person) bool { return !tells(other, p, f) })
			if !slices.Equal(marks(other, there, honest), marks(other, rival, honest)) {
				telling[other] = true
				if len(telling) == tellingRooms {
					return true
				}
			}
		}
	}
	return false
}

// farFetched reports whether the rival blames a whole relay for one sender's link, though others on that relay would wait
// in its queue too, or have round trips that go stale. Loss leaves a mark only if the relay would lose packets both ways, and a brief outage leaves none.
func farFetched(rival, f *world.Fault, people []*world.Person) bool {
	const staleAfter = 5000 // ms, or two checks
	marksOthers := f.Effect.Queues() || f.Effect == world.Blackout && f.Length() > staleAfter || f.Twice
	return rival.Site == world.RelayDown && (f.Site == world.Uplink || f.Site == world.Access) && marksOthers &&
		slices.ContainsFunc(people, func(p *world.Person) bool { return rival.HitsUplink(p) && !f.HitsUplink(p) })
}

// testified reports whether p wrote reports on the fault's time, at a fine enough grain.
func testified(p *world.Person, f *world.Fault) bool {
	return p.Leaves >= f.From+surelyNoticed+margin && !slices.ContainsFunc(p.Spells, func(s world.Spell) bool {
		return (s.Kind == world.Asleep || s.Kind == world.Throttled || s.Kind == world.Dropping) && s.Overlaps(f.Span)
	})
}

// tells reports whether a witness's reports show if the fault reached them, and are not drowned in other trouble.
func tells(room *world.Room, p *world.Person, f *world.Fault) bool {
	return testified(p, f) && p.Lacks&world.AllCounters == 0 && !slices.ContainsFunc(slices.Concat(p.Faults, room.Faults), func(o *world.Fault) bool {
		return o != f && o.HitsDownlink(p) && 2*o.Intersect(f.Span).Length() > f.Length()
	})
}

// marks lists whose round trip rises or whose checks go unanswered, and for each sender, whether its own account shows the fault and which viewers lose it.
func marks(room *world.Room, f *world.Fault, people []*world.Person) (seen []bool) {
	for _, p := range people {
		seen = append(seen, (tellsQueue(p, f) || tellsSilence(p, f)) && (f.HitsUplink(p) || f.HitsDownlink(p)))
	}
	for _, sender := range room.Stage {
		if !sender.Stay().Contains(f.From-1) || drowned(sender, f) {
			continue
		}
		tellsLoss := sender.Lacks&world.SenderLost == 0 && sender.Move == nil && testified(sender, f) &&
			(f.Effect != world.Blackout || sender.Leaves > f.To+margin) // a blackout's loss is told once it is over
		seen = append(seen, f.HitsUplink(sender) && (tellsLoss || tellsQueue(sender, f)))
		for _, viewer := range people {
			seen = append(seen, viewer != sender && f.Leg(sender, viewer) != world.Missed)
		}
	}
	return seen
}

// tellsQueue reports whether p's round trip would show the fault's queue, which takes a few measurements.
func tellsQueue(p *world.Person, f *world.Fault) bool {
	return p.Lacks&world.RoundTrip == 0 && f.Effect.Queues() &&
		f.Length() > p.CheckGap()+1500 && (f.Adapts == 0 || f.Adapts > p.CheckGap()+1500)
}

// tellsSilence reports whether p's reports would show that two connectivity checks in a row got no answer, or that one waited in each jam.
func tellsSilence(p *world.Person, f *world.Fault) bool {
	if f.Effect == world.Jam {
		return p.Current && f.Permille > p.CheckGap()+500
	}
	return p.Current && f.Effect == world.Blackout && f.Length() > 2*p.CheckGap()+1000
}

// rivals lists the same fault at every other site that could hurt p.
func rivals(room *world.Room, f *world.Fault, p *world.Person) (list []*world.Fault) {
	add := func(site world.Site, who *world.Person, relay, peer string) {
		rival := *f
		rival.Site, rival.Who, rival.Relay, rival.Peer = site, []*world.Person{who}, relay, peer
		list = append(list, &rival)
	}
	own := p.RelayAt(f.From)
	add(world.Downlink, p, "", "")
	add(world.RelayOut, nil, own, "")
	for _, o := range append(slices.Clone(room.Stage), p) {
		relay := o.RelayAt(f.From)
		add(world.Uplink, o, "", "")
		add(world.Access, o, "", "")
		add(world.RelayForward, nil, relay, "")
		add(world.RelayDown, nil, relay, "")
		if relay != own {
			add(world.Link, nil, own, relay)
			add(world.LinkBoth, nil, own, relay)
		}
		// A relay that fails on one stream to one viewer is that viewer's downlink by another name.
		if relay != own || f.Site != world.Downlink {
			add(world.Feed, o, own, "")
		}
	}
	return list
}

// drowned reports whether a sender's tracks say nothing about the fault, as its own uplink spoils them for everyone then.
func drowned(sender *world.Person, f *world.Fault) bool {
	return slices.ContainsFunc(sender.Faults, func(o *world.Fault) bool {
		return o.Key != f.Key && o.HitsUplink(sender) && 2*o.Intersect(f.Span).Length() > f.Length()
	})
}
