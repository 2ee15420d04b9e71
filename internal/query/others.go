package query

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// Relays is the votes of all rooms on their relays. A Rooms that is not also a Relays has each room judged alone.
type Relays interface {
	// Votes returns, for each want, all that was acknowledged before the call. For a verdict that must be provisional, it may be 5 s behind.
	// If some of it is out of reach, it returns the rest and says so in Gap.
	Votes(ctx context.Context, q *VotesQuestion) (*Votes, error)
}

// VotesQuestion asks for the votes on some relays.
type VotesQuestion struct {
	Wants []relayvote.Want
	// Until is the time that the relays' watermarks must pass for a final verdict.
	// It is 0 if the verdict is provisional anyway, and then should not wait long for what is out of reach.
	Until int64
	// Whole says that part of the answer is of no use, so that it should wait for as long as it may.
	Whole bool
	// NoFinalYet says that no final is known to have been given, so that the verdict can be provisional if a shard that is down may not have passed.
	NoFinalYet bool `cbor:",omitempty"`
	// Passive leaves the watermarks that have not started as they are.
	Passive bool
	// Incident says that no ticket asks, but the search for incidents.
	Incident bool
	// Pooled says that each of its wants of totals is Pooled. Apart has more relays whose totals must then stay out of the pool.
	Pooled bool     `cbor:",omitempty"`
	Apart  []string `cbor:",omitempty"`
	// Room, if set, asks for that room's votes, with all that was acknowledged. On a relay, other rooms' may come too.
	// Of the totals it gets the room's pieces alone, which it has wherever it has late votes. The answer has no watermarks.
	Room string `cbor:"-"`
}

// Votes answers a VotesQuestion.
type Votes struct {
	Evidence []relayvote.Evidence // by want
	// Expired is the time before which votes are gone.
	Expired int64
	// Gap says why some rooms could not be read. The watermarks are then those of the rest, and the true ones may be lower.
	Gap error
	// Passed says that, despite a Gap, the true watermarks are known to have passed the question's Until.
	Passed bool
	// Age is how many ms before the question the oldest of them was read, leaving out what is settled.
	Age int64
}

// others is the relayvote.Others of one verdict. It remembers what it has read, to say how far the verdict can be trusted.
type others struct {
	ctx    context.Context //nolint:containedctx // the rules are pure, and pass none
	relays Relays
	// cohorts is nil if the person who asks has no tags.
	cohorts Cohorts
	room    string
	reads   clock.Span
	// closed says that the ticket's own room has passed all that the verdict reads.
	closed            bool
	passive, incident bool
	// revised says that it has late reports too, and that a final verdict may have been given before them. This one then cannot be provisional.
	revised bool
	// noFinalYet is as in a VotesQuestion.
	noFinalYet bool

	read map[relayvote.Want][]relayvote.Tally
	// ownVotes has the tallies of the ticket's own room that were left out of those.
	ownVotes map[relayvote.Want][]relayvote.Tally
	// caughtUp has the wants in which that room has been brought up to date.
	caughtUp []relayvote.Want
	// ownRelays lists the relays of that room, and may be nil. onOwnRelays has what has been read of those, for each want of totals.
	ownRelays   func(clock.Span) ([]string, error)
	onOwnRelays map[relayvote.Want][]roomsOnRelay
	// amongFew says that the totals have so few rooms that they were read anew.
	amongFew bool
	// searched has the searches for cohorts that have been made.
	searched map[CohortsQuestion]*searchResult
	// surveyed says that the rules have asked for a survey.
	surveyed bool
	// open has the relays whose watermarks have not passed, and gap says why some rooms were not read.
	open []string
	gap  error
	// age is the greatest Age of the votes, and at least 1 once any have been read.
	age int64
	// late and erased count the reports and marks that changed a finding.
	late, erased int
	// inPieces says that an erased room voted, and that what the finding was with it cannot be worked out.
	inPieces bool
	// asFirstClosed makes Ask answer as it would have when the watermarks passed: without late reports, and with erased rooms.
	asFirstClosed bool
}

type noFinalKey struct{}

// AssumingNoFinal returns a context in which a verdict with late reports is provisional while other rooms are open or out of reach.
// So is any verdict that lacks a shard whose watermarks may not have passed.
// No provisional verdict may follow a final, so the caller must look for a stored one, and ask again without this if it finds it.
func AssumingNoFinal(ctx context.Context) context.Context {
	return context.WithValue(ctx, noFinalKey{}, true)
}

// AssumesNoFinal reports whether a context comes from AssumingNoFinal.
func AssumesNoFinal(ctx context.Context) bool { return ctx.Value(noFinalKey{}) != nil }

func (d *Service) othersOf(ctx context.Context, h *hearing) *others {
	return &others{
		ctx: ctx, relays: d.relays, cohorts: d.cohortsFor(h), room: h.id, reads: h.reads(), closed: h.closed(),
		revised: h.closed() && h.first.Late > 0 && !AssumesNoFinal(ctx), noFinalYet: AssumesNoFinal(ctx),
		read: map[relayvote.Want][]relayvote.Tally{},
	}
}

