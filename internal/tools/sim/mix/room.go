package mix

import (
	"cmp"
	"iter"
	"strconv"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/names"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	stragglerPermille = 20
	// A viewer stays for 5 to 35 minutes. The stage stays throughout.
	shortestStay = 300_000
	longestStay  = 2_100_000
	// Mean ms between shared faults.
	keynoteFaultGap = 75_000
	roomFaultGap    = 900_000
	stageJoins      = 200 // ms
	seatsPerRelay   = 1500
	// memoSeats is the size from which a room's viewers gain by sharing their physics.
	memoSeats = 10_000
)

// Room is one room of the mix. It holds the seats from First to First+Size-1.
type Room struct {
	world.Room
	First, Size int
	// Open is the room's time.
	Open world.Span

	key     dice.Key
	filling int64 // ms over which the first viewers join
	relays  []string
	// stage is how many seats send. Stage holds their sessions, one meeting after another.
	stage int
	// meeting, if set, is the ms after which everyone leaves and others take the room's id.
	meeting int64
	// current is the permille of clients that send this release's report fields.
	current int64
	// kind names the room in the tags of its tickets.
	kind string
	// storm is set for the keynote of a real storm, and then decides who sits in its viewers' seats.
	storm *storm
}

func (m *Mix) build(index int) *Room {
	first, size := m.firsts[index], m.firsts[index+1]-m.firsts[index]
	r := &Room{First: first, Size: size, key: m.key().With(int64(index)), Open: m.open, filling: 1000, kind: "mix"}
	d, keynote := r.key.Roll(), index == 0 && m.config.Keynote > 0
	if keynote {
		r.Open.From, r.filling = cmp.Or(m.config.KeynoteStart, r.Open.From), max(r.filling, m.config.KeynoteJoin.Milliseconds())
	} else {
		r.Open.From += r.key.Named("ramp").Between(0, m.config.Ramp.Milliseconds())
	}
	r.Room = world.Room{ID: m.roomID(index), Software: world.AnySoftware(d), Present: r.present}
	if m.config.Backlog {
		r.Backlog = world.AnyBacklog(r.key)
	}
	if size >= memoSeats {
		r.Memo = new(world.Memo)
	}
	if keynote && m.config.Storm != (world.Span{}) {
		r.brewStorm(d, &m.config)
		return r
	}
	region := d.Int(0, 500)
	relays := min(size, d.Int(1, 2)+min(size/8, 2)+size/seatsPerRelay)
	if keynote {
		relays = cmp.Or(m.config.KeynoteRelays, relays)
	}
	for i := range relays {
		r.relays = append(r.relays, dice.Pick(d, "fra", "iad", "sin", "gru", "lhr")+"-"+strconv.Itoa(region+i))
	}
	// Three senders give the mean of six received tracks.
	senders, gap := min(size, dice.Pick(d, 1, 2, 3, 3, 3, 4, 4, 5)), int64(roomFaultGap)
	if keynote {
		senders, gap = min(size, 3), keynoteFaultGap
	} else if m.config.Calls {
		senders = size
	}
	r.stage = senders
	if m.platform != nil {
		m.widen(r, index, m.galleries[index])
	}
	for nth := 0; nth == 0 || r.meeting > 0 && r.meetingStart(nth) < r.Open.To-shortestOpen.Milliseconds(); nth++ {
		r.seatStage(d, nth)
	}
	if m.config.Calls && !keynote {
		for _, p := range r.Stage {
			r.maybeStraggle(d, p)
		}
	}
	atSender, begins := index%2 == 0, r.Open.From
	if keynote && m.config.KeynoteWaits {
		begins += r.filling
	}
	for t := begins + d.Between(10_000, gap/2); t < r.Open.To-20_000; t += d.Between(gap/2, gap*3/2) {
		// In the wide mix a relay never fails for one room alone.
		r.Inject(r.sharedFault(d, atSender || m.platform != nil, world.Span{From: t, To: t + d.Between(2000, 14_000)}))
		atSender = !atSender
	}
	return r
}

// meetingStart is when the room's nth meeting begins, from 0.
func (r *Room) meetingStart(nth int) int64 {
	if nth == 0 {
		return r.Open.From
	}
	length, origin := r.turnover(0)
	return origin + int64(nth)*length
}

