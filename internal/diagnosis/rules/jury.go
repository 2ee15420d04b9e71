package rules

import (
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/panics"
)

// A room has no rules of its own. Its faults are what the tickets of some of its people say, so no page can list a fault that is in nobody's verdict.
// Leads say who may have lost what. A jury hears a person of each lead, until the faults that it has found account for them all.
// Tickets take rounds, so they are heard in a few sittings of many at once.

const (
	// jurorsPerLead is how many of a lead's people are heard before it is taken to be no shared fault.
	jurorsPerLead = 3
	sittings      = 6
	ticketsAtOnce = 8
	// mostTickets bounds what one search spends.
	mostTickets = 128
	// Some tickets seldom find a further fault: those of a lone viewer, and those of a relay that a known fault reaches. A ticket's cost
	// grows with the room, so a search spends spareWitnesses on them, divided by its audience, and mostSpare at most.
	spareWitnesses, mostSpare = 4000, 32
	// A thorough search spends contestedWitnesses more in the same way, on those whose losses two faults contend for.
	contestedWitnesses, mostContested = 30_000, 200
	// In a crowd it spends mostContestedInACrowd, and only where no ticket has divided a relay's losses.
	mostContestedInACrowd = 6
	// mostSendersHeard bounds the senders' own tickets, which are the dearest.
	mostSendersHeard = 4
)

// Inquiry is a search for a room's faults in a span.
type Inquiry struct {
	Room Room
	Span clock.Span
	// Others is the other rooms on the relays, and may be nil.
	Others relayvote.Others
	// OthersAround, if set, gives each ticket its own in their place, which reach as far as for a verdict on that span.
	OthersAround func(clock.Span) relayvote.Others
	// Audience is how many viewers the room has at most. If it is 0, the windows' counts say.
	Audience int
	// Thorough is for a page that says of each person which fault hit them, and that may take seconds.
	Thorough bool
	// Panel, if set, gives the jurors of the counted leads that are large enough for it.
	Panel *Panel
}

// HearCounted returns what the tickets say of the leads that the windows' counts give, and of any more that name no people.
func (in Inquiry) HearCounted(more ...*Lead) ([]Testimony, error) {
	search := episode.NewSearch(in.Room, "", in.Span)
	leads, audience, err := search.CountedLeads()
	if err != nil {
		return nil, err
	}
	return in.hear(append(leads, more...), max(audience, in.Audience), func(leads []*Lead) error {
		if err := in.callPanel(leads); err != nil {
			return err
		}
		return search.Call(slices.DeleteFunc(leads, func(l *Lead) bool { return len(l.People) > 0 }))
	})
}

// Hear returns what the tickets say of some leads that name their people.
func (in Inquiry) Hear(leads []*Lead) ([]Testimony, error) {
	return in.hear(leads, in.Audience, func([]*Lead) error { return nil })
}

func (in Inquiry) hear(leads []*Lead, audience int, call func([]*Lead) error) ([]Testimony, error) {
	if in.Others != nil {
		in.Others = &oneAtATime{others: in.Others}
	}
	j := &jury{Inquiry: in, audience: audience, tickets: mostTickets}
	if audience < crowdedRoom {
		j.spare = min(mostSpare, spareWitnesses/max(1, audience))
	}
	for _, l := range leads {
		meanwhile := func(o *Lead) bool { return o != l && o.Span.Overlaps(l.Span) }
		j.cases = append(j.cases, &leadCase{Lead: l, lone: l.Size == 1 && !slices.ContainsFunc(leads, meanwhile)})
	}
	slices.SortStableFunc(j.cases, func(a, b *leadCase) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(b.Span.Length(), a.Span.Length()))
	})
	for sitting := range sittings {
		j.addRests()
		chosen := j.choose(1 << max(0, sitting-1))
		if len(chosen) == 0 {
			break
		}
		if err := call(uncalled(chosen)); err != nil {
			return nil, err
		}
		if err := j.sit(nextJurors(chosen)); err != nil {
			return nil, err
		}
	}
	contested := j.cases
	switch {
	case !in.Thorough:
	case audience < crowdedRoom:
		j.spare += min(mostContested, contestedWitnesses/max(1, audience))
	default:
		contested = j.undivided()
		j.spare = min(jurorsPerLead*len(contested), mostContestedInACrowd)
		if err := call(uncalled(contested)); err != nil {
			return nil, err
		}
	}
	err := j.sit(slices.Concat(j.sendersInDoubt(), j.contested(contested)))
	return j.withoutOutvoted(), err
}

