package timeline

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

const (
	// tollMargin is read on either side of the span, so that trouble which crosses an end is not taken to begin or stop there.
	tollMargin = 5 * second
	// TollReadsAfter its span, in ms, ends the longest report that can tell of it.
	TollReadsAfter = summary.LongestMs + tollMargin
	// partMs of the senders' reports are unpacked at once.
	partMs = 600 * second
	// breakingUpMs between two losses is too little for anybody to take for a recovery.
	breakingUpMs = second
	// mostOtherSessions of a person's are read beside one that has no connection, or else their work would grow with the square of them.
	mostOtherSessions = 16
)

// Lane is what a toll needs of a lane beside its windows' sets.
type Lane interface {
	Roster() *roster.Roster
	// Reports returns those of a session's reports that end in a span.
	Reports(slot uint32, ends clock.Span) (account.Rows, error)
}

// Senders returns the accounts of a question's senders in one of its parts.
type Senders func(part int) ([]account.Account, error)

func (q *TollQuestion) around() clock.Span { return q.Span.Widen(tollMargin, tollMargin) }

// Parts is into how many parts the question's time is cut.
func (q *TollQuestion) Parts() int { return q.partOf(q.around().To-1) + 1 }

// Part returns the time of one of them.
func (q *TollQuestion) Part(i int) clock.Span {
	from := q.around().From + int64(i)*partMs
	return clock.Span{From: from, To: min(from+partMs, q.around().To)}
}

func (q *TollQuestion) partOf(at int64) int { return int((at - q.around().From) / partMs) }

// goesBySigns reports whether the windows' signs of trouble say who is read.
func (q *TollQuestion) goesBySigns() bool { return !q.Unlisted && !q.Everybody && q.Page == nil }

// Need returns what the question reads of a lane's windows.
func (q *TollQuestion) Need() *summary.Need {
	need := &summary.Need{Hurts: q.goesBySigns()}
	need.Add(clock.Span{From: q.around().From - window.Blur, To: q.Span.To + TollReadsAfter}, q.around())
	return need
}

// tollTaker is one lane's work on a question.
type tollTaker struct {
	*nominator
	// sealed has the sets that are still to be read.
	sealed   []*summary.Set
	readings []*ownAccount
	toll     *Toll
}

// Revisit runs a reader while the lane stands still again. It may do so several times, and only the last counts.
type Revisit func(read func(Lane) error) error

// Settle completes a toll. It gives up once late fails.
type Settle func(_ Senders, _ Revisit, late func() error) (*Toll, error)

// Read takes from a lane what may change of it, given the sets of the question's Need. All else is left to the function that it returns.
// A lane that waited for that would hold up its shard's reports, and with them every ticket on the room.
func (q *TollQuestion) Read(lane Lane, sets []*summary.Set) Settle {
	r := lane.Roster()
	t := &tollTaker{nominator: newNominator(q, r.Len()), toll: &Toll{ByFault: make([]Totals, len(q.Faults)+1)}}
	if q.Page != nil {
		t.toll.Slots = r.Len()
	}
	sets = summary.Within(sets, q.Need().Ends)
	if onlyGaps := q.Unlisted && !q.Everybody && len(q.Streams)+len(q.Faults) == 0; onlyGaps {
		t.skipListed(sets)
	}
	for _, s := range sets {
		if s.Decoded() {
			t.sealed = append(t.sealed, s)
		} else {
			t.read(s)
		}
	}
	for slot := range uint32(len(t.attendees)) {
		if t.concerns(slot) && !r.Vacant(slot) {
			t.attendees[slot].Participant, t.attendees[slot].Tags = r.Participant(slot), r.Tags(slot)
		}
	}
	return t.settle
}

// nominateAll reads the rest of the sets, and chooses whose reports to read.
func (t *tollTaker) nominateAll() error {
	for _, s := range t.sealed {
		t.read(s)
	}
	for slot := range t.attendees {
		if a := &t.attendees[slot]; a.present {
			t.finish(a)
		} else {
			a.nominations = nil
		}
	}
	if t.entries >= mostEntries {
		return apierr.New(apierr.TooLarge, "this room had too much trouble to sum up at once; ask about a shorter span")
	}
	t.readings, t.toll.Estimated = t.chooseReadings()
	return nil
}

func (t *tollTaker) readRows(lane Lane) (err error) {
	for _, one := range t.readings {
		// A session that is too large to read is one of which nothing is known.
		if one.rows, err = lane.Reports(one.slot, t.ends(&t.attendees[one.slot], one.of)); err != nil && !apierr.Is(err, apierr.TooLarge) {
			return err
		}
		if one.others, err = t.otherSessions(lane, one); err != nil {
			return err
		}
	}
	return nil
}

