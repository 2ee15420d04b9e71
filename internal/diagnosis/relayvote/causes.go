package relayvote

import (
	"math"
	"slices"
)

// Two causes can leave a relay's people in trouble: its own fault, or that of something which people on many relays share,
// and which is called a provider here. Each comes in several forms. A form has a chance, and makes what every relay shows
// more or less likely. Their sums give the odds, by Bayes' rule.
//
// So a few rooms weigh little, whatever they show, and a relay that spared people needs more from its controls than one that
// spared nobody. The chances are round figures that fit two models of fleets. journal/weighing-causes.md has what each is worth.

// The forms of a relay's fault.
const (
	// It hits everybody with chanceOutright. Otherwise it takes whole rooms with relayByRooms, as a worker or a link does.
	chanceOutright = 0.35
	relayByRooms   = 0.3
	// A fault that comes and goes seems to spare people even if it does not, and is up to flickerWeight times likelier a relay's for that.
	flickerWeight = 10.0
	// It spills over to those who watch the relay's senders. That seldom costs the others more than spillReach as many rooms as it costs the relay.
	spillReach = 0.3
	// What spills over takes whole rooms and keeps step. It singles people out with spillSingles, and lags with spillLags.
	spillSingles = 0.06
	spillLags    = 0.15
	// A relay that fails outright takes others of its site along with chanceOfSite.
	chanceOfSite = 0.17
	// With chanceOfLink it is a link to one other relay, and takes the few rooms on each that cross it.
	chanceOfLink = 0.05
	// Two that fail together spill over twice as much. The forms with one count those pairs too, so that has only pairWeight of its chance.
	pairWeight = 0.3
	// It fails outright while a provider does too with duringProvider, and in part with inPartDuringProvider.
	duringProvider       = 0.0025
	inPartDuringProvider = 0.00005
)

// The forms of a provider's fault.
const (
	// It is providerWeight times as common as a relay's.
	providerWeight = 0.67
	// It takes whole rooms with providerByRooms, as when only its uploads fail.
	providerByRooms = 0.02
	// Its trouble on the relays is staggered with chanceStaggered, and further apart with chanceUntimed.
	chanceStaggered = 0.35
	chanceUntimed   = 0.003
	// It misses most relays with chanceRegional, and is then on about regionalRelays of the others.
	chanceRegional = 0.02
	regionalRelays = 3.0
	// It has far more of the accused relay's people than of the others' with chanceFills. The more relays there are, the more
	// local each is, so that chance grows with their number. It has reached mostFills by localRelays.
	chanceFills = 0.23
	localRelays = 14.0
	mostFills   = 0.9
	// A fault that fills a relay and takes its senders is hidden in what spills over. Such a form has only hiddenFills of that chance,
	// since otherwise no relay that fails some of its senders could be convicted.
	hiddenFills = 0.25
	// Its share of the other relays is seldom below leastPresence, divided by their number.
	leastPresence = 0.33
)

// Whatever the cause, some other relay has a fault of its own at about that time with chanceApart, and in the same seconds with chanceAlong.
const (
	chanceApart = 0.1
	chanceAlong = 0.03
)

// witness is the other relays that show the same, with the likelihoods of that.
type witness struct {
	alike int
	// echo is of its trouble that kept to each timing, and rest that of the remainder, which has some other cause.
	echo [timings]*likelihoods
	rest [timings]float64
	// failedAlong is of all that it shows, if it had a fault of its own in the same seconds.
	failedAlong float64
	// spilled is, by level, of what it shows if some of its rooms lost the accused relay's senders.
	spilled [everybody]float64
}

// hit is the likelihood of what it shows if the common cause reached it.
func (w *witness) hit(t timing, p pattern, level int) float64 {
	return w.echo[t].around[p][level] * w.rest[t]
}

// trial weighs the causes of a survey.
type trial struct {
	*survey
	accused *likelihoods
	// witnesses are in the order of alikeEchoes.
	witnesses []witness
	// relays is the number of other relays, and at least 1.
	relays float64
	priors
}

// priors has the chances that depend on what the accused relay's rooms are like.
type priors struct{ spillReach, hiddenFills, providerByRooms float64 }

// anyFleet has them where that is not known.
var anyFleet = priors{spillReach, hiddenFills, providerByRooms}