// jury is the hearing of one inquiry.
type jury struct {
	// ofPanel is set for the ticket of a juror who is heard on the panel.
	ofPanel func() bool
	Inquiry
	audience int
	// cases has the largest first.
	cases []*leadCase
	heard []Testimony
	// tickets is how many more may be heard, and spare how many of those on the off chance.
	tickets, spare int
}

// leadCase is a lead before a jury.
type leadCase struct {
	*Lead
	// lone says that nobody else was hit then.
	lone bool
	// tried counts its people who have been heard.
	tried int
	// divided says that what the faults leave of it has become a case of its own.
	divided bool
}

func (c *leadCase) exhausted() bool {
	return c.tried >= jurorsPerLead || c.tried > 0 && c.tried >= len(c.People)
}

func (c *leadCase) sharesIn(contest *fault.Contest) []fault.Share {
	return contest.Divide(&fault.Viewer{Stints: []fault.Stint{{Span: c.Span, Relay: c.Relay}}}, c.Losses)
}

// groundIn returns the weakest ground on which the faults of a contest have the lead's losses.
func (c *leadCase) groundIn(contest *fault.Contest) fault.Ground {
	weakest := fault.Own
	for _, s := range c.sharesIn(contest) {
		// A lead's ends are rough, so what only adjoins a fault tells nothing.
		if s.Ground != fault.Adjoins && (s.Ground == fault.NoGround || s.Span.Length() > episode.LullMs || 2*s.Span.Length() >= c.Span.Length()) {
			weakest = min(weakest, s.Ground)
		}
	}
	return weakest
}

// addRests makes a case of what several lost beside the faults that their tickets name. A ticket may date its episode by the worse of two.
func (j *jury) addRests() {
	found := FaultsIn(j.heard)
	contest := fault.NewContest(found.Contestants()[:len(found.Shared)])
	for _, c := range j.cases {
		if c.Rest || c.divided || !c.exhausted() || c.Size < episode.Several || len(c.People) == 0 {
			continue
		}
		c.divided = true
		var rest []Loss
		for _, s := range c.sharesIn(contest) {
			if s.Fault == fault.None {
				rest = append(rest, s.Loss)
			}
		}
		for _, run := range episode.Runs(rest) {
			if l := episode.LeadOf(c.People[0], c.Relay, run); !episode.Alike(l.Span, c.Span) {
				l.Size, l.People, l.Rest = c.Size, c.People, true
				j.cases = append(j.cases, &leadCase{Lead: l})
			}
		}
	}
}

// choose returns the cases of the next sitting. Leads of one time are likely to be one fault, so it takes only a few of those.
func (j *jury) choose(alongside int) (chosen []*leadCase) {
	contest := fault.NewContest(blamedIn(j.seconded()))
	var offChance []*leadCase
	take := func(c *leadCase) bool {
		meanwhile := 0
		for _, o := range chosen {
			if o.Span.Overlaps(c.Span) && (o.Relay == c.Relay || j.spare == 0) {
				meanwhile++
			}
		}
		if meanwhile >= alongside || j.tickets == 0 {
			return false
		}
		chosen, j.tickets = append(chosen, c), j.tickets-1
		return true
	}
	for _, c := range j.cases {
		if c.exhausted() {
			continue
		}
		switch ground := c.groundIn(contest); {
		case j.awaitsSecond(c), j.outlastsBouts(c):
			take(c)
		case ground >= fault.Neighbour:
		case ground == fault.NoGround && (!c.lone || c.Counted):
			take(c)
		default:
			offChance = append(offChance, c)
		}
	}
	for _, c := range offChance {
		if j.spare > 0 && take(c) {
			j.spare--
		}
	}
	return chosen
}

// outlastsBouts reports whether an unheard lead lies in a chronic fault of its relay, and is too long to be one of its bouts.
func (j *jury) outlastsBouts(c *leadCase) bool {
	if c.tried > 0 || c.Counted || c.Span.Length() <= relayvote.LongestBoutSeconds*1000 {
		return false
	}
	return slices.ContainsFunc(j.heard, func(t Testimony) bool { return t.chronic() && t.Culprit == c.Relay && t.span().Overlaps(c.Span) })
}

func uncalled(cases []*leadCase) (leads []*Lead) {
	for _, c := range cases {
		if c.Counted && c.tried == 0 {
			leads = append(leads, c.Lead)
		}
	}
	return leads
}

// juror is a person who is asked about a lead.
type juror struct {
	participant string
	lead        *Lead
	// contested says that they are heard only for their own share. Pages hear more or fewer such, and must still list the same episodes.
	contested bool
	// odd says that what they said needs a second.
	odd bool
}

