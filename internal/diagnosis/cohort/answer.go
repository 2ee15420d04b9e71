package cohort

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/report"
)

// Lanes tells whose the marks of a sheet are.
type Lanes interface {
	Owner(lane uint64) (Owner, error)
	// Tags returns a session's, or none if it is gone.
	Tags(lane uint64, slot uint32) (report.Tags, error)
}

// Owner is the room that a lane belongs to.
type Owner struct {
	Room string
	// Part says that the room has other lanes.
	Part bool
	// ErasedUntil is the second before which the lane's marks are those of an erased room.
	ErasedUntil int64
}

// answering is the answering of one question from some sheets.
type answering struct {
	*Question
	*Answer
	lanes Lanes
	// lateFrom is the least Behind of a mark that is late for the question.
	lateFrom int64
	owners   map[uint64]*Owner
	sources  []Source
	// sheets has, for each source, the sheet if it has been read.
	sheets []*openSheet
	// followed has the answer's courses.
	followed map[ID]*Course
}

type openSheet struct {
	Sheet
	index
	owners []*Owner // by place
	// left marks the places and the profiles that the question leaves out.
	leftPlaces, leftProfiles []bool
	// plain says that no mark is late or erased.
	plain bool
}

// Answer answers the question from some sheets. Started is when the watermark of the relay that it is About was started, or 0.
func (q *Question) Answer(sheets []Sheet, lanes Lanes, started int64) (*Answer, error) {
	return q.AnswerFrom(SourcesOf(sheets, q.Needs()), lanes, started)
}

// AnswerFrom is Answer for sheets that may have been read before.
func (q *Question) AnswerFrom(sources []Source, lanes Lanes, started int64) (*Answer, error) {
	r := &answering{
		Question: q, Answer: NewAnswer(q), lanes: lanes, lateFrom: cmp.Or(started, Late), owners: map[uint64]*Owner{},
		sources: sources, sheets: make([]*openSheet, len(sources)),
	}
	read := r.countTroubled
	if len(q.Courses) > 0 {
		read = r.followCourses
	} else if len(q.Trials) > 0 {
		read = r.callWitnesses
	}
	return r.Answer, read()
}

// open returns the nth sheet.
func (r *answering) open(nth int) (*openSheet, error) {
	if r.sheets[nth] != nil {
		return r.sheets[nth], nil
	}
	sheet, err := r.sources[nth].Read()
	if err != nil {
		return nil, err
	}
	x, err := sheet.index()
	if err != nil {
		return nil, err
	}
	s := &openSheet{Sheet: sheet, index: x, owners: make([]*Owner, len(x.places)), leftPlaces: make([]bool, len(x.places)), leftProfiles: make([]bool, x.profileCount()), plain: true}
	for i, p := range x.places {
		if s.owners[i] = r.owners[p.lane]; s.owners[i] == nil {
			owner, err := r.lanes.Owner(p.lane)
			if err != nil {
				return nil, err
			}
			s.owners[i], r.owners[p.lane] = &owner, &owner
		}
		s.leftPlaces[i] = r.Relayed && p.relay == ""
		s.plain = s.plain && x.behind[i] == 0 && s.owners[i].ErasedUntil <= s.First
	}
	for _, id := range r.Without {
		for profile := range s.leftProfiles {
			s.leftProfiles[profile] = s.leftProfiles[profile] || x.has(uint64(profile), id)
		}
	}
	r.sheets[nth] = s
	return s, nil
}

// each visits those of a sheet's marks in some seconds that the question reads: the ones in trouble, or else those of the roll.
func (r *answering) each(s *openSheet, inTrouble bool, seconds relayvote.Seconds, visit func(entry)) error {
	return s.each(&s.index, inTrouble, func(e entry) {
		if !within(seconds, e.second) || r.Senders != (e.flags&Sending != 0) || s.leftPlaces[e.place] || s.leftProfiles[e.profile] {
			return
		}
		if s.plain {
			visit(e)
			return
		}
		late, erased := s.behind[e.place] >= r.lateFrom, e.second < s.owners[e.place].ErasedUntil
		if erased {
			r.Erased++
		} else if s.behind[e.place] != 0 {
			r.Late++
		}
		if r.AsFirstClosed && !late || !r.AsFirstClosed && !erased {
			visit(e)
		}
	})
}

func within(seconds relayvote.Seconds, second int64) bool {
	return seconds.First <= second && second < seconds.Next
}

// session is a session on one relay. One that moves counts once on each.
type session struct {
	place
	slot uint32
}

// ordeal has a bit for each second of the scope in which a session's report had a flag.
type ordeal struct {
	session
	cohorts []ID
	flags   [harmFlags]uint64 // by the flag's bit
}

func (o *ordeal) troubled() uint64 { return o.flags[LostAudio>>1] | o.flags[LostVideo>>1] }

