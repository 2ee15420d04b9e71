package relayvote

import "math"

// A fault that hits a share of a relay's people leaves some rooms troubled as a whole, and singles people out in the others.
// This file says how likely a toll is for each share, and for each way in which a fault can divide the rooms.

// shares are the shares of a relay's people that a fault may hit. A level is an index of it.
var shares = [...]float64{0, .015, .03, .06, .12, .2, .33, .5, .68, .84, 1}

// The levels that have a meaning of their own.
const (
	nobody = 0
	// aFew is the least that a fault of many people's hits.
	aFew = 2
	// Private trouble seldom reaches the level of many.
	many = 4
	// third is the least that a provider has of a relay which it fills.
	third     = 6
	everybody = len(shares) - 1
)

// A pattern is how a fault divides rooms. That depends on its direction, and on how many people of a room are on one relay.
type pattern int

const (
	// inMeetings is a fault of the way down where rooms are large, and inSmallRooms and inCalls where they are ever smaller.
	inMeetings pattern = iota
	inSmallRooms
	inCalls
	// bothWays also takes senders, and with them their rooms.
	bothWays
	// byRooms takes whole rooms, and singles people out only in the seconds that their reports straddle.
	byRooms
	patterns
)

// divisions has, for each pattern, the loss of how many people takes a room on average, and how much of the share it singles out in the other rooms.
var divisions = [patterns]struct{ keyPeople, singles float64 }{
	inMeetings:   {0.05, 1},
	inSmallRooms: {0.2, 0.9},
	inCalls:      {0.75, 1},
	bothWays:     {1.2, 0.5},
	byRooms:      {1, 0.12},
}

const (
	// The people of a room share senders, and often a network. So those who are singled out in it weigh as witnessesPerRoom strangers.
	witnessesPerRoom = 2.0
	// usualRoom is how many people of a meeting are on one relay.
	usualRoom = 8.0
	// More than tellingRooms on one relay tell no more, as no fault has just one of the shares and patterns above.
	tellingRooms = 60.0
	// Private trouble keeps step with a fault in chanceWhole of the rooms as a whole, and for chanceSingled of the people in the others.
	chanceWhole   = 0.004
	chanceSingled = 0.0045
	// At any other time it takes privateWhole and privateSingled in an ordinary fleet.
	privateWhole   = 0.025
	privateSingled = 0.007
	// A provider's share of a relay is one level above or below its usual one with the chance unevenShare each, and two levels with a quarter of that.
	unevenShare = 0.05
	// unexplained is the likelihood of a toll that fits nothing, so that one relay of invented rooms cannot rule a cause out.
	unexplained = 1e-20
)

// rates are the chances that a room is troubled as a whole, and that a person in another is singled out. They are kept as logarithms.
type rates struct{ whole, notWhole, singled, notSingled float64 }

func ratesOf(whole, singled float64) rates {
	// Some rooms and people are always lucky.
	whole, singled = min(whole, .995), min(singled, .9)
	return rates{math.Log(whole), math.Log(1 - whole), math.Log(singled), math.Log(1 - singled)}
}

var faultRates = ratesOfFaults()

func ratesOfFaults() (all [patterns][len(shares)]rates) {
	for p, d := range divisions {
		for level, share := range shares {
			// A room is also troubled as a whole if nearly each of its people happens to be hit.
			spared := math.Pow(1-share, d.keyPeople) * (1 - math.Pow(share, usualRoom)) * (1 - chanceWhole)
			all[p][level] = ratesOf(1-spared, d.singles*share+chanceSingled)
		}
	}
	return all
}

// privateRates are those of a calm fleet, an ordinary one and a restless one.
var privateRates = ratesOfPrivateTrouble()

func ratesOfPrivateTrouble() []rates {
	return []rates{ratesOf(privateWhole/4, privateSingled/4), ratesOf(privateWhole, privateSingled), ratesOf(3*privateWhole, 3*privateSingled)}
}

// draw is a toll as two binomial draws: of whole rooms among all, and of people who are singled out among those in the rest.
type draw struct{ whole, notWhole, singled, notSingled, logWays float64 }

func drawOf(t toll) (d draw) {
	scale := min(1, tellingRooms/t.rooms)
	d.whole, d.notWhole = scale*t.whole, scale*max(0, t.rooms-t.whole)
	people := witnessesPerRoom * d.notWhole
	d.singled = min(people, witnessesPerRoom*scale*t.singled)
	d.notSingled = people - d.singled
	d.logWays = logWays(d.whole, d.notWhole) + logWays(d.singled, d.notSingled)
	return d
}

// logWays is the logarithm of the binomial coefficient for so many that are chosen, and so many that are not.
func logWays(chosen, others float64) float64 {
	logFactorial := func(n float64) float64 {
		log, _ := math.Lgamma(n + 1)
		return log
	}
	return logFactorial(chosen+others) - logFactorial(chosen) - logFactorial(others)
}

func (d draw) likelihood(r rates) float64 {
	return unexplained + math.Exp(d.logWays+d.whole*r.whole+d.notWhole*r.notWhole+d.singled*r.singled+d.notSingled*r.notSingled)
}

// likelihoods has those of one toll.
type likelihoods struct {
	// at is for each pattern and level, and around if that level is only the usual one among the relays.
	at     [patterns][len(shares)]float64
	around [patterns][everybody]float64
	// private is if nothing that people share has failed, and ownFault if another relay than the accused has.
	private, ownFault float64
}

func likelihoodsOf(t toll) *likelihoods {
	l, d := new(likelihoods), drawOf(t)
	for p := range l.at {
		at := &l.at[p]
		for level := range at {
			at[level] = d.likelihood(faultRates[p][level])
		}
		l.around[p][nobody] = at[nobody]
		for level := nobody + 1; level < everybody; level++ {
			off := func(by int) float64 { return at[max(level-by, nobody)] + at[min(level+by, everybody-1)] }
			l.around[p][level] = (1-2.5*unevenShare)*at[level] + unevenShare*off(1) + unevenShare/4*off(2)
		}
	}
	for _, r := range privateRates {
		l.private += d.likelihood(r) / float64(len(privateRates))
	}
	l.ownFault = (l.outright() + l.inPart(many, 1/float64(patterns))) / 2
	return l
}

// from is the likelihood if any level from one on is as likely as another, short of everybody.
func (l *likelihoods) from(p pattern, least int) (likelihood float64) {
	for _, each := range l.at[p][least:everybody] {
		likelihood += each / float64(everybody-least)
	}
	return likelihood
}

// inPart is from for any pattern, of which byRooms has the given chance.
func (l *likelihoods) inPart(least int, chanceByRooms float64) (likelihood float64) {
	for p := range patterns {
		likelihood += p.chance(chanceByRooms) * l.from(p, least)
	}
	return likelihood
}

// outright is the likelihood if everybody was hit, which leaves no pattern.
func (l *likelihoods) outright() float64 { return l.at[inMeetings][everybody] }

// chance shares out what byRooms leaves among the other patterns.
func (p pattern) chance(chanceByRooms float64) float64 {
	if p == byRooms {
		return chanceByRooms
	}
	return (1 - chanceByRooms) / float64(patterns-1)
}