func trialOf(s *survey) *trial {
	t := &trial{survey: s, accused: likelihoodsOf(s.own), relays: float64(max(1, len(s.others)))}
	// Most tolls are of calm relays, and the same for each timing.
	known := map[toll]*likelihoods{}
	of := func(some toll) *likelihoods {
		if known[some] == nil {
			known[some] = likelihoodsOf(some)
		}
		return known[some]
	}
	for _, same := range s.alikeEchoes() {
		e, w := same.echo, witness{alike: same.relays}
		for when, kept := range e {
			rest := of(e[overlapping].less(kept))
			w.echo[when], w.rest[when] = of(kept), either(chanceApart/t.relays, rest.ownFault, rest.private)
		}
		w.failedAlong = w.echo[together].ownFault*w.rest[together] + w.echo[staggered].ownFault*w.rest[staggered]
		for level := range w.spilled {
			timed := func(when timing) float64 { return t.asLostSenders(w.echo[when], level) * w.rest[when] }
			w.spilled[level] = either(spillLags, timed(staggered), timed(together))
		}
		t.witnesses = append(t.witnesses, w)
	}
	return t
}

// alikeEcho is what some of the other relays each show.
type alikeEcho struct {
	echo   echo
	relays int
}

// alikeEchoes lists each echo once, the rarest first. That of the relay which was hit hardest comes before all, and stands alone.
func (s *survey) alikeEchoes() []alikeEcho {
	if len(s.others) == 0 {
		return nil
	}
	worst, places := s.worst(), map[echo]int{}
	all := []alikeEcho{{s.others[worst], 1}}
	for i, e := range s.others {
		switch place, met := places[e]; {
		case i == worst:
		case met:
			all[place].relays++
		default:
			places[e], all = len(all), append(all, alikeEcho{e, 1})
		}
	}
	slices.SortStableFunc(all, func(a, b alikeEcho) int { return a.relays - b.relays })
	return all
}

// either is the likelihood if the first holds with some chance, and otherwise the second.
func either(chance, first, second float64) float64 { return chance*first + (1-chance)*second }

// ofAll returns the logarithm of the likelihood of what all witnesses show, given that of each unless it failed too.
func (t *trial) ofAll(each func(*witness) float64) (log float64) {
	const nearUnderflow = 1e-200
	product, along := 1.0, chanceAlong/t.relays
	// A logarithm is dear, so the witnesses that stand for equally many relays share one.
	for i := range t.witnesses {
		w := &t.witnesses[i]
		product *= either(along, w.failedAlong, each(w))
		if lastOfItsKind := i+1 == len(t.witnesses) || t.witnesses[i+1].alike != w.alike; lastOfItsKind || product < nearUnderflow {
			log, product = log+float64(w.alike)*math.Log(product), 1
		}
	}
	return log
}

// weight is the logarithm of a sum over forms, each with its chance and its likelihood.
type weight float64

var noWeight = weight(math.Inf(-1))

// add adds a form, given its chance times the likelihood of the accused relay's toll, and what ofAll returned.
func (w *weight) add(accused, logWitnesses float64) {
	*w = w.plus(weight(math.Log(accused) + logWitnesses))
}

func (w weight) plus(o weight) weight {
	if w == noWeight {
		return o
	}
	return max(w, o) + weight(math.Log1p(math.Exp(-math.Abs(float64(w-o)))))
}

// causes has the weights of what may have hit the accused relay's people.
type causes struct{ relay, provider weight }

// chanceOfProvider is the chance that the accused relay is well. Machines differ in its last bit, which matters about once in 10^15 controls.
func (t *trial) chanceOfProvider(in priors) float64 {
	t.priors = in
	c := causes{noWeight, noWeight}
	t.addRelays(&c)
	t.addLinks(&c)
	t.addProviders(&c)
	return math.Exp(float64(c.provider - c.provider.plus(c.relay)))
}

// addRelays adds the forms in which the accused relay failed, and the others had only what spilled over or failed with it.
func (t *trial) addRelays(c *causes) {
	outright := chanceOutright * t.accused.outright()
	inPart := (1 - chanceOutright) * t.accused.inPart(aFew, relayByRooms)
	t.addPairs(c, outright+inPart)
	inPart *= 1 + flickerWeight*t.flicker
	for level, chance := range t.spillLevels(func(e *echo) bool { return e[together].isOutright() }) {
		spill := func(w *witness) float64 { return w.spilled[level] }
		c.relay.add(chance*(outright+inPart), t.ofAll(spill))
		// A site has a few of the other relays, half of them or nearly all.
		for _, inSite := range [...]float64{0.05, 0.5, 0.95} {
			c.relay.add(chance*outright*chanceOfSite, t.ofAll(func(w *witness) float64 {
				return either(inSite, w.echo[together].outright()*w.rest[together], spill(w))
			}))
		}
	}
}