// seatStage adds the senders of the room's nth meeting.
func (r *Room) seatStage(d *dice.Dice, nth int) {
	meeting := world.Span{From: r.meetingStart(nth), To: r.Open.To}
	if r.meeting > 0 {
		meeting.To = min(meeting.To, r.meetingStart(nth+1))
	}
	for seat := range r.stage {
		p := r.newPerson(seat, nth, meeting.Widen(-d.Between(0, stageJoins), 0))
		p.Role = report.Speaker
		if seat == 0 {
			p.Role = report.Host
		}
		p.Publish(report.Audio, 50, 33).DTX = d.Chance(250)
		p.Publish(report.Video, dice.Pick[int64](d, 15, 24, 30, 30), dice.Pick[int64](d, 600, 600, 600, 1700))
		r.Stage = append(r.Stage, p)
	}
}

func (r *Room) sharedFault(d *dice.Dice, atSender bool, span world.Span) *world.Fault {
	if atSender {
		f := world.AnyFault(d, world.Uplink, dice.Pick(d, world.Cap, world.Cap, world.Loss, world.Blackout), span)
		f.Who = []*world.Person{cmp.Or(r.At(d.Int(0, r.stage-1), span.From), r.Stage[0])}
		return f
	}
	f := world.AnyFault(d, world.RelayOut, dice.Pick(d, world.Loss, world.Loss, world.Blackout), span)
	f.Relay = dice.Pick(d, r.relays...)
	return f
}

func (r *Room) newPerson(seat, nth int, stay world.Span) *world.Person {
	n := seat + nth*r.Size
	key, id := r.key.With(int64(n)), strconv.Itoa(n+1)
	session := report.Session{ID: "s-" + id, Participant: "u-" + id, Name: names.Nth(r.key, n), Role: report.Viewer, JoinedAt: stay.From}
	p := world.NewPerson(key, session, r.relays[key.Named("relay").Between(0, int64(len(r.relays)-1))], stay.To)
	p.Current = key.Named("client").Chance(r.current)
	return p
}

// turnover returns how long a seat's sessions stay, and when its first one would have joined for such a stay.
func (r *Room) turnover(seat int) (stay, origin int64) {
	key := r.key.Named("seat").With(int64(seat))
	stay = key.Between(shortestStay, longestStay)
	if r.meeting > 0 {
		key, stay = r.key.Named("meeting"), r.meeting
	}
	return stay, r.Open.From + r.filling - key.With(0).Between(0, stay-5000)
}

// Person returns the nth session in one of the room's seats, both from 0, or nil if there is none.
func (r *Room) Person(seat, nth int) *world.Person {
	switch {
	case (seat < r.stage || r.meeting > 0) && nth >= len(r.Stage)/r.stage:
		return nil
	case seat < r.stage:
		return r.Stage[nth*r.stage+seat]
	case r.storm != nil:
		return r.storm.nthIn(seat, nth)
	}
	length, origin := r.turnover(seat)
	d := r.key.Named("stay").With(int64(seat + nth*r.Size)).Roll()
	stay := world.Span{From: origin + int64(nth)*length + d.Between(0, 3000), To: min(origin+int64(nth+1)*length, r.Open.To)}
	if nth == 0 {
		stay.From = r.Open.From + d.Between(0, r.filling-1)
	}
	if stay.Length() == 0 {
		return nil
	}
	p := r.newPerson(seat, nth, stay)
	r.maybeStraggle(d, p)
	return p
}

// maybeStraggle puts a few people on a bad line, which spoils what they receive and holds their reports up.
func (r *Room) maybeStraggle(d *dice.Dice, p *world.Person) {
	if d.Chance(stragglerPermille) {
		r.straggle(d, p)
	}
}

func (r *Room) straggle(d *dice.Dice, p *world.Person) {
	p.Straggles = true
	effect, who := dice.Pick(d, world.Loss, world.Loss, world.Cap, world.Blackout), []*world.Person{p}
	for t := p.JoinedAt + d.Between(2000, 25_000); t < p.Leaves; t += d.Between(10_000, 30_000) {
		f := world.AnyFault(d, world.Downlink, effect, world.Span{From: t, To: t + d.Between(4000, 25_000)})
		f.Who, t = who, f.To
		r.Inject(f)
	}
}

// At returns the session that has a seat at time t, or is about to. It is nil if there is none.
func (r *Room) At(seat int, t int64) *world.Person {
	if seat < r.stage && r.meeting == 0 {
		return r.Stage[seat]
	}
	if r.storm != nil {
		return r.storm.visitAt(seat, t).at(t)
	}
	length, origin := r.turnover(seat)
	return r.Person(seat, int(max(0, t-origin)/length))
}

func (r *Room) present(t int64) iter.Seq[*world.Person] {
	return func(yield func(*world.Person) bool) {
		for seat := range r.Size {
			if p := r.At(seat, t); p != nil && p.Stay().Contains(t) && !yield(p) {
				return
			}
		}
	}
}