func (r *answering) countTroubled() error {
	ordeals, err := r.ordeals()
	for _, o := range ordeals {
		if bits.OnesCount64(o.troubled()) < leastSeconds {
			continue
		}
		for _, id := range o.cohorts {
			r.Troubled[id]++
		}
	}
	return err
}

func (r *answering) followCourses() error {
	reads := r.Reads()
	r.followed = make(map[ID]*Course, len(r.Question.Courses))
	for i, id := range r.Question.Courses {
		r.Answer.Courses[i] = Course{Roll: make([]int32, reads.Len()), Troubled: make([]int32, reads.Len())}
		r.followed[id] = &r.Answer.Courses[i]
	}
	for nth := range r.sources {
		d, err := r.digest(nth, true, reads)
		if err != nil {
			return err
		}
		d.addCourses(r.followed, reads)
	}
	return nil
}

func (r *answering) callWitnesses() error {
	for nth := range r.sources {
		if _, err := r.open(nth); err != nil {
			return err
		}
	}
	ordeals, err := r.ordeals()
	for i := 0; i < len(r.Trials) && err == nil; i++ {
		err = r.turnOut(r.Trials[i], ordeals, &r.Turnouts[i])
	}
	return err
}

func (r *answering) turnOut(trial Trial, ordeals []ordeal, t *Turnout) error {
	cells, member := map[place]*Split{}, session{}
	for i := range ordeals {
		who, o := ordeals[i].session, &ordeals[i]
		hit := t.noteOrdeal(trial, who.relay, o, trial.Run.First-r.Seconds.First)
		if hit.Hit == 0 {
			continue
		}
		if cells[who.place] == nil {
			cells[who.place] = new(Split)
		}
		cells[who.place].add(hit)
		if hit.MembersHit > 0 && who.lane > member.lane && r.owners[who.lane].ErasedUntil <= trial.Run.First {
			member = who // the newest lane is the likeliest to be in memory
		}
	}
	for _, s := range r.sheets {
		if err := r.callRoll(s, trial, cells, t); err != nil {
			return err
		}
	}
	for p, split := range cells {
		t.Cells = append(t.Cells, Cell{Room: r.owners[p.lane].Room, Relay: p.relay, Split: *split})
	}
	if member.lane == 0 {
		return nil
	}
	tags, err := r.lanes.Tags(member.lane, member.slot)
	t.Tag, t.Value = trial.Cohort.Among(tags)
	return err
}

// noteOrdeal counts a session's trouble during a trial's run, which starts at one of its bits. It returns what that adds to its cell.
func (t *Turnout) noteOrdeal(trial Trial, relay string, o *ordeal, firstBit int64) (hit Split) {
	length := trial.Run.Len()
	during := func(seconds uint64) uint64 { return seconds >> firstBit & (1<<length - 1) }
	seconds, member := bits.OnesCount64(during(o.troubled())), slices.Contains(o.cohorts, trial.Cohort)
	if seconds == 0 {
		return hit
	}
	on := t.on(relay)
	if on.Troubled == nil {
		on.Troubled, on.MembersTroubled = make([]int32, length), make([]int32, length)
	}
	for rest := during(o.troubled()); rest != 0; rest &= rest - 1 {
		on.Troubled[bits.TrailingZeros64(rest)]++
		if member {
			on.MembersTroubled[bits.TrailingZeros64(rest)]++
		}
	}
	if seconds < leastSeconds || hitShare*seconds < length {
		return hit
	}
	hit.Hit = 1
	if member {
		hit.MembersHit = 1
	}
	var common Flags
	for bit, flagged := range o.flags {
		if 2*bits.OnesCount64(during(flagged)) >= seconds {
			common |= 1 << bit
			t.Harms[bit] += hit.MembersHit
		}
	}
	if common&(SentWhole|SentLossy) != 0 {
		on.Senders.add(Split{People: 1, Members: hit.MembersHit})
	}
	if common&SentLossy != 0 {
		on.Senders.add(hit)
	}
	return hit
}

// callRoll counts who was there during a trial's run: on each relay, in the cells that were hit, and in those that another lane may find hit.
func (r *answering) callRoll(s *openSheet, trial Trial, cells map[place]*Split, t *Turnout) error {
	next := trial.Run.First + int64(trial.Run.Len()/2) + 1
	roll := relayvote.Seconds{First: next - RollSeconds, Next: next}
	if s.Seconds().Intersect(roll).Len() == 0 {
		return nil
	}
	present := make([]Split, len(s.index.places))
	err := r.each(s, false, roll, func(e entry) {
		present[e.place].People++
		if s.has(e.profile, trial.Cohort) {
			present[e.place].Members++
		}
	})
	for i, p := range s.index.places {
		if present[i].People == 0 {
			continue
		}
		on, cell := t.on(p.relay), cells[p]
		on.People, on.Members = on.People+present[i].People, on.Members+present[i].Members
		if cell != nil {
			cell.add(present[i])
		} else if s.owners[i].Part {
			cells[p] = new(present[i])
		}
	}
	return err
}
