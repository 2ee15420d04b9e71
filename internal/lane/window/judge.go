package window

import (
	"math/bits"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
)

// judge says how sessions fared in a probe's episode.
type judge struct {
	*Probe
	legend *legend
	// whole is all the ruler's ticks, around those that may be the core's, and aftermath those well after it.
	whole, around, aftermath Ticks
	keyFrameTicks            int

	tracks      []watchedTrack  // by index
	firstTracks []*watchedTrack // by sender, leaving out siblings
	kinds       []kinds         // by sender
	alike       []bool          // by sender
	selectors   [][]selector    // by subscription, once they are needed
	// lasting holds those, and passing the selectors of the latest session that had several views.
	lasting, passing selectorMemory
	presences        []presence
	// story is memory for that of the latest row.
	story story
	// draft is memory for a count that will be kept.
	draft partial
	// casts has the votes of the latest finding.
	casts []cast
	// fates has, by a hash of a fate, its number in some count. It is only a guess, so it is never cleared.
	fates [1 << 12]uint32
}

type selectorMemory struct {
	selectors []selector
	tracks    []watchedTrack
}

func (m *selectorMemory) reset() { m.selectors, m.tracks = m.selectors[:0], m.tracks[:0] }

var spareJudges = sync.Pool{New: func() any { return new(judge) }}

// newJudge needs a legend that has all its tracks. The judge must be released.
func newJudge(p *Probe, l *legend) *judge {
	const settleMs = 3000
	j := spareJudges.Get().(*judge)
	j.Probe, j.legend = p, l
	j.whole, j.keyFrameTicks = p.Ruler.Ticks(p.Ruler.Span), 1+symptom.KeyFrameMs>>p.Ruler.Shift
	j.aftermath = p.Ruler.Ticks(clock.Span{From: p.Ruler.Time(bits.Len64(uint64(p.Core))) + settleMs, To: p.Ruler.Span.To})
	j.around = p.Core.widen(p.Slack) & j.whole
	j.tracks, j.selectors = j.tracks[:0], j.selectors[:0]
	j.lasting.reset()
	for i, t := range l.tracks {
		j.tracks = append(j.tracks, p.match(t, &l.streams.list[i]))
	}
	j.noteSenders()
	return j
}

func (j *judge) release() {
	j.Probe, j.legend = nil, nil
	spareJudges.Put(j)
}

// status is what a session is to a probe.
type status uint8

const (
	absent  status = iota // it has no report on the episode's time
	leftOut               // it is not compared on the lost streams
	spared
	affected
)

// vote is how a session fared on one sender, as a bit for each of the counters that it adds to.
type vote uint8

// cast is a sender's number and, below it, a vote that is not empty.
type cast uint32

func castOf(sender uint32, v vote) cast { return cast(sender)<<8 | cast(v) }

func (c cast) sender() uint32 { return uint32(c >> 8) }

func (c cast) vote() vote { return vote(c) }

// fared is how a session fared, but for its votes.
type fared struct {
	// hit is when it was losing one of the lost streams.
	hit Ticks
	// relay is the one under which it is counted.
	relay uint32
	standing
	// onset is the tick of an affected session's first sharply placed trouble, or 64.
	onset uint8
	sends bool
}

// standing is what a session adds to a Turnout.
type standing struct {
	status status
	sequel sequel
}

// sequel is what became of an affected session.
type sequel uint8

const (
	unknownSequel sequel = iota
	moved
	stayed
)

func (j *judge) selectorsFor(subscription uint32) []selector {
	if int(subscription) >= len(j.selectors) {
		j.selectors = lengthened(j.selectors, int(subscription)+1)
	}
	if j.selectors[subscription] == nil {
		m := &j.lasting
		tracks, selectors := len(m.tracks), len(m.selectors)
		m.tracks = j.watch(m.tracks, subscription, j.whole)
		m.selectors = j.appendSelectors(m.selectors, m.tracks[tracks:], j.whole)
		j.selectors[subscription] = m.selectors[selectors:]
	}
	return j.selectors[subscription]
}

// attendance is how a session was there during the ruler's time.
type attendance struct {
	selectors []selector
	// reported is when it reported at all, and stay when it was on the relay.
	reported, stay Ticks
	relay          uint32
	moved, sends   bool
}

// presence is when, on the ruler, a session had one view.
type presence struct {
	ticks Ticks
	view
}

// attend is for a session that had one view.
func (j *judge) attend(a *attendance, v view, ticks Ticks) {
	a.selectors, a.reported, a.stay, a.relay = j.selectorsFor(v.subscription), ticks, ticks, v.relay
	a.sends = j.legend.subscriptions[v.subscription].sends
}

