package relayvote

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// One cause begins and ends everywhere together. So the trouble on another relay that began and ended with the accused one's
// is its echo, and the rest says little of the cause. This file measures the echo, and causes.go weighs it.

// timing is how closely another relay's trouble must keep to the accused one's seconds.
type timing int

const (
	// together is within the seconds that reports straddle.
	together timing = iota
	// staggered is within staggerSeconds more, as a provider reaches each relay by another route.
	staggered
	// overlapping is whenever it began and ended.
	overlapping
	timings
)

const (
	// staggerSeconds is how far apart one fault may begin or end on two relays. The reads go on for just longer after an episode.
	staggerSeconds = 3
	// An edge is seen if the trouble steps by edgeShare of itself there.
	edgeShare = 0.25
	// An episode begins and ends up to outlastSeconds outside its fault, as a picture waits for a key frame and clocks are vague.
	outlastSeconds = 5.0
	// A step is measured in fewer seconds than the trouble itself, so a rise of up to stepSlack times as much has all stepped there.
	stepSlack = 1.7
	// Trouble that has grown overtaking times, and by one room more, has a second cause.
	overtaking = 1.4
	// The trouble of a steady fault changes by up to steadyChange of itself in an average second, its edges included.
	steadyChange = 0.2
	// With flickerChange it only comes and goes.
	flickerChange = 0.95
)

// toll is how many of a relay's rooms were troubled: as a whole, and as the shares of people who were singled out in the rest.
type toll struct{ rooms, whole, singled float64 }

func (t toll) troubled() float64 { return t.whole + t.singled }

func (t toll) share() float64 { return t.troubled() / max(t.rooms, 1.0/shareUnits) }

// perRoom returns the toll of an average room.
func (t toll) perRoom() toll {
	rooms := max(t.rooms, 1.0/shareUnits)
	return toll{1, t.whole / rooms, t.singled / rooms}
}

func (t toll) isOutright() bool { return 100*t.share() >= outrightPercent }

// upTo returns so much of the toll, with both its parts in proportion.
func (t toll) upTo(troubled float64) toll {
	if troubled >= t.troubled() {
		return t
	}
	part := troubled / t.troubled()
	return toll{t.rooms, t.whole * part, t.singled * part}
}

func (t toll) less(o toll) toll {
	return toll{t.rooms, max(0, t.whole-o.whole), max(0, t.singled-o.singled)}
}

// series is a total's counts, one for each second that is read.
type series []Counts

func troubledUnits(c Counts) int64 { return int64(c[besideSpared]) + int64(c[withWholeRoom]) }

// sorted returns those of some seconds that have reports, the calmest first.
func (s series) sorted(first, next int) series { return s.sortedInto(nil, first, next) }

func (s series) sortedInto(spare series, first, next int) series {
	some := spare
	for _, c := range s[first:max(first, next)] {
		if c.Total() > 0 {
			some = append(some, c)
		}
	}
	if len(some) > fewSeconds {
		slices.SortStableFunc(some, func(a, b Counts) int { return cmp.Compare(troubledUnits(a), troubledUnits(b)) })
		return some
	}
	for i := 1; i < len(some); i++ {
		for at := i; at > 0 && troubledUnits(some[at-1]) > troubledUnits(some[at]); at-- {
			some[at-1], some[at] = some[at], some[at-1]
		}
	}
	return some
}

// fewSeconds are sorted on the stack and by insertion, as a control sorts some dozens of them for each of thousands of relays.
const fewSeconds = 32

// mean returns the toll of an average second.
func (s series) mean() toll {
	var sum Counts
	for _, c := range s {
		sum.Add(c)
	}
	units := float64(shareUnits * max(1, len(s)))
	return toll{float64(sum.Total()) / units, float64(sum[withWholeRoom]) / units, float64(sum[besideSpared]) / units}
}

// during returns the toll of an episode. It is taken from the worse seconds, as an episode outlasts its fault, and some faults come and go.
func (s series) during(first, next int) toll {
	const calmerPercent = 40
	some := s.sortedInto(make(series, 0, fewSeconds), first, next)
	return some[max(0, min(len(some)-1, (len(some)*calmerPercent+99)/100)):].mean()
}

// usual returns the toll before an episode. For the same reason it is taken from the calmer seconds.
func (s series) usual(before int) toll {
	some := s.sortedInto(make(series, 0, fewSeconds), 0, before-edgeSeconds)
	return some[:(len(some)+1)/2].mean()
}