// otherSessions returns what the person's sessions in this lane, but for that of a reading, reported while that one took in nothing.
func (t *tollTaker) otherSessions(lane Lane, one *ownAccount) (others []account.Rows, _ error) {
	a := &t.attendees[one.slot]
	idle := func(v visit) bool { return v.streams == 0 && v.Length() > second && v.Overlaps(one.of.Span) }
	if !slices.ContainsFunc(a.visits, idle) {
		return nil, nil
	}
	ends := t.ends(a, one.of).Cover(one.of.Widen(0, summary.LongestMs)) // A new tab sends the other to the background.
	for _, slot := range slices.Backward(lane.Roster().Of(a.Participant)) {
		stay := lane.Roster().Stay(slot)
		if absent := stay.JoinedAt >= ends.To || stay.LeftAt != 0 && stay.LeftAt < ends.From; absent || slot == one.slot {
			continue
		}
		rows, err := lane.Reports(slot, ends)
		if err != nil && !apierr.Is(err, apierr.TooLarge) {
			return nil, err
		}
		if others = append(others, rows); len(others) == mostOtherSessions {
			break
		}
	}
	return others, nil
}

func (t *tollTaker) settle(senders Senders, revisit Revisit, late func() error) (*Toll, error) {
	if err := t.nominateAll(); err != nil {
		return nil, err
	}
	if err := revisit(t.readRows); err != nil {
		return nil, err
	}
	if err := t.makeReadings(senders, late); err != nil {
		return nil, err
	}
	t.toll.WatchedMs, t.toll.LostMs, t.toll.Hit = t.watchedMs, make([]int64, t.Grid.Steps()), make([]int, t.Grid.Steps())
	// A lane's thousands of sessions have a few hundred sets of tags.
	byTags, typical := map[report.Tags]Totals{}, map[*ownAccount]*ownAccount{}
	var losses []episode.Loss
	var shares []fault.Share
	for slot := range t.attendees {
		a := &t.attendees[slot]
		shares = shares[:0]
		// Nominations lie too far apart for one's losses to bear on another's.
		for i := range a.nominations {
			losses = a.nominations[i].appendLosses(losses[:0], typical)
			if n := &a.nominations[i]; n.read(typical).unserved {
				t.noteAttempts(a, n, losses)
			}
			shares = append(shares, t.contest.Divide(&a.Viewer, losses)...)
		}
		lost := t.byFault(shares)
		switch {
		case t.Victims:
			t.list(a, lost[0])
		case a.present:
			byTags[a.Tags] = byTags[a.Tags].Plus(t.count(a, lost))
		}
	}
	for tags, totals := range byTags {
		t.toll.AddTags(tags, totals)
	}
	return t.toll, nil
}

// makeReadings has the rules' reader go through the rows of each, part by part.
func (t *tollTaker) makeReadings(senders Senders, late func() error) error {
	byPart := make([][]*ownAccount, t.Parts())
	for _, one := range t.readings {
		part := t.partOf(one.of.From)
		byPart[part] = append(byPart[part], one)
	}
	for part, readings := range byPart {
		if len(readings) == 0 {
			continue
		}
		accounts, err := senders(part)
		if err != nil {
			return err
		}
		reader := episode.NewLossReader(accounts, episode.Reads(t.Part(part)), late)
		for _, one := range readings {
			// Half of the time between two nominations is each one's.
			span := one.of.Widen(joinMs/2, joinMs/2).Intersect(t.Part(part))
			var others []account.Account
			for _, rows := range one.others {
				others = append(others, account.Account{Reports: rows.Unpack()})
			}
			losses, err := reader.Read(account.Account{Reports: one.rows.Unpack()}, others, span)
			if err != nil {
				return err
			}
			losses = t.withoutWatched(t.attendees[one.slot].Participant, losses)
			for i := range losses {
				losses[i] = t.contest.Dated(&t.attendees[one.slot].Viewer, losses[i])
			}
			one.unserved = slices.ContainsFunc(losses, func(l episode.Loss) bool { return l.Track == "" })
			one.rows, one.others, one.losses = nil, nil, episode.BySender(t.counted(losses, span, reader), breakingUpMs)
		}
	}
	return nil
}

// withoutWatched leaves out the times with no connection in which a person watched in another lane, and notes the others in the toll.
func (t *tollTaker) withoutWatched(participant string, losses []episode.Loss) []episode.Loss {
	var streamless []clock.Span
	losses = slices.DeleteFunc(losses, func(l episode.Loss) bool {
		if !l.OfNoStream() {
			return false
		}
		watched := MostlyWithin(l.Span, t.Watched[participant])
		if !watched {
			streamless = append(streamless, l.Span)
		}
		return watched
	})
	if len(streamless) > 0 {
		t.toll.Streamless = append(t.toll.Streamless, Victim{Participant: participant, Lost: streamless})
	}
	return losses
}

