package query

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

// A question that is asked again is not judged again while nothing that its verdict read has changed. Such a repeat takes one round
// that reads no report. That round is as new as any ticket's. It gives the status, and the lanes' stamp of all that the verdict may have
// read of the room. The votes and incidents that it read are fetched again, and compared. A verdict that read anything else is not kept.
//
// While a crowd's stragglers still report on a time, a stamp would be taken in vain. So a question gets one only once it
// has been heard before, and its room has closed or its coverage has stood still. journal/asking-again.md has the figures.

const (
	keptRepeatBytes = 32 << 20
	// A question is forgotten once it has not been asked for repeatLifeMs. Its verdict is made anew after as long, so that it holds no expired name.
	repeatLifeMs = 120_000
	// mostStampedPeople keeps the round of a repeat small.
	mostStampedPeople = 256
)

type repeatKey struct {
	room, participant, zone string
	span                    clock.Span
	options                 Options
}

func repeatKeyOf(s *subject, opt Options) repeatKey {
	opt.Participant, opt.Room, opt.At = "", "", 0 // these have only chosen the subject
	return repeatKey{s.id, s.participant, s.zone.String(), s.span, opt}
}

// precedent is what the last hearing of a question has left. It is never changed.
type precedent struct {
	// people are those whose reports it read, in order.
	people []string
	// reports and missing are of its coverage. atRest says that a stamp is worth taking.
	reports, missing int
	atRest           bool

	// verdict has no status yet. It is nil, like the rest, unless it can be given again.
	verdict *verdict.Verdict
	stamp   scan.Stamp
	closed  bool
	madeAt  int64
	votes   votesRead
	lookUps []incidentLookUp
}

// votesRead is what a hearing has read of other rooms, with a hash for each want.
type votesRead struct {
	wants, surveyed []relayvote.Want
	hashes          []uint64
}

func (o *others) votesRead() votesRead {
	read := votesRead{wants: o.fetched, surveyed: o.surveyed}
	for _, want := range o.fetched {
		read.hashes = append(read.hashes, hashOf(o.read[want]))
	}
	return read
}

// isPlain reports whether the votes were all in reach, and no late or erased ones bear on the verdict.
func (o *others) isPlain() bool {
	return o.gap == nil && o.late+o.erased == 0 && !o.inPieces && !o.asFirstClosed
}

// readsAgain fetches the same votes, and reports whether they are unchanged. That also finds out which relays are still open.
func (o *others) readsAgain(earlier votesRead) bool {
	o.surveyed = earlier.surveyed
	return o.fetchWants(earlier.wants) == nil && o.isPlain() && slices.Equal(o.votesRead().hashes, earlier.hashes)
}

type incidentLookUp struct {
	subject incident.Subject
	span    clock.Span
	found   []incident.Incident
}

func (p *precedent) bytes() int {
	const entryBytes, personBytes, verdictBytes, itemBytes, incidentBytes = 640, 48, 8 << 10, 128, 2 << 10
	n := entryBytes + personBytes*len(p.people)
	if v := p.verdict; v != nil {
		n += verdictBytes + itemBytes*(len(v.Witnesses)+len(v.OtherEpisodes)+len(p.votes.wants))
		if v.Picture != nil {
			n += itemBytes * len(v.Picture.Relays)
		}
	}
	for _, l := range p.lookUps {
		n += incidentBytes * len(l.found)
	}
	return n
}

// recall gives a subject its precedent, if it has one.
func (d *Service) recall(s *subject, opt Options) {
	d.precedents.Age(d.now().UnixMilli(), repeatLifeMs)
	s.precedent, _ = d.precedents.Get(repeatKeyOf(s, opt))
	if s.precedent != nil && s.precedent.atRest {
		s.stamp = &scan.StampQuestion{Ends: s.reads(), People: s.precedent.people}
	}
}

