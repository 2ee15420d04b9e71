package mix

import (
	"slices"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

const (
	keynoteTicketPermille = 800
	// suffererTicketPermille is how often the complainant is sought among the few on a bad link or relay.
	suffererTicketPermille = 250
	shortestTicket         = 10_000
	seatTries              = 50
	longestTicket          = 300_000
)

// Ticket is a question about the mix.
type Ticket struct {
	truth.Ticket
	// Person is the session asked about.
	Person *world.Person
	// sessions are all of the participant's, who has several after reloading the page.
	sessions []*world.Person
	room     *Room
}

// In returns the room that the ticket is about.
func (t Ticket) In() *Room { return t.room }

// Span returns the time that the ticket is about.
func (t Ticket) Span() world.Span { return world.Span{From: t.From, To: t.To} }

// Truth works out the answer, in about a ms. Clear is false for a borderline case, which should not be graded.
func (t Ticket) Truth() (answer truth.Truth, clear bool) {
	answer, clear = truth.Of(&t.room.Room, t.sessions, t.Span())
	answer.Tag = t.room.kind + "/" + answer.Side
	return answer, clear
}

// Guilty lists all who cost the person anything in or near the span.
func (t Ticket) Guilty() []truth.Blame {
	return truth.Guilty(&t.room.Room, t.sessions, t.Span())
}

// Contenders lists the blames for all episodes that may be called the person's worst in the span.
func (t Ticket) Contenders() []truth.Blame {
	return truth.Contenders(&t.room.Room, t.sessions, t.Span())
}

// Ticket returns the nth ticket on a span inside within, in a room that is open then. There must be one.
// Most are on the keynote, or in the wide mix half on small rooms, and people and spans vary: from 10 s to the five minutes of a free-text ticket.
func (m *Mix) Ticket(n int64, within world.Span) Ticket {
	d := m.key().Named("ticket").With(n).Roll()
	room := m.RoomOf(d.Int(0, m.Seats()-1))
	var failure *world.Fault
	if m.platform != nil && d.Chance(500) {
		room, failure = m.smallRoomFor(d, within)
	} else if m.config.Keynote > 0 && d.Chance(keynoteTicketPermille) {
		room = m.Room(0)
	}
	for i := 0; i < m.Rooms() && !room.Open.Overlaps(within.Widen(0, -1000)); i++ {
		room = m.RoomOf(d.Int(0, m.Seats()-1))
	}
	within = within.Intersect(room.Open.Widen(-stageJoins, 0))
	length := max(1, min(dice.Pick(d, longestTicket, d.Between(shortestTicket, 60_000), d.Between(shortestTicket, longestTicket)), within.Length()))
	from := within.From + d.Between(0, max(0, within.Length()-length))
	if failure != nil {
		from = max(within.From, min(failure.From-d.Between(0, length/2), within.To-length))
	}
	middle := from + length/2
	person, tries := room.hostBy(middle), 1
	if d.Chance(suffererTicketPermille) {
		tries = min(room.Size, 3000/stragglerPermille)
	}
	span := world.Span{From: from, To: from + length}
	for ; tries > 0; tries-- {
		if p := room.At(d.Int(0, room.Size-1), middle); p != nil && p.JoinedAt <= middle {
			person = p
			if room.suffers(p, span) {
				break
			}
		}
	}
	// While a room fills slowly most seats are empty, and their tickets must not all fall to the host.
	for tries := 0; person == room.Stage[0] && room.filling > 1000 && tries < seatTries; tries++ {
		if p := room.At(d.Int(0, room.Size-1), middle); p != nil && p.JoinedAt <= middle {
			person = p
		}
	}
	return room.Ticket(person, span)
}

// hostBy returns the last host who has joined by time t, or else the first.
func (r *Room) hostBy(t int64) *world.Person {
	host := r.Stage[0]
	for i := r.stage; i < len(r.Stage) && r.Stage[i].JoinedAt <= t; i += r.stage {
		host = r.Stage[i]
	}
	return host
}

// suffers reports whether p has trouble in the span that most of the room is spared.
func (r *Room) suffers(p *world.Person, span world.Span) bool {
	return p.Straggles || slices.ContainsFunc(r.Faults, func(f *world.Fault) bool { return f.Overlaps(span) && f.HitsDownlink(p) })
}

// Ticket returns the ticket on any of the room's sessions and any span.
func (r *Room) Ticket(p *world.Person, span world.Span) Ticket {
	return Ticket{truth.Ticket{Room: r.ID, Participant: p.Participant, From: span.From, To: span.To}, p, []*world.Person{p}, r}
}