// flicker is 0 for trouble that is steady in some seconds, and up to 1 for trouble that is brief or comes and goes.
// Most reports of such trouble straddle an edge, and so seem to single people out.
func (s series) flicker(first, next int) float64 {
	var changed, troubled int64
	for i := max(1, first); i < min(next+1, len(s)); i++ {
		if s[i].Total() > 0 && s[i-1].Total() > 0 {
			changed += stat.Distance(troubledUnits(s[i]), troubledUnits(s[i-1]))
			troubled += troubledUnits(s[i])
		}
	}
	change := float64(changed) / float64(max(1, troubled))
	return min(1, max(0, change-steadyChange)/(flickerChange-steadyChange))
}

// median is the toll of the middle one of up to stepSeconds from one on. It has no rooms if none of them has reports.
func (s series) median(first, seconds int) toll {
	var spare [stepSeconds]Counts
	some := s.sortedInto(spare[:0], min(max(0, first), len(s)), min(first+seconds, len(s)))
	return some[max(0, len(some)-1)/2 : min(len(some), len(some)/2+1)].mean()
}

// An edge is the start or the end of some trouble.
type edge struct {
	// at is the second that reports straddle.
	at int
	// inward is 1 at the start and -1 at the end.
	inward int
	// depth is how many seconds inside it are compared with those outside.
	depth int
}

// stepAt returns what the trouble inside an edge has beyond that outside.
func (s series) stepAt(e edge) toll {
	insideFrom, outsideFrom := e.at+1, e.at-stepSeconds
	if e.inward < 0 {
		insideFrom, outsideFrom = e.at-e.depth, e.at+1
	}
	inside, outside := s.median(insideFrom, e.depth), s.median(outsideFrom, stepSeconds)
	if outside.rooms == 0 {
		return toll{}
	}
	// A room in which somebody was singled out already can become a whole one.
	return inside.less(outside).upTo(max(0, inside.troubled()-outside.troubled()))
}

// stepNear returns the highest step within so many seconds of an edge.
func (s series) stepNear(e edge, seconds int) (highest toll) {
	for at := e.at - seconds; at <= e.at+seconds; at++ {
		if step := s.stepAt(edge{at, e.inward, e.depth}); step.troubled() > highest.troubled() {
			highest = step
		}
	}
	return highest
}

// thinsOutAt reports whether many of the rooms have no reports outside an edge. The step is then that of their opening or closing.
func (s series) thinsOutAt(e edge) bool {
	const stayPercent = 80
	outside := min(max(0, e.at-e.inward*stepSeconds), len(s)-1)
	return 100*s[outside].Total() < stayPercent*s[e.at+e.inward].Total()
}

// edgeLike finds where so much trouble began or ended, given where an episode did. It is false if that was not read.
func (s series) edgeLike(episode edge, troubled float64) (found edge, seen bool) {
	highest := 0.0
	for at := 1; at+1 < len(s); at++ {
		e := edge{at, episode.inward, episode.depth}
		step, inside := s.stepAt(e).troubled(), float64((at-episode.at)*e.inward)
		if step == 0 || step < edgeShare*troubled || inside > outlastSeconds || s.thinsOutAt(e) {
			continue
		}
		// A median steps at several seconds in a row. The change across the second itself tells which it is.
		across := int64(e.inward) * (troubledUnits(s[at+1]) - troubledUnits(s[at-1]))
		if step += float64(across) / (4 * shareUnits); step > highest {
			found, seen, highest = e, true, step
		}
	}
	return found, seen
}

// echo is what one other relay shows of the accused one's seconds: its toll beyond the usual, by each timing.
type echo [timings]toll

// survey is the evidence of a control.
type survey struct {
	// own is the accused relay's toll beyond the usual, and flicker that of its series.
	own     toll
	flicker float64
	// seconds is the episode's length.
	seconds int
	others  []echo
	unrest  unrest
	// boutsMet says that the accused relay's toll is no more than its people's bad lines give by chance.
	boutsMet bool
}