func nextJurors(cases []*leadCase) (jurors []juror) {
	for _, c := range cases {
		if c.tried < len(c.People) {
			jurors = append(jurors, juror{participant: c.People[c.tried], lead: c.Lead})
		}
		c.tried++
	}
	return jurors
}

// dateByOtherLeads gives a testimony back the part of its juror's episode that several of their neighbours' counts show of another of its senders.
// Its own lead may be of a sender who was away for a part of the fault.
func (j *jury) dateByOtherLeads(t *Testimony) {
	for _, c := range j.cases {
		if c.Lead == t.lead || !c.Counted || c.Relay != t.lead.Relay || c.Size < episode.Several {
			continue
		}
		if dated, better := c.Dated(t.Senders, t.Fault.Span); better && episode.Alike(dated, t.Fault.Span) && !episode.Alike(t.span(), t.Fault.Span) {
			t.Start, t.End = min(t.Start, dated.From), max(t.End, dated.To)
		}
	}
}

// prolongChronic lets the fault of a relay that fails its viewers one at a time last for as long as its leads follow each other.
// One ticket tells of only one bout.
func (j *jury) prolongChronic(t *Testimony) {
	const boutsApartMs = 30_000
	span := t.span()
	for grew := true; grew; {
		grew = false
		for _, c := range j.cases {
			if wider := span.Cover(c.Span); c.Relay == t.Culprit && wider != span && c.Span.Overlaps(span.Widen(boutsApartMs, boutsApartMs)) {
				span, grew = wider, true
			}
		}
	}
	t.Start, t.End, t.Fault.Span = span.From, span.To, t.Fault.Span.Cover(span)
}

// coverDoubtedBouts lets a doubt about a chronic relay take in that relay's leads in its stretch. The juror's own reports are not read so far.
func (j *jury) coverDoubtedBouts(t *Testimony) {
	span := t.span()
	for _, c := range j.cases {
		if c.Relay == t.lead.Relay && c.Span.Overlaps(t.doubted) {
			span = span.Cover(c.Span.Intersect(t.doubted))
		}
	}
	t.Start, t.End, t.Fault.Span = span.From, span.To, t.Fault.Span.Cover(span)
}

// sendersInDoubt returns the senders whose viewers' tickets blame nobody, or have no episode. Their own may say more.
func (j *jury) sendersInDoubt() (jurors []juror) {
	contest := fault.NewContest(blamedIn(j.heard))
	for _, c := range j.cases {
		if c.tried == 0 || c.groundIn(contest) != fault.NoGround || j.blamesOnlyViewers(c) {
			continue
		}
		for _, sender := range c.Senders() {
			already := slices.ContainsFunc(jurors, func(o juror) bool { return o.participant == sender && o.lead.Span.Overlaps(c.Span) })
			if !already && len(jurors) < mostSendersHeard {
				jurors = append(jurors, juror{participant: sender, lead: c.Lead})
			}
		}
	}
	return jurors
}

// undivided returns the cases on a failing relay that lost a sender to whom another fault reached too, and whom no neighbour's ticket tells of.
func (j *jury) undivided() []*leadCase {
	faults := blamedIn(j.heard)
	contest := fault.NewContest(faults)
	return slices.DeleteFunc(slices.Clone(j.cases), func(c *leadCase) bool {
		ownRelayFailed := slices.ContainsFunc(faults, func(f fault.Fault) bool { return f.Relay == c.Relay && f.Span.Overlaps(c.Span) })
		givenAway := slices.ContainsFunc(c.sharesIn(contest), func(s fault.Share) bool {
			return s.Ground == fault.Reaches && faults[s.Fault].Relay != c.Relay && s.Span.Length() > episode.LullMs
		})
		return !ownRelayFailed || !givenAway
	})
}

// contested returns, of some cases' people, as many as can be afforded of those whose losses no neighbour's ticket settles: they lie
// in the time of two faults, or of one in doubt. Their verdicts may differ by what their browsers count.
func (j *jury) contested(cases []*leadCase) (jurors []juror) {
	found := FaultsIn(j.heard)
	var inDoubt, besideAnUplink []*leadCase
	for _, c := range cases {
		switch then := slices.DeleteFunc(slices.Clone(found.Shared), func(t Testimony) bool { return !t.span().Overlaps(c.Span) }); {
		case len(then) > 1, len(then) == 1 && !then[0].blames():
			inDoubt = append(inDoubt, c)
		case len(then) == 1 && j.Thorough && then[0].mayBeAProviders():
			besideAnUplink = append(besideAnUplink, c)
		}
	}
	for _, cases := range [...][]*leadCase{inDoubt, besideAnUplink} {
		// The leads take turns, so that a large one does not use up all the tickets.
		for len(cases) > 0 && len(jurors) < j.spare {
			cases = slices.DeleteFunc(cases, func(c *leadCase) bool { return c.tried >= len(c.People) })
			jurors = append(jurors, nextJurors(cases)...)
		}
	}
	for i := range jurors {
		jurors[i].contested = true
	}
	return jurors[:min(len(jurors), j.spare)]
}