func (o *others) Ask(questions ...relayvote.Question) ([]relayvote.Finding, error) {
	wantOf := func(q relayvote.Question) relayvote.Want {
		return relayvote.Want{Relay: q.Relay, Seconds: q.Reads(o.reads)}
	}
	if err := o.fetch(questions, wantOf); err != nil {
		return nil, err
	}
	findings := answerEach(o, questions, relayvote.Judge, wantOf, func(want relayvote.Want) []relayvote.Tally { return o.read[want] })
	for i := range findings {
		findings[i].OutOfReach = o.gap != nil
	}
	return findings, nil
}

func (o *others) Compare(questions ...relayvote.Question) ([]relayvote.Control, error) {
	wantOf := func(q relayvote.Question) relayvote.Want {
		return relayvote.Want{Relay: q.Relay, Seconds: q.Reads(o.reads)}
	}
	if err := o.fetchControls(questions, wantOf, totalsBeside); err != nil {
		return nil, err
	}
	if err := o.searchAhead(questions); err != nil {
		return nil, err
	}
	controls := make([]relayvote.Control, len(questions))
	for i, q := range questions {
		controls[i] = o.heedCohorts(q, o.control(q, wantOf(q), totalsBeside, relayvote.Compare))
	}
	return controls, nil
}

// totalsBeside returns the want of all relays' totals in the seconds of one relay's want.
func totalsBeside(accused relayvote.Want) relayvote.Want {
	return relayvote.Want{Relay: relayvote.AllRelays, About: accused.Relay, Seconds: accused.Seconds}
}

// poolBeside is totalsBeside for a control that reads only the sum of the other relays.
func poolBeside(accused relayvote.Want) relayvote.Want {
	want := totalsBeside(accused)
	want.Pooled = true
	return want
}

// beside is totalsBeside or poolBeside.
type beside func(accused relayvote.Want) relayvote.Want

// fetchControls fetches, in one round, the accused relays' rooms and the totals beside them. The rooms have mostly been read already.
func (o *others) fetchControls(questions []relayvote.Question, accusedIn func(relayvote.Question) relayvote.Want, rest beside) error {
	return o.fetchWithOwn(questions, func(q relayvote.Question) relayvote.Want { return rest(accusedIn(q)) }, accusedIn)
}

// control answers a question from what fetchControls has read.
func (o *others) control(q relayvote.Question, accused relayvote.Want, rest beside, answer judge[relayvote.Control]) relayvote.Control {
	totals := o.totalsFor(accused, rest)
	if totals.late > 0 && !reflect.DeepEqual(answer(q, accused.Seconds, totals.now), answer(q, accused.Seconds, totals.then)) {
		o.takeOwnAsInTime(rest(accused))
		totals = o.totalsFor(accused, rest)
	}
	return heedChanges(o, q, accused.Seconds, totals, answer)
}

// totalsFor returns the totals that have been read, in which the accused relay answers for its own rooms alone.
func (o *others) totalsFor(accused relayvote.Want, rest beside) changedVotes {
	totals := changesIn(o.read[rest(accused)])
	if o.gap != nil {
		return totals // The relay's rooms that are out of reach would pass for strangers.
	}
	ofItsRooms := relayvote.WithoutStrangers
	if o.mayBeBehind() {
		ofItsRooms = relayvote.WithOneRoomAhead
	}
	corrected := func(asOf func(changedVotes) []relayvote.Tally) []relayvote.Tally {
		rooms := asOf(changesIn(o.allRoomsOn(accused)))
		tallies := ofItsRooms(accused.Relay, accused.Seconds, asOf(totals), rooms)
		for _, on := range o.onOwnRelays[rest(accused)] {
			tallies = relayvote.WithOneWitnessAhead(on.relay, accused.Seconds, tallies, asOf(changesIn(on.tallies)))
		}
		if !rest(accused).Pooled {
			tallies = append(tallies, relayvote.SizesOf(rooms, accused.Seconds))
		}
		return tallies
	}
	totals.now = corrected(func(v changedVotes) []relayvote.Tally { return v.now })
	if readsThen := o.asFirstClosed || totals.late+totals.erased > 0; readsThen {
		totals.then = corrected(func(v changedVotes) []relayvote.Tally { return v.then })
	}
	return totals
}

// judge answers a question from the tallies of some seconds.
type judge[T any] func(relayvote.Question, relayvote.Seconds, []relayvote.Tally) T

// answerEach answers some questions whose wants have been fetched.
func answerEach[T any](o *others, questions []relayvote.Question, answer judge[T], wantOf wanting, tallies func(relayvote.Want) []relayvote.Tally) []T {
	answers := make([]T, len(questions))
	for i, q := range questions {
		answers[i] = heedChanges(o, q, wantOf(q).Seconds, changesIn(tallies(wantOf(q))), answer)
	}
	return answers
}

