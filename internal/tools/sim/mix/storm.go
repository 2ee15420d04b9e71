package mix

import (
	"slices"
	"strconv"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// SmallestStorm is the least keynote in which each relay has viewers enough to complain.
const SmallestStorm = 100

const (
	stormSenders = 3
	// A storm's room has from 8 to 20 relays, but none with under viewersPerRelay viewers.
	fewestStormRelays, mostStormRelays, viewersPerRelay = 8, 20, 25
	// A storm's time has stormSlots equal parts. Each incident begins early in one, and the rest is for their tickets.
	stormSlots = 6
	// A host's link flaps until 15 to 30 s have passed, which the last flap may outlast. It is well for at least 10 s between its two incidents.
	shortestFlapping, longestFlapping, shortestRespite = 15_000, 30_000, 10_000
	// heldPermille is how often a bad link also keeps its owner's reports back, for 10 to 90 s after it has recovered.
	heldPermille, shortestHold, longestHold = 500, 10_000, 90_000
)

// storm is the keynote of a real storm. Its shares and delays are assumptions, so the seed varies them. See journal/real-storm.md.
type storm struct {
	room *Room
	// during is the time of its incidents and tickets.
	during    world.Span
	shares    shares
	twist     Twist
	incidents []incident // in order of time
}

// incident is the faults of senders or relays that begin together.
type incident struct {
	name   string
	faults []*world.Fault
	// weight is its share of the tickets, against the other incidents' and the viewers' own trouble.
	weight int64
}

// brewStorm gives a keynote the relays, the stage and the faults of a real storm.
func (r *Room) brewStorm(d *dice.Dice, config *Config) {
	during := config.Storm
	s := &storm{room: r, during: during, twist: config.Twist, shares: anyShares(d)}
	r.storm, r.kind, r.stage, r.current = s, "storm", stormSenders, s.shares.current
	for i := range min(d.Int(fewestStormRelays, mostStormRelays), r.Size/viewersPerRelay) {
		// The room's id keeps other rooms, which the faults do not reach, from vouching for the relay.
		r.relays = append(r.relays, dice.Pick(d, "fra", "iad", "sin", "gru", "lhr")+"-"+r.ID+"-"+strconv.Itoa(i))
	}
	r.seatStage(d, 0)
	left := [][]brew{{s.hostFails}, {s.relayFails}, {s.relayFlaps}, {s.overlaps}}
	if config.HostFlaps {
		left[0] = dice.Pick(d, []brew{s.hostFails, s.hostFlaps}, []brew{s.hostFlaps, s.hostFails})
	}
	slot := during.Length() / stormSlots
	for from := during.From; len(left) > 0; {
		next, wellAgain := d.Int(0, len(left)-1), int64(0)
		for _, brew := range left[next] {
			i := brew(d, max(from+d.Between(0, slot/4), wellAgain))
			s.incidents = append(s.incidents, i)
			from, wellAgain = from+slot, i.faults[len(i.faults)-1].To+shortestRespite
		}
		left = slices.Delete(left, next, next+1)
	}
}

// brew makes an incident that begins at a time.
type brew func(d *dice.Dice, from int64) incident

func lasting(d *dice.Dice, from, shortest, longest int64) world.Span {
	return world.Span{From: from, To: from + d.Between(shortest, longest)}
}

func (s *storm) hostFails(d *dice.Dice, from int64) incident {
	f := s.strikeUplink(d, s.room.Stage[0], lasting(d, from, 6000, 16_000))
	return incident{name: "the host's link", faults: []*world.Fault{f}, weight: d.Between(25, 40)}
}

func (s *storm) relayFails(d *dice.Dice, from int64) incident {
	f := s.strikeRelay(d, lasting(d, from, 6000, 16_000))
	return incident{name: "a relay", faults: []*world.Fault{f}, weight: d.Between(12, 22)}
}

// relayFlaps has a relay fail four to six times, for a few seconds each.
func (s *storm) relayFlaps(d *dice.Dice, from int64) incident {
	faults := []*world.Fault{s.strikeRelay(d, flap(d, from))}
	for range d.Int(3, 5) {
		faults = append(faults, s.room.Inject(nextFlap(d, faults[len(faults)-1])))
	}
	return incident{name: "a relay that flaps", faults: faults, weight: d.Between(12, 22)}
}

// hostFlaps has the host's uplink fail for a few seconds at a time. If it holds their reports back, it does so throughout.
func (s *storm) hostFlaps(d *dice.Dice, from int64) incident {
	host, whole := s.room.Stage[0], lasting(d, from, shortestFlapping, longestFlapping)
	faults := []*world.Fault{anyUplinkFault(d, flap(d, from))}
	faults[0].Who = []*world.Person{host}
	for last := s.room.Inject(faults[0]); last.To < whole.To; {
		last = s.room.Inject(nextFlap(d, last))
		faults = append(faults, last)
	}
	mayHold(d, host, world.Span{From: from, To: faults[len(faults)-1].To})
	return incident{name: "the host's link in flaps", faults: faults, weight: d.Between(25, 40)}
}

func flap(d *dice.Dice, from int64) world.Span { return lasting(d, from, 2000, 4000) }

// nextFlap returns the same fault again, after a few seconds of health.
func nextFlap(d *dice.Dice, last *world.Fault) *world.Fault {
	again := *last
	again.Key, again.Span = d.Key(), flap(d, last.To+d.Between(1000, 6000))
	return &again
}

// overlaps has a relay fail while a speaker's link does.
func (s *storm) overlaps(d *dice.Dice, from int64) incident {
	uplink := s.strikeUplink(d, dice.Pick(d, s.room.Stage[1:]...), lasting(d, from, 8000, 16_000))
	relay := s.strikeRelay(d, lasting(d, from+d.Between(1000, 6000), 6000, 16_000))
	return incident{name: "a speaker's link and a relay at once", faults: []*world.Fault{uplink, relay}, weight: d.Between(15, 30)}
}

func (s *storm) strikeUplink(d *dice.Dice, sender *world.Person, span world.Span) *world.Fault {
	return s.strikeLink(d, sender, anyUplinkFault(d, span))
}

func anyUplinkFault(d *dice.Dice, span world.Span) *world.Fault {
	return world.AnyFault(d, world.Uplink, dice.Pick(d, world.Cap, world.Cap, world.Loss, world.Blackout), span)
}

// strikeLink puts a fault on a person's own link, which may hold their reports back too.
func (s *storm) strikeLink(d *dice.Dice, p *world.Person, f *world.Fault) *world.Fault {
	f.Who = []*world.Person{p}
	mayHold(d, p, f.Span)
	return s.room.Inject(f)
}

func mayHold(d *dice.Dice, p *world.Person, bad world.Span) {
	if d.Chance(heldPermille) {
		p.Spells = append(p.Spells, world.Spell{Kind: world.Offline, Span: bad.Widen(0, d.Between(shortestHold, longestHold))})
	}
}

func (s *storm) strikeRelay(d *dice.Dice, span world.Span) *world.Fault {
	f := world.AnyFault(d, world.RelayOut, dice.Pick(d, world.Loss, world.Loss, world.Blackout, world.Cap), span)
	f.Relay = dice.Pick(d, s.room.relays...)
	return s.room.Inject(f)
}

// Troubled reports whether one of a storm's shared faults is on at time t, or ended under so many ms before.
func (r *Room) Troubled(t, after int64) bool {
	return slices.ContainsFunc(r.storm.incidents, func(i incident) bool {
		return slices.ContainsFunc(i.faults, func(f *world.Fault) bool { return f.Widen(0, after).Contains(t) })
	})
}