// repeat returns the precedent's verdict with a fresh status, or nil if the question must be heard.
func (d *Service) repeat(ctx context.Context, s *subject) (*verdict.Verdict, error) {
	p := s.precedent
	if p == nil || p.verdict == nil || d.now().UnixMilli()-p.madeAt > repeatLifeMs {
		return nil, nil
	}
	answer, err := s.room.Ask(ctx, s.statusQuestion())
	if err != nil {
		return nil, err
	}
	h := &hearing{subject: s, first: &opening{Answer: answer, span: s.span}}
	sameReports := answer.Stamped() && answer.Stamp == p.stamp && checkKept(answer, s.reads()) == nil
	// The observations heed these two, which no stamp covers.
	sameDebts := h.closed() == p.closed && answer.Coverage.Missing == p.missing
	if !sameReports || !sameDebts {
		return nil, nil
	}
	// A hearing can do without votes or incidents that are out of reach, but needs most of the time to find that out.
	if deadline, has := ctx.Deadline(); has {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/4)
		defer cancel()
	}
	h.others = d.othersOf(ctx, h)
	if !h.others.readsAgain(p.votes) || !d.findsAgain(ctx, p.lookUps) {
		return nil, nil
	}
	v := withOwnReading(p.verdict)
	v.Watermark = d.shownWatermark(answer.Watermark, s.reads().To)
	h.setStatus(v)
	return v, nil
}

func (d *Service) findsAgain(ctx context.Context, lookUps []incidentLookUp) bool {
	return !slices.ContainsFunc(lookUps, func(l incidentLookUp) bool {
		found, err := d.incidents.IncidentsAt(ctx, l.subject, l.span)
		return err != nil || !reflect.DeepEqual(found, l.found)
	})
}

// withOwnReading copies as much of a verdict as is changed once it has been made.
func withOwnReading(v *verdict.Verdict) *verdict.Verdict {
	own := *v
	own.Reading = new(*v.Reading)
	return &own
}

// leavePrecedent follows a hearing. Its verdict has no status yet.
func (d *Service) leavePrecedent(h *hearing, v *verdict.Verdict, opt Options) {
	read := h.inputs
	people := slices.Concat(h.first.people, read.people)
	slices.Sort(people)
	people = slices.Compact(people)
	// A room with a panel has so many lanes that their stamps would cost more than its verdict.
	if opt.AllWitnesses || h.panel != noPanel || len(people) > mostStampedPeople {
		return
	}
	now := d.now().UnixMilli()
	covered := &h.first.Coverage
	p := &precedent{people: people, reports: covered.Reports, missing: covered.Missing, closed: h.closed(), madeAt: now}
	// The words for a span depend on the time until it is well over.
	over := h.closed() || now >= h.reads().To
	onlyStamped := !read.unstamped && h.others.isPlain() && h.first.Resting == 0
	standsStill := h.closed() || h.precedent != nil && h.precedent.reports == p.reports
	p.atRest = over && onlyStamped && standsStill && !h.awaitsEarlierSession()
	if p.atRest && h.first.Stamped() && h.stamp != nil && containsAll(h.stamp.People, people) {
		p.people, p.verdict, p.stamp = h.stamp.People, withOwnReading(v), h.first.Stamp
		p.votes, p.lookUps = h.others.votesRead(), read.lookUps
	}
	d.precedents.Put(repeatKeyOf(h.subject, opt), p, p.bytes())
}

func containsAll(sorted, wanted []string) bool {
	return !slices.ContainsFunc(wanted, func(one string) bool {
		_, found := slices.BinarySearch(sorted, one)
		return !found
	})
}

// inputs is what a hearing has read after its first round. Its context carries it, so that no way to the room or the incidents is overlooked.
type inputs struct {
	reads clock.Span

	mu      sync.Mutex
	people  []string
	lookUps []incidentLookUp
	// unstamped says that it has read something that no stamp covers, or has failed to.
	unstamped bool
}

type inputsKey struct{}

// noteInput changes the inputs of the context's hearing, if there is one.
func noteInput(ctx context.Context, note func(*inputs)) {
	if read, heard := ctx.Value(inputsKey{}).(*inputs); heard {
		read.mu.Lock()
		defer read.mu.Unlock()
		note(read)
	}
}

// notingRoom notes its questions as inputs.
type notingRoom struct{ Room }

func (r notingRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	answer, err := r.Room.Ask(ctx, q)
	noteInput(ctx, func(read *inputs) {
		stamped := err == nil && q.OnlyAccountsAndWindows() && read.reads.Cover(q.Time()) == read.reads
		read.people, read.unstamped = append(read.people, q.Accounted()...), read.unstamped || !stamped
	})
	return answer, err
}

// notingIncidents notes its look-ups as inputs.
type notingIncidents struct{ Incidents }

func (n notingIncidents) IncidentsAt(ctx context.Context, subject incident.Subject, span clock.Span) ([]incident.Incident, error) {
	found, err := n.Incidents.IncidentsAt(ctx, subject, span)
	noteInput(ctx, func(read *inputs) {
		read.lookUps, read.unstamped = append(read.lookUps, incidentLookUp{subject, span, found}), read.unstamped || err != nil
	})
	return found, err
}