// judgeRow judges one of the rows of a table whose page holds the ruler.
func (j *judge) judgeRow(t *table, row uint32, found *fared) {
	s := &j.story
	if t.views[row] == severalViews {
		s = t.tidied(row)
	} else {
		t.read(row, s)
	}
	j.judge(s, uint(t.tick(j.Ruler.Span.From)), found)
}

// judge judges a story on a ruler that begins at one of its ticks, and leaves its votes in j.casts.
func (j *judge) judge(s *story, first uint, found *fared) {
	var a attendance
	if s.subscription != 0 {
		j.attend(&a, s.view, s.reported.from(first)&j.whole)
	} else {
		j.joinStints(&a, s.stints, first)
	}
	casts := j.casts[:0]
	if a.reported&j.Core == 0 {
		*found, j.casts = fared{}, casts
		return
	}
	if j.Roll != 0 {
		j.callRoll(&a, found)
		return
	}
	var hit, onset Ticks
	worst, trails := leftOut, s.trails
	for i := range a.selectors {
		ch := &a.selectors[i]
		class, v := ch.spared, vote(bit(ch.spared != unseen))<<(ch.spared%8)
		var t traces
		if len(trails) > 0 && trails[0].track.sender() <= ch.sender || a.reported != j.whole || a.moved {
			trails = ch.join(trails, first, a.reported, &t)
			if a.moved {
				// Whoever got away sooner was hit for less long, by the same fault.
				t.watched &= a.stay
			}
			class, v = j.voteOn(ch, &t)
		}
		if v != 0 {
			casts = append(casts, castOf(ch.sender, v))
		}
		if ch.lost && class != unseen {
			// This too has no branch on the class.
			struck := bit(class >= Later)
			worst, hit, onset = max(worst, spared+status(struck)), hit|t.heavy, onset|t.sharp&-Ticks(struck)
		}
	}
	j.casts = casts
	found.hit, found.relay, found.status, found.sequel = hit, a.relay, worst, unknownSequel
	found.onset, found.sends = uint8(onset.First()), a.sends
	switch {
	case worst != affected:
	case a.moved:
		found.sequel = moved
	case a.stay&j.aftermath != 0:
		found.sequel = stayed
	}
}

// voteOn judges a session's traces on one sender. The vote may be empty.
func (j *judge) voteOn(ch *selector, t *traces) (Class, vote) {
	class, v := j.classify(j.sightFor(ch, t.watched), t.touched, t.heavy, t.sharp, t.starved)
	if class != unseen {
		return class, v
	}
	silent := !ch.lost && (t.quiet&j.Core).Len() >= max(1, j.Need)
	return unseen, vote(bit(silent)) << silentCounter
}

// bit is 1 for true, and compiles without a branch.
func bit(holds bool) uint8 {
	if holds {
		return 1
	}
	return 0
}

// joinStints is attend for a session that had no view, or several.
func (j *judge) joinStints(a *attendance, stints []stint, first uint) {
	j.presences = j.presences[:0]
	for i := range stints {
		if ticks := stints[i].ticks.from(first) & j.whole; ticks != 0 {
			j.presences, a.reported = append(j.presences, presence{ticks: ticks, view: stints[i].view}), a.reported|ticks
		}
	}
	switch {
	case a.reported&j.Core == 0:
		return
	case len(j.presences) == 1:
		j.attend(a, j.presences[0].view, a.reported)
		return
	case !slices.ContainsFunc(j.presences, func(p presence) bool { return p.relay != j.presences[0].relay }):
		a.relay, a.stay = j.presences[0].relay, a.reported
	default:
		a.relay, a.stay, a.moved = j.locate(j.presences)
	}
	// Whoever has only moved to another relay took in the same throughout.
	if only := j.presences[0].subscription; !slices.ContainsFunc(j.presences, func(p presence) bool { return p.subscription != only }) {
		a.selectors, a.sends = j.selectorsFor(only), j.legend.subscriptions[only].sends
		return
	}
	m := &j.passing
	m.reset()
	for _, s := range j.presences {
		a.sends = a.sends || j.legend.subscriptions[s.subscription].sends && s.relay == a.relay
		m.tracks = j.watch(m.tracks, s.subscription, s.ticks)
	}
	m.selectors = j.appendSelectors(m.selectors, m.tracks, a.reported)
	a.selectors = m.selectors
}

