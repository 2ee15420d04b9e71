package truth

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/tools/sim/world"
)

// sameBout is how many ms may lie between two faults of one culprit that a person may feel as one, as when a link flaps.
const sameBout = 15_000

// Contenders lists the blames for all episodes that may be called the participant's worst in the span: those that no other dwarfs.
// Where the worst is clear, it lists only that one's. So it can grade the tickets that Of finds borderline for having two like episodes.
func Contenders(room *world.Room, sessions []*world.Person, span world.Span) (blames []Blame) {
	episodes := noticed(room, sessions, span)
	if len(episodes) == 0 {
		return nil
	}
	worst := slices.MaxFunc(episodes, func(a, b episode) int { return cmp.Compare(a.inside.sum, b.inside.sum) })
	for _, e := range episodes {
		if worst.inside.dwarfs(boutOf(e, episodes)) {
			continue
		}
		for _, blame := range blamesFor(e.fault, e.person) {
			if !slices.Contains(blames, blame) {
				blames = append(blames, blame)
			}
		}
	}
	return blames
}

// boutOf adds up the cost of an episode and of its culprit's others around it.
func boutOf(e episode, all []episode) (bout cost) {
	culprit, around := blamesFor(e.fault, e.person)[0], e.fault.Widen(sameBout, sameBout)
	for _, other := range all {
		if blamesFor(other.fault, other.person)[0] == culprit && other.fault.Overlaps(around) {
			bout = cost{sum: bout.sum + other.whole.sum, longest: bout.longest + other.whole.longest}
		}
	}
	return bout
}

// noticed lists the sessions' episodes in or near the span that are not surely too small to notice.
func noticed(room *world.Room, sessions []*world.Person, span world.Span) (episodes []episode) {
	for _, p := range sessions {
		for _, f := range faultsNear(room, p, span.Widen(margin, margin)) {
			if e := weigh(room, f, p, span); e.noticeable {
				episodes = append(episodes, e)
			}
		}
	}
	return episodes
}

// Freeze returns the time over which a fault cost a viewer picture or speech, and the moment by which they had surely noticed.
// It is not found if they never had.
func Freeze(room *world.Room, f *world.Fault, viewer *world.Person) (freeze world.Span, noticedAt int64, found bool) {
	for _, sender := range room.Stage {
		for _, track := range sender.Tracks {
			harm := room.Harm(f, track, viewer)
			var lost int64
			for _, part := range harm {
				if lost+part.Length() >= surelyNoticed {
					return world.Span{From: harm[0].From, To: harm[len(harm)-1].To}, part.From + surelyNoticed - lost, true
				}
				lost += part.Length()
			}
		}
	}
	return world.Span{}, 0, false
}
