package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// MaxJudged bounds the readings that one ticket has judged. It leaves room for the remote ones of somebody who is in a room all day,
// every day. A stated reading past it is never ruled out, and a remote one is not looked at.
const MaxJudged = 48

// controlGap, in ms, parts a reading from its controls. It keeps the edges of one episode out of them.
const controlGap = 6 * minute

// timeToWrite is how long, in ms, before the span of "just now" an episode may be meant all the same, as writing a mail takes time.
const timeToWrite = 4 * minute

// Reading is one exact question that a ticket may mean.
type Reading struct {
	Room   string
	Person apierr.Candidate
	Span
}

// Readings are all that a ticket may mean, in four classes. Each list has the likeliest first.
type Readings struct {
	person      apierr.Candidate
	complainant *Person
	// text is the time's message, with the names and the room marked.
	text  *message
	times *Times
	// stated are those that the text points to. Only evidence can tell them apart, so without any the ticket is asked back.
	stated []Reading
	// guessed are the times among those that are only offered, even if they alone have an episode.
	guessed []Span
	// implied are the earlier days of a ticket that names none. Evidence may choose one, and without any the latest day stands.
	implied []Reading
	// unused are those of the other days and times in the text. None is ever answered, but an episode in one forbids any answer.
	unused []Reading
	// remote lists those that would be meant if the text were misunderstood. None is ever answered, but an episode in one forbids "no fault".
	remote func() []Reading
	// stays are the person's recent hours, in which a question looks for episodes to offer.
	stays []Reading
	followUp
	// presence is all the time for which they were in each room.
	presence []Reading

	// doubt says why the ticket is asked back unless exactly one reading has an episode. It is set if any but one is stated.
	doubt string
	// leftOver is a word that no reading accounts for, and that may change what the ticket means.
	leftOver string
	// leftOpen is a doubt that counts only if no reading has an episode.
	leftOpen string
	// roomAside is a word by which the trouble may have been in another room, if the person was in one then.
	roomAside string
	// absent says that the person was there at no time that the text points to.
	absent bool
	// untied says that the trouble may have been at none of those times.
	untied bool
	// countsBack says that the time is counted from the writing, and so has no day or zone to get wrong.
	countsBack bool
}

// Absent reports whether the person was in the room at no time that the text points to.
func (rs *Readings) Absent() bool { return rs.absent }

// Stated returns the readings that the text points to.
func (rs *Readings) Stated() []Reading { return rs.stated }

// Person returns whom the readings are about.
func (rs *Readings) Person() apierr.Candidate { return rs.person }

// Complainant returns that person with all that the text says of them.
func (rs *Readings) Complainant() *Person { return rs.complainant }

// Plain reports whether the text has nothing that could be misunderstood, and the person was there at a time that it gives.
func (rs *Readings) Plain() bool { return rs.remote == nil && len(rs.stated) > 0 }

// MeansOnly reports whether the ticket means one span, and would whatever further stays its person had.
func (t *Times) MeansOnly(rs *Readings, span clock.Span) bool {
	return rs.Plain() && rs.doubt == "" && rs.stated[0].Span.Span == span && slices.Equal(t.Focus(), []clock.Span{span})
}

// Choices returns the stated readings, or else the stays, for a question that has another cause.
func (rs *Readings) Choices() (choices []apierr.Choice) {
	offered := rs.stated
	if len(offered) == 0 {
		offered = rs.stays
	}
	for _, r := range offered[:min(len(offered), maxChoices)] {
		choices = append(choices, r.choice())
	}
	return choices
}

func (r Reading) choice() apierr.Choice {
	text := fmt.Sprintf("%s, room %s, %s", cmp.Or(r.Person.Name, r.Person.Participant), r.Room, r.asTyped())
	return apierr.Choice{Text: text, Room: r.Room, Participant: r.Person.Participant, From: r.From, To: r.To}
}

// Doubt makes the readings need an episode.
func (rs *Readings) Doubt(why string) { rs.doubt = cmp.Or(rs.doubt, why) }

