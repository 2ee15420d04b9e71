package mix

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// Question is the way in which a storm's ticket gives its time.
type Question string

// The questions.
const (
	TheFreeze     Question = "the freeze itself"
	LastMinutes   Question = "the last minutes"
	MinuteInWords Question = "a minute in words"
	WholeStay     Question = "the whole stay"
)

// Questions lists them.
var Questions = []Question{TheFreeze, LastMinutes, MinuteInWords, WholeStay}

const (
	// A ticket follows the moment at which its person noticed their freeze by 5 s to 2 minutes, and more often sooner than later.
	soonestTicket, latestTicket = 5000, 120_000
	// ownTrouble is the cause of the tickets that no incident prompts.
	ownTrouble = "the viewer's own link or device"
	// toldWithin is the ms after a fault by which its sender's reports have told of it.
	toldWithin = 2000
	// fruitlessDraws in a row show that nobody is left to complain in the storm's time.
	fruitlessDraws = 100_000
)

// Complaint is a ticket of a real storm. It follows a freeze that its person had.
type Complaint struct {
	Ticket
	// Key is for whatever else is to be drawn about it.
	Key dice.Key
	// Due is when it is asked, in Unix ms. The span of one in words may end after that.
	Due      int64
	Question Question
	// Cause names what prompted it, which need not be the worst in its span.
	Cause string
}

// Complaints returns the tickets of a storm's room in order of time: as many as make perMinute in its busiest minute.
// A storm of under a minute has that rate.
func (r *Room) Complaints(perMinute int) (all []Complaint) {
	s, d := r.storm, r.key.Named("tickets").Roll()
	causes := append(slices.Clone(s.incidents), incident{name: ownTrouble, weight: d.Between(8, 16)})
	var causeWeights, questionWeights []int64
	for _, c := range causes {
		causeWeights = append(causeWeights, c.weight)
	}
	for range Questions {
		questionWeights = append(questionWeights, d.Between(15, 35))
	}
	busiest := newBusiestMinute(s.during)
	for fruitless := 0; busiest.rate() < perMinute && fruitless < fruitlessDraws; {
		cause, question := causes[weighted(d, causeWeights)], Questions[weighted(d, questionWeights)]
		c, found := s.anyComplaint(d, cause, question)
		fruitless++
		if found && s.during.Contains(c.Due) {
			all, fruitless = append(all, c), 0
			busiest.add(c.Due)
		}
	}
	slices.SortStableFunc(all, func(a, b Complaint) int { return cmp.Compare(a.Due, b.Due) })
	return all
}

// weighted draws an index, each as often as its weight says.
func weighted(d *dice.Dice, weights []int64) (index int) {
	var total int64
	for _, w := range weights {
		total += w
	}
	for left := d.Between(0, total-1); left >= weights[index]; index++ {
		left -= weights[index]
	}
	return index
}

// anyComplaint looks for a viewer to whom the cause gave a freeze.
func (s *storm) anyComplaint(d *dice.Dice, cause incident, question Question) (Complaint, bool) {
	const tries = 500
	for range tries {
		sessions, f := s.anyVictim(d, cause)
		if f == nil {
			continue
		}
		p := sessions.at(f.From)
		freeze, noticed, froze := truth.Freeze(&s.room.Room, f, p)
		if !froze {
			continue
		}
		due := noticed + min(d.Between(soonestTicket, latestTicket), d.Between(soonestTicket, latestTicket))
		c := Complaint{Ticket: s.room.Ticket(p, world.Span{}), Key: d.Key(), Due: due, Question: question, Cause: cause.name}
		c.sessions = sessions
		c.word(d, freeze)
		return c, true
	}
	return Complaint{}, false
}