// locate returns the session's relay as the episode began, when it was there, and whether it was on another at the end.
func (j *judge) locate(presences []presence) (at uint32, stay Ticks, moved bool) {
	type host struct {
		relay uint32
		ticks Ticks
	}
	hosts, names := make([]host, 0, 4), j.legend.relays.list()
	for _, s := range presences {
		hosts = append(hosts, host{s.relay, s.ticks})
	}
	slices.SortFunc(hosts, func(a, b host) int { return strings.Compare(names[a.relay], names[b.relay]) })
	for i := len(hosts) - 1; i > 0; i-- {
		if hosts[i].relay == hosts[i-1].relay {
			hosts[i-1].ticks |= hosts[i].ticks
		}
	}
	hosts = slices.CompactFunc(hosts, func(a, b host) bool { return a.relay == b.relay })
	// A report names the relay at its end, so look a little before the episode.
	const lookBackMs = 1000
	since := ^Ticks(0) << max(0, j.Core.First()-lookBackMs>>j.Ruler.Shift-j.Slack)
	first := slices.MinFunc(hosts, func(a, b host) int { return (a.ticks & since).First() - (b.ticks & since).First() })
	return first.relay, first.ticks, slices.ContainsFunc(hosts, func(h host) bool { return names[h.relay] != "" && h.ticks > first.ticks })
}

// traces is when a session took in some streams, and when they had which signs.
type traces struct {
	watched Ticks
	touched Ticks // any sign of loss, light or heavy
	quiet   Ticks
	heavy   Ticks
	starved Ticks // the part of touched with packets missing
	sharp   Ticks // the part of heavy that comes from sharply placed reports
}

// sight is all that follows from when a session took in some streams, whatever their signs. Most sessions have the same.
type sight struct {
	watched Ticks
	// need is on how many of the core's ticks it must be hit.
	need   int
	traits uint8
}

// sightFor is sightOf on a selector's streams. Most sessions have the steady one, on the ticks that matter.
func (j *judge) sightFor(ch *selector, watched Ticks) sight {
	if (watched^ch.steady.watched)&(j.around|j.Core|j.Opening) == 0 {
		return ch.steady
	}
	return j.sightOf(watched, ch.unsent)
}

// sightOf also takes the ticks on which the sender had nothing to send on any of the streams.
func (j *judge) sightOf(watched, unsent Ticks) sight {
	seen := watched & j.Core
	vouching := j.vouching(unsent)
	vouched := seen != 0 && j.vouches((watched&vouching).Len(), vouching)
	missedOpening := j.Opening&^watched != 0 || j.Opening == 0
	return sight{watched, max(1, min(j.Need, (seen.Len()+1)/2)), bit(vouched)*wouldShow | bit(missedOpening)*fromOpening}
}

// classify compares a session's traces with the episode. The vote holds unless the class is unseen.
func (j *judge) classify(saw sight, touched, heavy, sharp, starved Ticks) (Class, vote) {
	// Over a long episode, nearly everybody loses a stray packet at some time.
	hit, seen := touched&j.Core, saw.watched&j.Core
	hungry := bit(4*(starved&hit).Len() >= max(1, hit.Len()))
	if j.Slack > 0 {
		heavy, touched = heavy.widen(j.Slack), touched.widen(j.Slack)
	}
	heavy, touched = heavy&seen, touched&seen
	class := classes[saw.traits|bit(heavy.Len() >= saw.need)*mostlyHit|bit(j.Opening&touched != 0)*fromOpening|
		bit(sharp&j.Lead != 0)*hitBefore|bit(touched.Len() >= saw.need)*mostlyTouched|bit(touched != 0)*everTouched]
	return class, 1<<(class%8) | vote(bit(class >= Grazed)&hungry)<<starvedCounter
}

// What a class follows from.
const (
	mostlyHit uint8 = 1 << iota
	fromOpening
	hitBefore
	wouldShow
	mostlyTouched
	everTouched
)

// classes is a table because the processor cannot foresee a straggler's class.
var classes = func() (table [256]Class) {
	for traits := range table {
		has := func(all uint8) bool { return uint8(traits)&all == all }
		switch class := &table[traits]; {
		case has(mostlyHit | fromOpening | hitBefore):
			*class = Already
		case has(mostlyHit | fromOpening):
			*class = Together
		case has(mostlyHit):
			*class = Later
		case !has(wouldShow):
			*class = unseen
		case has(mostlyTouched | fromOpening):
			*class = Grazed
		case has(everTouched):
			*class = Partly
		default:
			*class = Clean
		}
	}
	return table
}()

// vouching returns the ticks on which a session must have reported, to show that it was spared. Missing reports are not health.
func (j *judge) vouching(unsent Ticks) Ticks {
	// Nobody can report on what was not sent. Asking for that would leave only those who were hit to vote.
	if sent := j.around &^ unsent; 3*sent.Len() >= j.around.Len() {
		return sent
	}
	return j.around
}

// vouches reports whether reports on so many of those ticks would have shown the episode.
func (j *judge) vouches(seen int, vouching Ticks) bool {
	const plentyMs = 4000
	return 4*seen >= 3*vouching.Len() || seen >= 2*j.Need && int64(seen-j.Slack)<<j.Ruler.Shift >= plentyMs
}