// Add takes in the readings of another room.
func (rs *Readings) Add(other *Readings) {
	rs.implied, rs.guessed, rs.stays = slices.Concat(rs.implied, other.implied), slices.Concat(rs.guessed, other.guessed), slices.Concat(rs.stays, other.stays)
	rs.unused, rs.presence = slices.Concat(rs.unused, other.unused), slices.Concat(rs.presence, other.presence)
	rs.AddStated(other.stated)
	rs.Doubt(other.doubt)
}

// AddStated takes in readings in other rooms.
func (rs *Readings) AddStated(elsewhere []Reading) {
	if len(elsewhere) > 0 {
		rs.stated, rs.doubt = slices.Concat(rs.stated, elsewhere), "The ticket fits more than one room"
	}
}

// Finding is what the reports show of a reading. The zero value is that they do not tell.
type Finding struct {
	// Episodes has the worst first.
	Episodes []apierr.Episode
	// Clear says that there is none, and that no report that is still awaited can change that.
	Clear bool
	// Provisional says that reports are still awaited.
	Provisional bool
}

// Evidence is what readings are weighed against.
type Evidence interface {
	// Judge returns the findings on some readings, in their order.
	Judge([]Reading) ([]Finding, error)
	// Elsewhere returns the same readings in the other rooms that the person was in then.
	Elsewhere([]Reading) ([]Reading, error)
}

// judged is a reading with its finding.
type judged struct {
	Reading
	Finding
}

// scales judges a ticket's readings, each once and no more than MaxJudged.
type scales struct {
	evidence Evidence
	seen     []judged
}

// weigh returns the readings with their findings. One that is past the limit has none.
func (s *scales) weigh(readings []Reading) ([]judged, error) {
	var fresh []Reading
	for _, r := range readings {
		if len(s.seen)+len(fresh) < MaxJudged && !slices.ContainsFunc(fresh, r.same) && s.index(r) < 0 {
			fresh = append(fresh, r)
		}
	}
	findings, err := s.evidence.Judge(fresh)
	if err != nil {
		return nil, err
	}
	for i, r := range fresh {
		s.seen = append(s.seen, judged{r, findings[i]})
	}
	all := make([]judged, len(readings))
	for i, r := range readings {
		all[i].Reading = r
		if known := s.index(r); known >= 0 {
			all[i].Finding = s.seen[known].Finding
		}
	}
	return all, nil
}

func (s *scales) index(r Reading) int {
	return slices.IndexFunc(s.seen, func(j judged) bool { return r.same(j.Reading) })
}

func (r Reading) same(other Reading) bool {
	return r.Room == other.Room && r.Person.Participant == other.Person.Participant && r.Span.Span == other.Span.Span
}

func (j judged) faulty() bool { return len(j.Episodes) > 0 }

// Weigh returns the reading to answer, or the question to ask back.
func (rs *Readings) Weigh(evidence Evidence) (Reading, error) {
	s := &scales{evidence: evidence}
	likely, err := s.weigh(slices.Concat(rs.stated, rs.implied))
	if err != nil {
		return Reading{}, err
	}
	if err := rs.supersede(s, likely); err != nil {
		return Reading{}, err
	}
	found := slices.IndexFunc(likely, judged.faulty)
	if found < 0 {
		rs.Doubt(rs.leftOpen)
	}
	switch {
	case found >= 0 && rs.onlyFit(likely, found) && !slices.Contains(rs.guessed, likely[found].Span):
		if err := rs.contest(s, likely, likely[found]); err != nil {
			return Reading{}, err
		}
		return likely[found].Reading, rs.control(s, likely, likely[found])
	case found >= 0:
		return Reading{}, rs.ask(cmp.Or(rs.doubt, "The ticket names no day, and more than one may have had trouble at that time"), likely, nil)
	case rs.doubt != "":
		// The hours come first, as the limit may leave no room for all. The remote readings reach further back.
		more, err := s.weigh(slices.Concat(rs.stays[:min(len(rs.stays), hoursSearched)], rs.ownRemote()))
		if err != nil {
			return Reading{}, err
		}
		return Reading{}, rs.ask(rs.doubt, likely, more)
	}
	if err := rs.doubtDate(s, likely[0]); err != nil || rs.remote == nil {
		return likely[0].Reading, err
	}
	elsewhere, err := evidence.Elsewhere(rs.stated)
	if err != nil {
		return Reading{}, err
	}
	remote, err := s.weigh(slices.Concat(elsewhere, rs.unused, rs.remote()))
	if err != nil {
		return Reading{}, err
	}
	if rs.roomAside != "" && len(elsewhere) > 0 {
		why := fmt.Sprintf("They were in another room too at that time, and %q may point to it", rs.roomAside)
		return Reading{}, rs.ask(why, slices.Concat(likely[:len(rs.stated)], remote[:len(elsewhere)]), nil)
	}
	if rs.countsBack && likely[0].Provisional {
		// The reports of "just now" may yet bring its episode, so an older one is no sign that the time was misread.
		recent := func(e apierr.Episode) bool { return e.End > likely[0].From-timeToWrite }
		remote = slices.DeleteFunc(remote, func(j judged) bool {
			return j.Person == rs.person && j.Room == likely[0].Room && !slices.ContainsFunc(j.Episodes, recent)
		})
	}
	return likely[0].Reading, rs.contradiction(likely[0], slices.DeleteFunc(remote, func(j judged) bool { return !j.faulty() }))
}

