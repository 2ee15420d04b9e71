package timeline

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// A host's outage nominates a whole keynote, and reading a million sessions takes a minute of CPU for each fault. So where a lane's nominations
// are over its budget, those that look alike in the windows share a reading: a few are read, and the others are taken to have lost as those did.
// That is for totals alone, and never for a list of people. journal/one-reader.md has what that costs and how exact it is.

const (
	// A nomination is read with the reports of baselineMs before it, which show what was usual, and of bookedMs after it.
	baselineMs, bookedMs = 15 * second, 8 * second
	// Of a class of manyAlike or more, readOfMany are read. The others take the middle one, so that one viewer's own trouble is not copied to thousands.
	manyAlike, readOfMany = 8, 3
	// A class of alwaysRead or more is read whatever the budget. A lane spends a quarter of that on smaller ones, as scattered sessions
	// are dearer to read than neighbours, and leastBudget however many lanes share the room's.
	alwaysRead, leastBudget = 200, 40_000
)

// ownAccount is what one session's own reports show of one nomination.
type ownAccount struct {
	slot uint32
	of   *nomination
	rows account.Rows
	// others has the rows of the person's other sessions, if this one took in nothing for a time.
	others []account.Rows
	// losses are by sender.
	losses []episode.Loss
	// unserved says that some of them are of a time in which it had yet to get a stream, or had no connection.
	unserved bool
	// rivals are the others that are read of the same class.
	rivals []*ownAccount
}

// class is what the windows show of a nomination, roughly and at whatever time.
type class struct {
	// firstFault and lastFault are those of the faults at its time, from 1.
	firstFault, lastFault int
	// marked had signs. The session took in watched at some time around it, and throughout all the time.
	marked, watched, throughout streamSet
	// length and hurt are on a scale that grows coarser.
	length, hurt int
	// unserved says that it had yet to take in anything. Whether it could connect depends on the relay and the time, which it then has.
	unserved bool
	relay    string
	began    int64
}

// anchor is the time by which a nomination is held against others.
func (n *nomination) anchor() clock.Span {
	if n.marked.Empty() {
		return n.Span
	}
	return n.marked
}

// scaled puts some seconds on a scale on which each step is half as much again.
func scaled(seconds int64) int { return int(math.Log(float64(1+seconds)) / math.Log(1.5)) }

// coarse is the class whatever the fault and the streams.
func (c class) coarse() class {
	coarse := class{length: c.length, hurt: c.hurt, unserved: c.unserved, relay: c.relay}
	if c.throughout != c.watched {
		coarse.watched = 1
	}
	return coarse
}

func (n *nominator) classOf(a *attendee, nom *nomination) class {
	c := class{marked: nom.streams, throughout: ^streamSet(0), length: scaled(nom.anchor().Length() / second), hurt: scaled(int64(bits.OnesCount64(nom.hurt)))}
	for _, i := range n.contest.AppendNear(make([]int, 0, 8), nom.anchor()) {
		if f := &n.Faults[i]; !f.Private && f.Span.Overlaps(nom.anchor()) {
			c.firstFault, c.lastFault = cmp.Or(c.firstFault, i+1), i+1
		}
	}
	if nom.unserved {
		c.unserved, c.relay, c.began = true, a.RelayAt(nom.From), nom.From/attemptsMs
	}
	near := nom.anchor().Widen(2*second, 0)
	for _, v := range a.visits {
		if v.Overlaps(near) {
			c.watched, c.throughout = c.watched|v.streams, c.throughout&v.streams
		}
	}
	// A stream's first moments have signs that are no loss.
	if a.visits[0].From > near.From {
		c.throughout = 0
	}
	return c
}

// ends returns when the reports end that are read for a nomination.
func (q *TollQuestion) ends(a *attendee, n *nomination) clock.Span {
	ends := n.Widen(baselineMs, bookedMs)
	// One that goes on from the part before needs to see how it began.
	if q.Everybody || n.From == q.Part(q.partOf(n.From)).From {
		ends = episode.Reads(n.Span)
	}
	if a.longReports {
		ends = ends.Cover(n.Widen(0, summary.LongestMs))
	}
	return ends
}

// nominee is a nomination, and whose it is.
type nominee struct {
	slot uint32
	*nomination
}

// reportTracks is what a report costs to read beside its tracks.
const reportTracks = 4

// SlotsFor returns how many slots a Page may have, if a lane is to read about so many seconds of tracks for it.
func (q *TollQuestion) SlotsFor(budget int64) int {
	// Sessions are stored in pages of sixteen, and few take in more than a gallery's tracks.
	const storedTogether, mostTracks = 16, 64
	each := int64(reportTracks+min(len(q.Streams), mostTracks)) * q.Span.Widen(baselineMs, bookedMs).Length() / second
	return storedTogether * int(max(1, budget/each/storedTogether))
}