// MostlyWithin reports whether some times add up to over half of a span.
func MostlyWithin(span clock.Span, times []clock.Span) bool {
	var ms int64
	for _, time := range times {
		ms += time.Intersect(span).Length()
	}
	return 2*ms > span.Length()
}

// counted returns the parts of some losses that lie in a span, and that the question asks for.
func (t *tollTaker) counted(losses []episode.Loss, span clock.Span, reader *episode.LossReader) (parts []episode.Loss) {
	var times []clock.Span
	for _, l := range losses {
		if !l.Span.Overlaps(span) || t.Unlisted && l.Unlisted == 0 {
			continue
		}
		times = append(times[:0], l.Span.Intersect(span))
		// Without a sender's own reports, the question still says when they had nothing to send.
		if !reader.Knows(l.From) {
			times = t.airtimes[l.Stream].AppendOn(nil, times[0])
		}
		for _, l.Span = range times {
			parts = append(parts, l)
		}
	}
	return parts
}

// byFault returns the times within the span that each fault has of a session. After the last fault's come those of the session's own.
func (t *tollTaker) byFault(shares []fault.Share) map[int][]clock.Span {
	if len(shares) == 0 {
		return nil
	}
	lost := map[int][]clock.Span{}
	for _, s := range shares {
		if s.Fault == fault.None || t.Faults[s.Fault].Private {
			s.Fault = len(t.Faults)
		}
		if span := s.Span.Intersect(t.Span); !span.Empty() {
			lost[s.Fault] = append(lost[s.Fault], span)
		}
	}
	return lost
}

// spread adds the part of a time that counts to its steps, and returns its length.
func (q *TollQuestion) spread(steps []int64, span clock.Span) int64 {
	span = span.Intersect(q.Span)
	for step, end := q.Grid.touching(span); step < end; step++ {
		steps[step] += q.Grid.Between(step, step+1).Intersect(span).Length()
	}
	return span.Length()
}

// list adds a session to a toll of victims, given what it lost to the first fault.
func (t *tollTaker) list(a *attendee, lost []clock.Span) {
	if len(lost) > 0 {
		t.toll.Victims = append(t.toll.Victims, Victim{Participant: a.Participant, Lost: lost})
	}
	// The question's span goes on for a while after the fault, and who joins then was not spared.
	watchedThen := slices.ContainsFunc(a.visits, func(v visit) bool { return v.streams != 0 && v.Widen(-summary.SeamMs, 0).Overlaps(t.Faults[0].Span) })
	if tookPart := len(lost) > 0 || watchedThen; tookPart && t.Page != nil {
		t.toll.People = append(t.toll.People, xxhash.Sum64String(a.Participant))
	}
}

// count adds a session to the totals.
func (t *tollTaker) count(a *attendee, lost map[int][]clock.Span) Totals {
	own, person := Totals{Sessions: 1, WatchedMs: a.watchedMs}, xxhash.Sum64String(a.Participant)
	if len(lost) > 0 {
		own.Affected, own.LostMs = 1, t.countLost(lost)
		t.toll.Affected = append(t.toll.Affected, person)
	}
	t.toll.All, t.toll.People = t.toll.All.Plus(own), append(t.toll.People, person)
	return own
}

// countLost adds what a session lost to the steps and to the faults, and returns how much it is. Time that two faults took at once counts once, and they share it.
func (t *tollTaker) countLost(lost map[int][]clock.Span) (lostMs int64) {
	var faults []int
	var all []clock.Span
	var claimedMs int64
	for fault, times := range lost {
		faults, all, claimedMs = append(faults, fault), append(all, times...), claimedMs+episode.Covered(times)
	}
	counted := 0
	for _, span := range episode.Unite(all) {
		lostMs += t.spread(t.toll.LostMs, span)
		first, end := t.Grid.touching(span)
		for counted = max(counted, first); counted < end; counted++ {
			t.toll.Hit[counted]++
		}
	}
	slices.Sort(faults)
	restMs := lostMs
	for _, fault := range faults {
		ownMs := episode.Covered(lost[fault])
		ms := restMs * ownMs / claimedMs
		t.toll.ByFault[fault] = t.toll.ByFault[fault].Plus(Totals{Affected: 1, LostMs: ms})
		restMs, claimedMs = restMs-ms, claimedMs-ownMs
	}
	return lostMs
}