// surveyOf reads the totals of some seconds, among which are an episode's. It is nil if the accused relay has no votes in those.
func surveyOf(relay string, totals []Tally, reads, episode Seconds) *survey {
	at := slices.IndexFunc(totals, func(t Tally) bool { return t.Room == TotalID(relay) })
	if at < 0 || episode.Len() == 0 {
		return nil
	}
	own := series(totals[at].Counts)
	first, next := int(episode.First-reads.First), int(episode.Next-reads.First)
	s := &survey{own: own.during(first, next), flicker: own.flicker(first, next), seconds: episode.Len()}
	if s.own.rooms == 0 {
		return nil
	}
	// Trouble that is older than all that is read has no start to go by, and nothing before it is usual.
	var edges []edge
	calmUntil, depth := 0, min(max(1, episode.Len()-edgeSeconds), stepSeconds)
	if start, seen := own.edgeLike(edge{first, 1, depth}, s.own.troubled()); seen {
		edges, calmUntil = append(edges, start), min(first, start.at)
	}
	if end, seen := own.edgeLike(edge{next - 1, -1, depth}, s.own.troubled()); seen {
		edges = append(edges, end)
	}
	background := func(of series) toll {
		usual, standing := of.usual(calmUntil), of.outlasting(edges)
		if standing.troubled() > usual.troubled() {
			return standing
		}
		return usual
	}
	if !s.own.isOutright() {
		s.own = s.own.less(background(own))
	}
	others := make([]series, 0, len(totals))
	for i, total := range totals {
		if i != at {
			others = append(others, total.Counts)
		}
	}
	s.others = make([]echo, 0, len(others))
	for _, other := range others {
		rise := other.during(first, next)
		if rise.troubled() > 0 {
			rise = rise.less(background(other))
		}
		if rise.rooms > 0 {
			s.others = append(s.others, other.echoOf(rise, edges))
		}
	}
	s.unrest, s.boutsMet = unrestOf(own, others, calmUntil, first, next), boutsMayHaveMet(own, others, first, next)
	return s
}

// outlasting returns the trouble that was there before a start and still after an end, by more than any stagger. It is of another fault.
func (s series) outlasting(edges []edge) toll {
	if len(edges) < 2 {
		return toll{}
	}
	// A fault that comes and goes is there on both sides too, but with a calm second between.
	calmest := func(first, next int) toll {
		some := s.sortedInto(make(series, 0, fewSeconds), max(0, first), min(next, len(s)))
		return some[:min(1, len(some))].mean()
	}
	const beyond = staggerSeconds + edgeSeconds
	before, after := calmest(edges[0].at-beyond, edges[0].at), calmest(edges[1].at+1, edges[1].at+1+beyond)
	return toll{before.rooms, min(before.whole, after.whole), min(before.singled, after.singled)}
}

// echoOf returns how much of a rise in the series stepped at each of some edges.
func (s series) echoOf(rise toll, edges []edge) echo {
	e := echo{rise, rise, rise}
	if rise.troubled() == 0 {
		return e
	}
	// A heavier fault that began meanwhile hides the end of this one, and is in the rise too. Only the start then tells.
	slack := stepSlack
	if len(edges) == 2 && s.isOvertaken(edges[0], edges[1]) {
		edges, slack = edges[:1], 1
	}
	for when, within := range [...]int{together: 0, staggered: staggerSeconds} {
		for _, at := range edges {
			// The step has the parts of this fault alone, where the rise may have those of another that came later.
			step := s.stepNear(at, within)
			if slack*step.troubled() < rise.troubled() && step.troubled() < e[when].troubled() {
				e[when] = toll{rise.rooms, step.whole, step.singled}
			}
		}
	}
	return e
}

// isOvertaken reports whether the trouble after an end is far more than it was after the start.
func (s series) isOvertaken(start, end edge) bool {
	atFirst, after := s.median(start.at+1, start.depth), s.median(end.at+1, stepSeconds)
	return after.troubled() >= overtaking*atFirst.troubled()+1
}

// worst returns the index of the other relay that was hit hardest.
func (s *survey) worst() (worst int) {
	for i, e := range s.others {
		if e[overlapping].share() > s.others[worst][overlapping].share() {
			worst = i
		}
	}
	return worst
}

// elsewhere adds up the other relays' tolls by one timing.
func (s *survey) elsewhere(when timing) (sum toll) {
	for _, e := range s.others {
		sum = toll{sum.rooms + e[when].rooms, sum.whole + e[when].whole, sum.singled + e[when].singled}
	}
	return sum
}

// besideWorst is elsewhere without the relay that was hit hardest.
func (s *survey) besideWorst(when timing) toll {
	worst, all := s.others[s.worst()][when], s.elsewhere(when)
	return toll{all.rooms - worst.rooms, all.whole - worst.whole, all.singled - worst.singled}
}

// singlesOut reports whether a toll that is beyond the usual has more people beside spared neighbours than private trouble explains.
func (t toll) singlesOut() bool {
	rooms, singled := int64(t.rooms*shareUnits), int64(t.singled*shareUnits)
	enoughRooms := 2*rooms > (2*leastControlRooms-1)*shareUnits
	return enoughRooms && singled >= max(chanceUnits+rooms*chancePermille/1000, rooms*leastSingledPercent/100)
}
