package mix

import (
	"iter"
	"slices"
	"strconv"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// shares are the permille of a storm's viewers who have each trait.
type shares struct {
	// unsynced send no time exchanges, as a television may not. current send the fields that release 1.0.0 lacked.
	unsynced, current int64
	// lacking have a browser that lacks some counters.
	lacking int64
	// rough have the jitter of Wi-Fi, and lossy lose up to 3% of their packets throughout, which costs them no episode.
	rough, lossy int64
	// lowLayer are sent a smaller picture, or fewer frames, for some or all of their stay.
	lowLayer int64
	// oddTimer report at intervals that are not quite a second.
	oddTimer int64
	// hiding put the tab in the background for a while.
	hiding int64
	// straggling are on a line that is bad for much of the time, and unlucky have one fault of their own link or device.
	straggling, unlucky int64
	// reloading is the share of those whom an incident hits who then reload the page.
	reloading int64
}

func anyShares(d *dice.Dice) shares {
	return shares{
		unsynced: d.Between(25, 35), current: d.Between(600, 900), lacking: d.Between(150, 350),
		rough: d.Between(150, 350), lossy: d.Between(200, 400), lowLayer: d.Between(200, 400), oddTimer: d.Between(300, 700),
		hiding: d.Between(50, 150), straggling: d.Between(15, 25), unlucky: d.Between(100, 200), reloading: d.Between(150, 250),
	}
}

const (
	// mostHarmlessLoss is in permille.
	mostHarmlessLoss = 30
	// People reload from 3 to 15 s after a fault begins, and the page is back 1 to 4 s later.
	soonestReload, latestReload   = 3000, 15_000
	quickestReturn, slowestReturn = 1000, 4000
	// noLastReportPermille of them close the page before it has sent its last report.
	noLastReportPermille = 500
	// These are in ms. A seat is vacant between one participant and the next.
	shortestSession, longestVacancy = 5000, 3000
)

// visit is one participant's sessions, in order. Each but the first follows a reload.
type visit []*world.Person

// at returns the session that is in the room at time t, or is about to be. It is nil if there is none.
func (v visit) at(t int64) *world.Person {
	if i := slices.IndexFunc(v, func(p *world.Person) bool { return t < p.Leaves }); i >= 0 {
		return v[i]
	}
	return nil
}

// stays yields the stays of the participants who have a seat, one after another.
func (s *storm) stays(seat int) iter.Seq2[int, world.Span] {
	return func(yield func(int, world.Span) bool) {
		open, d := s.room.Open, s.room.key.Named("stays").With(int64(seat)).Roll()
		// Most come early, and every seat is taken some time before the storm.
		filling := (s.during.From - open.From) * 3 / 4
		from := open.From + min(d.Between(0, filling), d.Between(0, filling), d.Between(0, filling))
		for nth := 0; from+shortestSession <= open.To; nth++ {
			stay := lasting(d, from, shortestStay, longestStay).Intersect(open)
			if !yield(nth, stay) {
				return
			}
			from = stay.To + d.Between(0, longestVacancy)
		}
	}
}

// nthIn returns the nth session in a viewer's seat, or nil.
func (s *storm) nthIn(seat, nth int) *world.Person {
	for participant, stay := range s.stays(seat) {
		sessions := s.visit(seat, participant, stay)
		if nth < len(sessions) {
			return sessions[nth]
		}
		nth -= len(sessions)
	}
	return nil
}

// visitAt returns the visit of the participant who has a viewer's seat at time t, or is about to.
func (s *storm) visitAt(seat int, t int64) visit {
	for participant, stay := range s.stays(seat) {
		if t < stay.To {
			return s.visit(seat, participant, stay)
		}
	}
	return nil
}

func (s *storm) visit(seat, nth int, stay world.Span) visit {
	p := s.room.newPerson(seat, nth, stay)
	d := p.Key.Named("storm").Roll()
	s.equip(d, p)
	s.disturb(d, p)
	s.twist.apply(p)
	sessions := visit{p}
	for _, incident := range s.incidents {
		last := sessions[len(sessions)-1]
		if at, reloads := s.reloadsAt(d, last, incident); reloads {
			sessions = append(sessions, reload(d, last, at, p.ID+"-"+strconv.Itoa(len(sessions))))
		}
	}
	return sessions
}

// equip draws a viewer's browser, timer and layer.
func (s *storm) equip(d *dice.Dice, p *world.Person) {
	p.Clock.Unsynced, p.Rough = d.Chance(s.shares.unsynced), d.Chance(s.shares.rough)
	if d.Chance(s.shares.lacking) {
		p.Lacks = dice.Pick(d, world.CommonlyLacked...)
	}
	if d.Chance(s.shares.oddTimer) {
		p.Interval = int32(d.Between(990, 1030)) //nolint:gosec // about a second
	}
	if d.Chance(s.shares.lowLayer) {
		span := dice.Pick(d, p.Stay(), lasting(d, anyTimeIn(d, p.Stay()), 20_000, 300_000))
		p.Spells = append(p.Spells, world.Spell{Kind: dice.Pick(d, world.LowLayer, world.LowLayer, s.lowestHarmlessLayer()), Span: span})
	}
	if d.Chance(s.shares.hiding) {
		p.Spells = append(p.Spells, world.Spell{Kind: world.Hidden, Span: lasting(d, anyTimeIn(d, p.Stay()), 5000, 120_000)})
	}
}

// lowestHarmlessLayer keeps a layer from being a slide show. A quarter of 15 frames a second would be one, which the truth does not count as harm.
func (s *storm) lowestHarmlessLayer() world.SpellKind {
	const leastFPS = 24
	for _, sender := range s.room.Stage {
		if slices.ContainsFunc(sender.Tracks, func(t *world.Track) bool { return t.FPS < leastFPS }) {
			return world.LowLayer
		}
	}
	return world.LowestLayer
}

func anyTimeIn(d *dice.Dice, span world.Span) int64 { return d.Between(span.From, span.To) }

// disturb draws a viewer's own loss and faults.
func (s *storm) disturb(d *dice.Dice, p *world.Person) {
	if d.Chance(s.shares.lossy) {
		rate := min(d.Between(1, mostHarmlessLoss), d.Between(1, mostHarmlessLoss))
		s.room.Inject(&world.Fault{Site: world.Downlink, Effect: world.Loss, Span: p.Stay(), Key: d.Key(), Permille: rate, Who: []*world.Person{p}})
	}
	once := lasting(d, anyTimeIn(d, p.Stay()), 3000, 15_000)
	switch {
	case d.Chance(s.shares.straggling):
		s.room.straggle(d, p)
	case !d.Chance(s.shares.unlucky):
	case d.Chance(250):
		stall := world.AnyFault(d, world.Decoder, world.Stall, once)
		stall.Who = []*world.Person{p}
		s.room.Inject(stall)
	default:
		s.strikeLink(d, p, world.AnyFault(d, world.Downlink, dice.Pick(d, world.Loss, world.Cap, world.Blackout), once))
	}
}

// reloadsAt decides whether an incident makes a viewer reload the page, and when.
func (s *storm) reloadsAt(d *dice.Dice, p *world.Person, incident incident) (at int64, reloads bool) {
	hit := slices.IndexFunc(incident.faults, func(f *world.Fault) bool { return s.reaches(f, p) })
	if hit < 0 || !d.Chance(s.shares.reloading) {
		return 0, false
	}
	at = incident.faults[hit].From + d.Between(soonestReload, latestReload)
	// A page that cannot reach the service cannot be loaded either.
	online := p.Sends(at) == at
	return at, online && at+slowestReturn+shortestSession <= p.Leaves
}

// reaches reports whether a viewer is in the room as a fault begins, and gets some stream through it.
func (s *storm) reaches(f *world.Fault, p *world.Person) bool {
	return p.Stay().Contains(f.From) && slices.ContainsFunc(s.room.Stage, func(sender *world.Person) bool { return f.Leg(sender, p) != world.Missed })
}

// reload ends a session at a time, and returns the one that follows it on the same device, link and relay.
func reload(d *dice.Dice, old *world.Person, at int64, id string) *world.Person {
	next := *old
	next.ID, next.Key, next.JoinedAt, next.Faults = id, d.Key(), at+d.Between(quickestReturn, slowestReturn), nil
	for _, f := range old.Faults {
		again := *f
		again.Who = []*world.Person{&next}
		next.Faults = append(next.Faults, &again)
	}
	old.Leaves, old.Crashes = at, d.Chance(noLastReportPermille)
	return &next
}