// anyVictim draws a viewer, and a fault of the cause. That is nil if it does not reach them.
func (s *storm) anyVictim(d *dice.Dice, cause incident) (visit, *world.Fault) {
	seat := d.Int(s.room.stage, s.room.Size-1)
	if cause.name != ownTrouble {
		f := dice.Pick(d, cause.faults...)
		sessions := s.visitAt(seat, f.From)
		if p := sessions.at(f.From); p != nil && s.reaches(f, p) {
			return sessions, f
		}
		return nil, nil
	}
	// Everybody who had trouble of their own in these 10 s is as likely to complain, however often they have it.
	recent := lasting(d, anyTimeIn(d, s.during.Widen(latestTicket, 0)), 10_000, 10_000)
	sessions := s.visitAt(seat, recent.From)
	if p := sessions.at(recent.From); p != nil {
		for _, f := range p.Faults {
			if recent.Contains(f.From) && f.From > p.JoinedAt && f.From < p.Leaves {
				return sessions, f
			}
		}
	}
	return nil, nil
}

// word gives a complaint its span, and its text if it is in words.
func (c *Complaint) word(d *dice.Dice, freeze world.Span) {
	around := freeze.Widen(d.Between(2000, 10_000), d.Between(2000, 10_000))
	switch c.Question {
	case TheFreeze:
		c.From, c.To = around.From, min(around.To, c.Due)
	case LastMinutes:
		c.From, c.To = min(around.From, c.Due-d.Between(1, 5)*60_000), c.Due
	case WholeStay:
		c.From, c.To = c.sessions[0].JoinedAt, c.Due
	case MinuteInWords:
		var span world.Span
		c.Text, span = InWords(dice.Pick(d, c.Person.Name, c.Participant), c.Room, freeze.From)
		c.From, c.To = span.From, span.To
	}
}

// InWords returns a typed ticket on the minute in which a time lies, and the span that the service reads from it.
func InWords(person, room string, t int64) (text string, span world.Span) {
	minute := time.UnixMilli(t).UTC().Truncate(time.Minute)
	text = fmt.Sprintf("%s, room %s, around %s", person, room, minute.Format("15:04"))
	return text, world.Span{From: minute.Add(-2 * time.Minute).UnixMilli(), To: minute.Add(3 * time.Minute).UnixMilli()}
}

// AsOf returns the ticket on as much of its span as has passed by time t.
func (c *Complaint) AsOf(t int64) Ticket {
	past := c.Ticket
	past.To, past.Text = min(past.To, t), ""
	return past
}

// OwnReportsAt returns when the person has sent their reports on as much of the span as has passed when the ticket is due.
// It is after that only if a bad link holds them back.
func (c *Complaint) OwnReportsAt() (at int64) {
	end := min(c.To+time.Second.Milliseconds(), c.Due)
	for _, p := range c.sessions {
		if p.JoinedAt < end && p.Leaves > c.From {
			at = max(at, p.Sends(min(end, p.Leaves)))
		}
	}
	return at
}

// SendersReportsAt is OwnReportsAt for a sender's reports on their own faults in the span. It is 0 for anybody else.
func (c *Complaint) SendersReportsAt(participant string) (at int64) {
	for _, p := range c.room.Stage {
		for _, f := range p.Faults {
			if p.Participant == participant && f.Wake().Overlaps(c.AsOf(c.Due).Span()) {
				at = max(at, p.Sends(min(f.To+toldWithin, c.Due)))
			}
		}
	}
	return at
}

// LeftSilently reports whether one of the person's sessions ended in the span with no last report.
func (c *Complaint) LeftSilently() bool {
	return slices.ContainsFunc(c.sessions, func(p *world.Person) bool { return p.Crashes && p.Leaves < min(c.To, c.Due) })
}

// busiestMinute counts tickets in each minute that begins on a whole second of a storm.
type busiestMinute struct {
	from, width int64 // in ms, and in seconds
	counts      []int
	most        int
}

func newBusiestMinute(during world.Span) *busiestMinute {
	seconds := (during.Length() + 999) / 1000
	return &busiestMinute{from: during.From, width: min(seconds, 60), counts: make([]int, seconds)}
}

func (b *busiestMinute) add(t int64) {
	second := (t - b.from) / 1000
	for first := max(0, second-b.width+1); first <= second; first++ {
		b.counts[first]++
		b.most = max(b.most, b.counts[first])
	}
}

func (b *busiestMinute) rate() int { return b.most * 60 / int(b.width) }