// addPairs adds the forms in which the other relay that was hit hardest failed too, so that twice as much may spill over.
func (t *trial) addPairs(c *causes, accused float64) {
	if len(t.others) < 2 {
		return
	}
	worst := t.worst()
	second := &t.witnesses[0]
	failed := pairWeight * (chanceAlong*second.failedAlong + chanceApart*second.echo[overlapping].ownFault) / t.relays
	for level, chance := range t.spillLevels(func(e *echo) bool { return e == &t.others[worst] }) {
		c.relay.add(chance*accused, t.ofAll(func(w *witness) float64 {
			if w == second {
				return failed
			}
			return w.spilled[level]
		}))
	}
}

// addLinks adds the forms in which the way between the accused relay and one other failed.
func (t *trial) addLinks(c *causes) {
	const fewest, most = many - 1, third
	atOtherEnd := min(0.5, 1/t.relays)
	for level := fewest; level <= most; level++ {
		c.relay.add(chanceOfLink/(most-fewest+1)*t.asLostSenders(t.accused, level), t.ofAll(func(w *witness) float64 {
			return either(atOtherEnd, w.spilled[level], w.spilled[nobody])
		}))
	}
}

// asLostSenders is the likelihood of a toll if it is of rooms that lost some other relay's senders.
func (t *trial) asLostSenders(l *likelihoods, level int) float64 {
	const singlesIfBrief = 0.9
	singles := either(t.flicker, singlesIfBrief, spillSingles)
	return either(singles, l.around[bothWays][max(nobody, level-1)], l.around[byRooms][level])
}

// spillLevels returns the chance of each level of what spills over from the accused relay and from the others that failed too.
func (t *trial) spillLevels(failedToo func(*echo) bool) []float64 {
	lost, exposed := t.own.troubled(), 0.0
	for i := range t.others {
		e := &t.others[i]
		if failedToo(e) {
			lost += e[overlapping].troubled()
		} else {
			exposed += e[together].rooms
		}
	}
	reach := t.spillReach * max(lost/max(1, exposed), shares[nobody+1])
	return chancesOfLevels(func(share float64) float64 {
		// Beyond the reach it soon becomes rare, and more so if it takes most of a relay's rooms.
		const mostRooms, seldom = 0.55, 0.1
		chance := math.Pow(reach/max(reach, share), 4)
		if share > mostRooms {
			return seldom * chance
		}
		return chance
	})
}

// chancesOfLevels returns chances that add up to 1, for each level short of everybody.
func chancesOfLevels(relative func(share float64) float64) (chances []float64) {
	sum := 0.0
	for _, share := range shares[:everybody] {
		chances = append(chances, relative(share))
		sum += relative(share)
	}
	for level := range chances {
		chances[level] /= sum
	}
	return chances
}

// addProviders adds the forms in which a provider failed.
func (t *trial) addProviders(c *causes) {
	// A share below the least is rare, and not impossible.
	least := min(max(shares[aFew], leastPresence/(t.relays+1)), shares[many])
	levels := chancesOfLevels(func(share float64) float64 { return math.Pow(min(1, share/least), 3) })
	locality := t.relays / localRelays
	fills := min(mostFills, chanceFills+mostFills*locality*locality)
	failedToo := duringProvider*t.accused.outright() + inPartDuringProvider*t.accused.inPart(aFew, relayByRooms)
	for p := range patterns {
		for level := nobody + 1; level < everybody; level++ {
			chance := providerWeight * p.chance(t.providerByRooms) * levels[level]
			even, filling := (1-fills)*t.accused.around[p][level], fills*t.accused.from(p, max(level, third))
			if takesSenders := p == bothWays || p == byRooms; takesSenders {
				filling *= t.hiddenFills
			}
			for when, timed := range [timings]float64{1 - chanceStaggered - chanceUntimed, chanceStaggered, chanceUntimed} {
				elsewhere := t.providerElsewhere(timing(when), p, level)
				c.provider.add(chance*timed*(even+filling), elsewhere)
				if timing(when) == overlapping {
					c.relay.add(chance*failedToo, elsewhere)
				}
			}
		}
	}
}

// providerElsewhere is ofAll for a provider that is on all the other relays, or only on some.
//
// A relay that it does not reach must be just as likely as one that a relay's fault does not reach. The least difference
// would be multiplied over all such relays, and in a large fleet would decide every control by itself.
func (t *trial) providerElsewhere(when timing, p pattern, level int) float64 {
	const mostOfFew = 0.6
	sum, present := noWeight, min(mostOfFew, regionalRelays/t.relays)
	sum.add(1-chanceRegional, t.ofAll(func(w *witness) float64 { return w.hit(when, p, level) }))
	sum.add(chanceRegional, t.ofAll(func(w *witness) float64 {
		return either(present, w.hit(when, p, level), w.spilled[nobody])
	}))
	return float64(sum)
}