// mayBeAProviders reports whether a testimony blames the uplink of a sender who has tags. Their provider may have failed some of their viewers too.
func (t *Testimony) mayBeAProviders() bool {
	return t.Side == verdict.Sender && t.Cause == verdict.Uplink && t.Tags[t.Culprit] != ""
}

// blamesOnlyViewers reports whether the tickets of a case's people have an episode then, and each puts it on their own side.
func (j *jury) blamesOnlyViewers(c *leadCase) (blames bool) {
	for i := range j.heard {
		if t := &j.heard[i]; t.lead == c.Lead {
			if !t.Fault.Private {
				return false
			}
			blames = true
		}
	}
	return blames
}

// sit hears some jurors together. Their testimonies keep their order, whichever ends first.
func (j *jury) sit(jurors []juror) error {
	said := make([][]Testimony, len(jurors))
	var tickets errgroup.Group
	tickets.SetLimit(ticketsAtOnce)
	for i, who := range jurors {
		tickets.Go(func() (err error) {
			defer panics.Panic("a juror's ticket", &err)
			own := *j
			if j.OthersAround != nil {
				own.Others = j.OthersAround(who.lead.Span.Widen(juryMarginMs, juryMarginMs))
			}
			said[i], err = own.testimonyOf(who)
			for n := range said[i] {
				t := &said[i][n]
				if t.chronic() {
					j.prolongChronic(t)
				} else {
					t.odd = j.isOdd(who, t, n)
					j.dateByOtherLeads(t)
					j.coverDoubtedBouts(t)
				}
			}
			return err
		})
	}
	err := tickets.Wait()
	j.heard = append(j.heard, slices.Concat(said...)...)
	return err
}

// isOdd reports whether a juror's nth testimony may not be what most of a lead's viewers would say: it is on a lesser
// finding or on another time, or the juror sends too, and has seen their audience's trouble.
func (j *jury) isOdd(who juror, t *Testimony, nth int) bool {
	if who.lead.Size < episode.Several || !slices.Contains(who.lead.People, who.participant) {
		return false
	}
	sends := slices.ContainsFunc(j.cases, func(c *leadCase) bool {
		return slices.ContainsFunc(c.Losses, func(l Loss) bool { return l.From == who.participant })
	})
	return nth > 0 || sends || !episode.Alike(t.Fault.Span, who.lead.Span)
}

// lacksSecond reports whether a testimony is odd, and nobody else has blamed the same.
func (j *jury) lacksSecond(t *Testimony) bool {
	return t.odd && t.blames() && !slices.ContainsFunc(j.heard, func(o Testimony) bool { return o.participant != t.participant && t.sameFault(&o) })
}

// seconded returns the testimonies that need no further juror.
func (j *jury) seconded() []Testimony {
	return slices.DeleteFunc(slices.Clone(j.heard), func(t Testimony) bool { return j.lacksSecond(&t) })
}

// withoutOutvoted returns all testimonies but the odd ones that two more of the same lead's people did not second.
func (j *jury) withoutOutvoted() []Testimony {
	return slices.DeleteFunc(slices.Clone(j.heard), func(t Testimony) bool {
		return j.lacksSecond(&t) && slices.ContainsFunc(j.cases, func(c *leadCase) bool { return c.Lead == t.lead && c.tried >= jurorsPerLead })
	})
}

// awaitsSecond reports whether one of a case's people has blamed what nobody else has.
func (j *jury) awaitsSecond(c *leadCase) bool {
	return slices.ContainsFunc(j.heard, func(t Testimony) bool { return t.lead == c.Lead && j.lacksSecond(&t) })
}

// oneAtATime lets a sitting's tickets share the other rooms. It does not embed them, so that no method can pass without the lock.
type oneAtATime struct {
	others relayvote.Others
	mu     sync.Mutex
}

func (o *oneAtATime) Ask(questions ...relayvote.Question) ([]relayvote.Finding, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.others.Ask(questions...)
}

func (o *oneAtATime) Compare(questions ...relayvote.Question) ([]relayvote.Control, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.others.Compare(questions...)
}

func (o *oneAtATime) Survey(questions ...relayvote.Question) ([]relayvote.Survey, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.others.Survey(questions...)
}