// wanting gives what must be read for a question.
type wanting func(relayvote.Question) relayvote.Want

func wantsFor(questions []relayvote.Question, wantsOf []wanting) (wants []relayvote.Want) {
	for _, question := range questions {
		for _, wantOf := range wantsOf {
			if want := wantOf(question); question.Relay != "" && want.Seconds.Len() > 0 && !slices.Contains(wants, want) {
				wants = append(wants, want)
			}
		}
	}
	return wants
}

// fetch reads, in one round, what some questions need of other rooms and has not been read yet.
func (o *others) fetch(questions []relayvote.Question, wantsOf ...wanting) error {
	return o.fetchWants(slices.DeleteFunc(wantsFor(questions, wantsOf), func(want relayvote.Want) bool {
		_, known := o.read[want]
		return known
	}))
}

// fetchWithOwn is fetch for questions in whose answers the ticket's own room counts too.
func (o *others) fetchWithOwn(questions []relayvote.Question, wantsOf ...wanting) error {
	if err := o.fetch(questions, wantsOf...); err != nil {
		return err
	}
	o.catchUp(wantsFor(questions, wantsOf))
	return nil
}

func allPooled(wants []relayvote.Want) bool {
	return !slices.ContainsFunc(wants, func(w relayvote.Want) bool { return w.Relay == relayvote.AllRelays && !w.Pooled })
}

func (o *others) fetchWants(wants []relayvote.Want) error {
	q := VotesQuestion{Wants: wants, Passive: o.passive, Incident: o.incident, Whole: o.revised, NoFinalYet: o.noFinalYet, Pooled: allPooled(wants)}
	if len(q.Wants) == 0 || o.relays == nil {
		return nil
	}
	// Once a gap has left the verdict provisional, its later rounds need not wait for the shard that is missing.
	if lacking := o.noFinalYet && o.gap != nil && !o.final(); o.closed && !lacking {
		q.Until = o.reads.To
	}
	votes, err := o.relays.Votes(o.ctx, &q)
	if err != nil {
		return err
	}
	if votes.Gap != nil && o.ctx.Err() != nil {
		return votes.Gap // the rules would give up next, and blame their own work
	}
	if err := checkExpiry(votes.Expired, o.reads); err != nil {
		return err
	}
	if votes.Gap != nil {
		o.gap = votes.Gap
	}
	o.age = max(o.age, votes.Age, 1)
	mayBeOpen := votes.Gap != nil && o.noFinalYet && !votes.Passed
	for i, want := range q.Wants {
		evidence := votes.Evidence[i]
		if want.Relay == relayvote.AllRelays {
			// A control has no witnesses, so an erasure revises a verdict only if it changes the control.
			evidence.JoinErasedPieces()
		}
		o.inPieces = o.inPieces || evidence.InPieces()
		o.read[want] = o.setOwnAside(want, evidence.Tallies)
		if relay := cmp.Or(want.About, want.Relay); (mayBeOpen || evidence.Watermark < o.reads.To) && !slices.Contains(o.open, relay) {
			o.open = append(o.open, relay)
		}
	}
	return nil
}

// changedVotes has some tallies as they are now, and as they were when the watermarks passed. It counts the late reports and the erased marks.
type changedVotes struct {
	now, then    []relayvote.Tally
	late, erased int
}

func changesIn(tallies []relayvote.Tally) (v changedVotes) {
	if !slices.ContainsFunc(tallies, func(t relayvote.Tally) bool { return t.Late || t.Erased }) {
		return changedVotes{now: tallies, then: tallies}
	}
	for _, t := range tallies {
		switch {
		case t.Late && t.Erased:
		case t.Late:
			v.now, v.late = append(v.now, t), v.late+t.Total()
		case t.Erased:
			v.then, v.erased = append(v.then, t), v.erased+1
		default:
			v.now, v.then = append(v.now, t), append(v.then, t)
		}
	}
	return v
}

// heedChanges answers a question, and notes the late reports and erased rooms if the answer would differ without them.
func heedChanges[T any](o *others, q relayvote.Question, seconds relayvote.Seconds, v changedVotes, answer judge[T]) T {
	if o.asFirstClosed {
		return answer(q, seconds, v.then)
	}
	finding := answer(q, seconds, v.now)
	if v.late+v.erased > 0 && !reflect.DeepEqual(finding, answer(q, seconds, v.then)) {
		o.late, o.erased = max(o.late, v.late), max(o.erased, v.erased)
	}
	return finding
}

// final reports whether the watermarks of the room and of every relay that was read have passed, as far as they were reached.
func (o *others) final() bool { return o.closed && len(o.open) == 0 }

// changed reports whether late or erased votes bear on a finding.
func (o *others) changed() bool { return o.late+o.erased > 0 || o.inPieces }

// status is that of all that was read of other rooms.
func (o *others) status() verdict.Status { return statusOf(!o.final(), o.changed()) }
