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
// journal/one-reader.md has what that costs and how exact it is.

const (
	// A nomination is read with the reports of baselineMs before it, which show what was usual, and of bookedMs after it.
	baselineMs, bookedMs = 15 * second, 8 * second
	// Of a class of manyAlike or more, readOfMany are read. The others take the middle one, so that one viewer's own trouble is not copied to thousands.
	manyAlike, readOfMany = 8, 3
)

// reading is what one session's own reports show of one nomination.
type reading struct {
	slot uint32
	of   *nomination
	rows account.Rows
	// losses are by sender.
	losses []episode.Loss
	// rivals are the others that are read of the same class.
	rivals []*reading
}

// class is what the windows show of a nomination, roughly and at whatever time.
type class struct {
	// firstFault and lastFault are those of the faults at its time, from 1.
	firstFault, lastFault int
	// marked had signs. The session took in watched at some time around it, and throughout all the time.
	marked, watched, throughout streamSet
	// length and hurt are on a scale that grows coarser.
	length, hurt int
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

func (q *TollQuestion) classOf(a *attendee, n *nomination) class {
	c := class{marked: n.streams, throughout: ^streamSet(0), length: scaled(n.anchor().Length() / second), hurt: scaled(int64(bits.OnesCount64(n.hurt)))}
	for i := range q.Faults {
		if f := &q.Faults[i]; !f.Private && f.Span.Overlaps(n.anchor()) {
			c.firstFault, c.lastFault = cmp.Or(c.firstFault, i+1), i+1
		}
	}
	near := n.anchor().Widen(2*second, 0)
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

// chooseReadings gives each nomination a reading, and returns those that must be made. Shared says that some serve others too.
func (n *nominator) chooseReadings() (readings []*reading, shared bool) {
	var trackSeconds int64
	n.eachNomination(func(_ uint32, a *attendee, nom *nomination) {
		trackSeconds += int64(max(1, bits.OnesCount64(uint64(a.visits[0].streams|nom.streams)))) * n.ends(a, nom).Length() / second
	})
	own := func(slot uint32, nom *nomination) *reading {
		nom.reading = &reading{slot: slot, of: nom}
		readings = append(readings, nom.reading)
		return nom.reading
	}
	if n.Everybody || trackSeconds <= n.Budget {
		n.eachNomination(func(slot uint32, _ *attendee, nom *nomination) { own(slot, nom) })
		return readings, false
	}
	type members struct {
		first *reading
		count int
	}
	classes := map[class]members{}
	n.eachNomination(func(slot uint32, a *attendee, nom *nomination) {
		key := n.classOf(a, nom)
		m := classes[key]
		switch m.count++; {
		case m.first == nil:
			m.first = own(slot, nom)
		case m.count >= manyAlike && len(m.first.rivals) < readOfMany-1:
			m.first.rivals = append(m.first.rivals, own(slot, nom))
		default:
			nom.reading, shared = m.first, true
		}
		classes[key] = m
	})
	return readings, shared
}

func (n *nominator) eachNomination(do func(slot uint32, a *attendee, nom *nomination)) {
	for slot := range n.attendees {
		a := &n.attendees[slot]
		for i := range a.nominations {
			do(uint32(slot), a, &a.nominations[i])
		}
	}
}

// lostShare is the thousandths of its anchor in which a reading lost something.
func (r *reading) lostShare() int64 {
	var lost []clock.Span
	for _, l := range r.losses {
		lost = append(lost, l.Span)
	}
	return 1000 * episode.Covered(lost) / r.of.anchor().Length()
}

// typical returns the middle one of a reading and its rivals.
func (r *reading) typical() *reading {
	all := append([]*reading{r}, r.rivals...)
	slices.SortStableFunc(all, func(a, b *reading) int { return cmp.Compare(a.lostShare(), b.lostShare()) })
	return all[len(all)/2]
}

// appendLosses appends what a nomination lost. A reading of another is moved and stretched to its time.
func (n *nomination) appendLosses(losses []episode.Loss, typical map[*reading]*reading) []episode.Loss {
	r := n.reading
	if r.of == n {
		return append(losses, r.losses...)
	}
	if typical[r] == nil {
		typical[r] = r.typical()
	}
	r = typical[r]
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