// doubtDate returns a question if a reading with no episode ends at the writing, and a slow clock may have cut its episode off.
func (rs *Readings) doubtDate(s *scales, read judged) error {
	later := read.Reading
	later.Span.Span = rs.times.ifClockSlow(read.Span.Span)
	if later.Empty() {
		return nil
	}
	found, err := s.weigh([]Reading{later})
	if err != nil || !found[0].faulty() {
		return err
	}
	who := Person{Candidate: read.Person}
	return rs.ask(fmt.Sprintf("No episode of %s is known up to the ticket's date, but they had one just after it, and that date may be too early", who.label()), []judged{read}, found)
}

// otherEpisodes judges some readings, and returns those that have another episode than the one that fits.
func (s *scales) otherEpisodes(readings []Reading, fit judged) ([]judged, error) {
	all, err := s.weigh(readings)
	return slices.DeleteFunc(all, func(j judged) bool { return !j.faulty() || j.Episodes[0].Start == fit.Episodes[0].Start }), err
}

// contest returns a question if a day or a time that the text mentions, and that the fitting reading leaves unused, has an episode too.
func (rs *Readings) contest(s *scales, likely []judged, fit judged) error {
	others, err := s.otherEpisodes(rs.unused, fit)
	if err != nil || len(others) == 0 {
		return err
	}
	return rs.ask("The ticket mentions more than one day or time at which there was trouble", slices.Concat(likely, others), nil)
}

// control returns a question if an episode is to settle a doubt or a word that is left over, and the person had others at most of some times nearby.
// On a line that is bad throughout, any time has one, so it shows nothing of what the ticket means.
func (rs *Readings) control(s *scales, likely []judged, fit judged) error {
	if rs.doubt == "" && rs.leftOver == "" {
		return nil
	}
	controls := rs.beside(fit.Reading)
	// Most lines are good, and the nearer half of the controls is enough to show that.
	others, err := s.otherEpisodes(controls[:(len(controls)+1)/2], fit)
	if err == nil && len(others) > 0 {
		others, err = s.otherEpisodes(controls, fit)
	}
	if err != nil || 2*len(others) <= len(controls) {
		return err
	}
	return rs.ask(cmp.Or(rs.doubt, fmt.Sprintf("There was trouble at many times, and %q may change which is meant", rs.leftOver)), likely, others)
}

// beside returns a reading as it would be a little earlier and later, where the person was still in the room.
func (rs *Readings) beside(r Reading) (found []Reading) {
	for _, steps := range [...]int64{-1, 1, -2, 2} {
		moved, by := r, steps*(r.Length()+controlGap)
		moved.From, moved.To = r.From+by, r.To+by
		if slices.ContainsFunc(rs.presence, func(stay Reading) bool { return stay.Room == r.Room && stay.Overlaps(moved.Span.Span) }) {
			found = append(found, moved)
		}
	}
	return found
}

// ownRemote returns the remote readings that are about the complainant.
func (rs *Readings) ownRemote() []Reading {
	if rs.remote == nil {
		return nil
	}
	return slices.DeleteFunc(rs.remote(), func(r Reading) bool { return r.Person != rs.person })
}