// costOf is about how many seconds of tracks it takes to read a nomination.
func (n *nominator) costOf(who nominee) int64 {
	a := &n.attendees[who.slot]
	return int64(reportTracks+bits.OnesCount64(uint64(a.visits[0].streams|who.streams))) * n.ends(a, who.nomination).Length() / second
}

// chooseReadings gives each nomination a reading, and returns those that must be made. Shared says that some serve others too.
func (n *nominator) chooseReadings() (readings []*ownAccount, shared bool) {
	var all []nominee
	var cost int64
	for slot := range n.attendees {
		for i := range n.attendees[slot].nominations {
			all = append(all, nominee{uint32(slot), &n.attendees[slot].nominations[i]})
			cost += n.costOf(all[len(all)-1])
		}
	}
	var classes [][]nominee
	if n.Everybody || n.Page != nil || cost <= n.Budget {
		classes = slices.Collect(slices.Chunk(all, 1))
	} else {
		classes = n.classesOf(all)
	}
	for _, members := range classes {
		first := &ownAccount{slot: members[0].slot, of: members[0].nomination}
		readings = append(readings, first)
		for i, m := range members {
			m.reading = first
			if 0 < i && i < readOf(members) {
				m.reading = &ownAccount{slot: m.slot, of: m.nomination}
				first.rivals, readings = append(first.rivals, m.reading), append(readings, m.reading)
			}
		}
	}
	return readings, len(readings) < len(all)
}

// readOf is how many of a class are read.
func readOf(members []nominee) int {
	if len(members) >= manyAlike {
		return readOfMany
	}
	return 1
}

// classesOf sorts nominations into classes. Those that the budget does not reach, which are the smallest, are joined into coarse ones.
func (n *nominator) classesOf(all []nominee) (classes [][]nominee) {
	type sorted struct {
		class
		members []nominee
	}
	var fine []*sorted
	byClass := map[class]*sorted{}
	for _, who := range all {
		c := n.classOf(&n.attendees[who.slot], who.nomination)
		if byClass[c] == nil {
			byClass[c] = &sorted{class: c}
			fine = append(fine, byClass[c])
		}
		byClass[c].members = append(byClass[c].members, who)
	}
	slices.SortStableFunc(fine, func(a, b *sorted) int { return cmp.Compare(len(b.members), len(a.members)) })
	budget, coarse := max(n.Budget/4, leastBudget), map[class]int{}
	for _, s := range fine {
		if budget -= int64(readOf(s.members)) * n.costOf(s.members[0]); budget >= 0 || len(s.members) >= alwaysRead {
			classes = append(classes, s.members)
		} else if at, known := coarse[s.coarse()]; known {
			classes[at] = append(classes[at], s.members...)
		} else {
			coarse[s.coarse()], classes = len(classes), append(classes, s.members)
		}
	}
	return classes
}

// lostShare is the thousandths of its anchor in which a reading lost something.
func (r *ownAccount) lostShare() int64 {
	var lost []clock.Span
	for _, l := range r.losses {
		lost = append(lost, l.Span)
	}
	return 1000 * episode.Covered(lost) / r.of.anchor().Length()
}

// typical returns the middle one of a reading and its rivals.
func (r *ownAccount) typical() *ownAccount {
	all := append([]*ownAccount{r}, r.rivals...)
	slices.SortStableFunc(all, func(a, b *ownAccount) int { return cmp.Compare(a.lostShare(), b.lostShare()) })
	return all[len(all)/2]
}

// read returns the reading that stands for a nomination. Typical keeps that of each class.
func (n *nomination) read(typical map[*ownAccount]*ownAccount) *ownAccount {
	r := n.reading
	if r.of == n {
		return r
	}
	if typical[r] == nil {
		typical[r] = r.typical()
	}
	return typical[r]
}

// appendLosses appends what a nomination lost. A reading of another is moved and stretched to its time.
func (n *nomination) appendLosses(losses []episode.Loss, typical map[*ownAccount]*ownAccount) []episode.Loss {
	r := n.read(typical)
	if r.of == n {
		return append(losses, r.losses...)
	}
	from, to := r.of.anchor(), n.anchor()
	moved := func(at int64) int64 {
		inside := min(max(at, from.From), from.To)
		return to.From + (inside-from.From)*to.Length()/from.Length() + at - inside
	}
	for _, l := range r.losses {
		if l.Span = (clock.Span{From: moved(l.Span.From), To: moved(l.Span.To)}); !l.Span.Empty() {
			losses = append(losses, l)
		}
	}
	return losses
}
