package rules

import (
	"slices"
	"sort"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
)

// filter chooses witnesses.
type filter struct {
	test test
	name string
}

type test uint8

const (
	noTest test = iota
	onRelay
	onOtherRelay
	isPerson
	isOtherPerson
)

var anywhere filter

func on(relay string) filter { return filter{onRelay, relay} }

// beside passes the witnesses on other relays. Those that name none could be on any.
func beside(relay string) filter { return filter{onOtherRelay, relay} }

func by(participant string) filter { return filter{isPerson, participant} }

func without(participant string) filter { return filter{isOtherPerson, participant} }

func (f filter) passes(relay, by string) bool {
	switch f.test {
	case onRelay:
		return relay == f.name
	case onOtherRelay:
		return relay != f.name && relay != ""
	case isPerson:
		return by == f.name
	case isOtherPerson:
		return by != f.name
	}
	return true
}

// outcomes is a group's answer, arranged once for all of its episodes.
// In a gallery every witness is also a lost sender, and so has outcomes of their own. Few facts need those apart.
type outcomes struct {
	bySender map[string]*senderOutcomes
	// senders has, in order, those with an outcome or an episode.
	senders []string
}

type senderOutcomes struct {
	// each is in order of relay.
	each []window.Outcome
	// viewer is the person whose episodes they are.
	viewer string
	// episodes is all that the search found of this sender.
	episodes []*episode.Episode
	// totals has the sums over all relays that have been asked for.
	totals []totalFates
	// sought is what on last returned, and next is the place in each after that relay.
	sought []window.Outcome
	next   int
	// sums has those of the relays with several outcomes, by where in each they begin.
	sums map[int]relaySum
}

type relaySum struct {
	outcomes []window.Outcome
	next     int
}

func (q *evaluation) outcomesOf(g *episode.Group, draw tilt) *outcomes {
	all, viewer := &outcomes{bySender: map[string]*senderOutcomes{}}, ""
	if v := g.Episodes[0].Viewer; v != nil {
		viewer = v.Session.Participant
	}
	of := func(from string) *senderOutcomes {
		return remembered(all.bySender, from, func(string) *senderOutcomes { return new(senderOutcomes) })
	}
	for rest := draw.apply(outcomesInTime(g)); len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].From == rest[0].From {
			n++
		}
		s := of(rest[0].From)
		s.each, s.viewer = rest[:n], viewer
		all.senders, rest = append(all.senders, rest[0].From), rest[n:]
	}
	for _, e := range g.Episodes {
		all.senders = append(all.senders, e.From)
	}
	slices.Sort(all.senders)
	all.senders = slices.Compact(all.senders)
	for _, e := range q.Episodes {
		s := of(e.From)
		s.episodes = append(s.episodes, e)
	}
	return all
}

// sumOnRelay adds up one sender's outcomes on one relay, but for one participant's.
func sumOnRelay(each []window.Outcome, apart string) (summed []window.Outcome) {
	if len(each) == 1 && each[0].By == "" {
		return each
	}
	for _, o := range each {
		if o.By != apart {
			o.By = ""
		}
		if last := len(summed) - 1; last >= 0 && summed[last].By == o.By {
			summed[last].Add(&o)
		} else {
			summed = append(summed, o)
		}
	}
	return summed
}

// of returns those of a sender's outcomes that may pass a filter.
func (all *outcomes) of(from string, among filter) []window.Outcome {
	switch s := all.bySender[from]; {
	case s == nil:
		return nil
	case among.test == onRelay:
		return s.on(among.name)
	default:
		return s.each
	}
}

// on returns the outcomes of one relay, summed but for the viewer's. Most callers go through the relays in order, and then need no search.
func (s *senderOutcomes) on(relay string) []window.Outcome {
	if len(s.sought) > 0 && s.sought[0].Relay == relay {
		return s.sought
	}
	first := s.next
	if first == len(s.each) || s.each[first].Relay != relay {
		first = sort.Search(len(s.each), func(i int) bool { return s.each[i].Relay >= relay })
	}
	if first == len(s.each) || s.each[first].Relay != relay {
		return nil
	}
	s.sought, s.next = s.sumFrom(first)
	return s.sought
}

// sumFrom returns sumOnRelay of the relay whose outcomes begin at a place in each, and the place after them.
func (s *senderOutcomes) sumFrom(first int) (summed []window.Outcome, next int) {
	sameRelay := func(at int) bool { return at < len(s.each) && s.each[at].Relay == s.each[first].Relay }
	if !sameRelay(first + 1) {
		return sumOnRelay(s.each[first:first+1], s.viewer), first + 1
	}
	sum, known := s.sums[first]
	if !known {
		for sum.next = first; sameRelay(sum.next); {
			sum.next++
		}
		if s.sums == nil {
			s.sums = map[int]relaySum{}
		}
		sum.outcomes = sumOnRelay(s.each[first:sum.next], s.viewer)
		s.sums[first] = sum
	}
	return sum.outcomes, sum.next
}

// byRelay yields what on returns for each relay.
func (s *senderOutcomes) byRelay(yield func([]window.Outcome) bool) {
	for first := 0; first < len(s.each); {
		summed, next := s.sumFrom(first)
		if !yield(summed) {
			return
		}
		first = next
	}
}

func (all *outcomes) episodesOf(from string) []*episode.Episode {
	if s := all.bySender[from]; s != nil {
		return s.episodes
	}
	return nil
}