// onlyFit reports whether each of the likely readings either finds the same episode as one of them, or is ruled out.
func (rs *Readings) onlyFit(likely []judged, found int) bool {
	fit := likely[found]
	for i, j := range likely {
		switch {
		// Episodes never choose the person.
		case j.Person.Participant != fit.Person.Participant:
			return false
		case j.faulty():
			if j.Room != fit.Room || j.Episodes[0].Start != fit.Episodes[0].Start {
				return false
			}
		// An earlier day for which there are no reports does not stand in the way of a later one.
		case !j.Clear && (j.Provisional || i < max(found, len(rs.stated))):
			return false
		}
	}
	return true
}

// contradiction returns the question to ask if the ticket's own reading has no episode, and these remote ones have.
func (rs *Readings) contradiction(read judged, faulty []judged) error {
	if len(faulty) == 0 {
		return nil
	}
	who := Person{Candidate: read.Person}
	own := slices.DeleteFunc(slices.Clone(faulty), func(j judged) bool { return j.Person != read.Person })
	if len(own) == len(faulty) {
		return rs.ask(fmt.Sprintf("No episode of %s is known for %s, but they had one at another time or place that the ticket may mean", who.label(), read.Span), []judged{read}, own)
	}
	err := apierr.New(apierr.Ambiguous, "No episode of %s is known for that time, but the ticket also names somebody who had one. Choose whose ticket it is.", who.label())
	err.Candidates = []apierr.Candidate{read.Person}
	for _, j := range faulty {
		if !slices.Contains(err.Candidates, j.Person) {
			err.Candidates = append(err.Candidates, j.Person)
		}
	}
	return err
}

// ask returns a question whose choices are the episodes that were found, then the stated readings, and then the stays.
func (rs *Readings) ask(why string, likely, more []judged) error {
	err := apierr.New(apierr.Invalid, `%s. Choose a time, or write one such as "4 Jan 20:14".`, strings.TrimSuffix(why, "."))
	if slices.ContainsFunc(rs.stated, func(r Reading) bool { return r.Room != rs.stated[0].Room }) {
		err.Message = strings.TrimSuffix(why, ".") + ". Choose one."
	}
	if rs.absent {
		err = apierr.New(apierr.NotFound, "%s", why)
	}
	err.Provisional = slices.ContainsFunc(likely, func(j judged) bool { return j.Provisional })
	offer := func(r Reading, episode *apierr.Episode, clear bool) {
		known := slices.ContainsFunc(err.Choices, func(c apierr.Choice) bool {
			sameEpisode := episode != nil && c.Episode != nil && c.Episode.Start == episode.Start
			return c.Room == r.Room && c.Participant == r.Person.Participant && (sameEpisode || c.From == r.From && c.To == r.To)
		})
		if !known && len(err.Choices) < maxChoices {
			choice := r.choice()
			choice.Episode, choice.Clear = episode, clear
			err.Choices = append(err.Choices, choice)
		}
	}
	for _, j := range likely {
		if j.faulty() {
			offer(j.Reading, &j.Episodes[0], false)
		}
	}
	for _, j := range more {
		for _, e := range j.Episodes {
			// The agent can always insist on the ticket's own time.
			if len(err.Choices) < maxChoices-min(len(likely), 2) {
				j.Span.Span = spanOf(e)
				offer(j.Reading, &e, false)
			}
		}
	}
	for _, j := range likely {
		offer(j.Reading, nil, j.Clear)
	}
	// Between several times of the ticket's own, whole hours would be no help.
	if rs.doubt == "" || len(likely) > 1 && !rs.untied {
		return err
	}
	for _, r := range rs.stays {
		i := slices.IndexFunc(more, func(j judged) bool { return r.same(j.Reading) })
		offer(r, nil, i >= 0 && more[i].Clear)
	}
	return err
}

// spanOf returns the whole minutes of an episode, up to an hour. They are few, so that a worse episode nearby does not take its place.
func spanOf(e apierr.Episode) clock.Span {
	from := e.Start - e.Start%minute
	return clock.Span{From: from, To: min(e.End-e.End%minute+minute, from+hour)}
}
