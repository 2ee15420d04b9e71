package lane

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Unkept reports whether a row is a new one of a past stay, and ends in a span from which nothing is kept.
//
// A refusal ends a client's stream, so it spares those that are live: a session that was registered before the span's end,
// and a report whose session has got beyond the span already, which only a wrong clock can put there.
func (l *Lane) Unkept(slot uint32, encoded []byte, span clock.Span) (seq int64, unkept bool) {
	seat := l.seatOf(slot)
	s := &l.sessions[seat]
	if s.registered < span.To || l.roster.Stay(l.numberOf(seat)).JoinedAt >= span.To {
		return 0, false
	}
	var head report.Head
	if _, err := head.Decode(encoded); err != nil || s.ledger.Has(head.Seq) || s.ledger.EndBefore(head.Seq) >= span.To {
		return 0, false
	}
	at, _ := clock.Place([]clock.Stamp{clock.StampOf(&head)}, 0)
	return head.Seq, span.Contains(at.End)
}
