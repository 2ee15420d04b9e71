package query_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// move is a room on the relay "good", some of whose people go over to "bad" at second 55. That one fails its calls from second 40 to 100.
type move struct {
	people int
	moves  func(person int) bool
	// lost is how many of 50 packets the relay drops, and booked says that a sender there hears of it.
	lost   int64
	booked bool
	// early says that the loss begins in the last report from the old relay.
	early bool
	// connection is what every report says of it.
	connection report.Connection
}

func (m move) addRoom(rooms *offline.Rooms, room string, people int, onBad func(person int, second int64) bool) {
	for i := range people {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), Role: report.Viewer, JoinedAt: start}
		orPanic(0, rooms.AddSession(room, &s))
		for second := range int64(135) {
			end, failing := at(second+1), second >= 40 && second < 100
			r := &report.Report{
				Seq: second, T: end, Relay: "good", RTT: report.N(30 + second%5), Last: report.FlagIf(second == 134),
				Clock: []report.Exchange{{Sent: end - 20, Server: end - 10, Received: end}},
			}
			r.Connection = m.connection
			if onBad(i, second) {
				r.Relay, r.RTT = "bad", report.N(230+second%5) // It is also further away.
			}
			var lost int64
			if failing && (onBad(i, second) || onBad(0, second) || m.early && onBad(i, second+1)) && (i > 0 || m.booked) {
				lost = m.lost
			}
			switch {
			case i == 0:
				r.Sent = []report.Sent{{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(lost)}}
			case lost == 50:
				r.Received = []report.Received{{Track: "mic", From: person(0), Kind: report.Audio, Packets: report.N(0), Lost: report.N(0), ConcealedMs: report.N(1000)}}
			default:
				r.Received = []report.Received{{Track: "mic", From: person(0), Kind: report.Audio, Packets: report.N(50 - lost), Lost: report.N(lost), ConcealedMs: report.N(20 * lost)}}
			}
			orPanic(0, rooms.AddReport(room, s.ID, r))
		}
	}
}

// Nothing comes from the new relay, and no report says that the connection to it was made.
func TestASlowReconnectionIsNotPutDownToTheNewRelay(t *testing.T) {
	t.Parallel()
	m, rooms := move{lost: 50}, offline.New(offline.Options{})
	m.addRoom(rooms, "moving", 6, func(i int, second int64) bool { return i > 0 && second >= 55 })
	if v := orPanic(rooms.Service().Verdict(t.Context(), "moving", person(1), clock.Span{From: at(30), To: at(100)}, query.Options{})); v.Culprit == "bad" {
		t.Error(v.Sentence)
	}
}

func TestViewersWhoLoseOnTheirNewRelayDoNotConvictTheOneThatTheyLeft(t *testing.T) {
	t.Parallel()
	m, rooms := move{lost: 30, early: true}, offline.New(offline.Options{})
	m.addRoom(rooms, "moving", 6, func(i int, second int64) bool { return i > 0 && second >= 55 })
	if v := orPanic(rooms.Service().Verdict(t.Context(), "moving", person(1), clock.Span{From: at(30), To: at(100)}, query.Options{})); v.Culprit != "bad" && v.Side != verdict.Inconclusive {
		t.Error(v.Sentence)
	}
}

func TestWhoeverMovesOntoAFailingRelayGetsThatRelay(t *testing.T) {
	t.Parallel()
	viewer, host := func(i int) bool { return i == 1 }, func(i int) bool { return i == 0 }
	for name, m := range map[string]move{
		"a viewer":                       {people: 5, moves: viewer, lost: 30},
		"the viewer of a call":           {people: 2, moves: viewer, lost: 30},
		"a host who books the loss":      {people: 6, moves: host, lost: 30, booked: true},
		"all the viewers":                {people: 6, moves: func(i int) bool { return i > 0 }, lost: 30},
		"all the viewers, a second late": {people: 6, moves: func(i int) bool { return i > 0 }, lost: 30, early: true},
		"the whole room":                 {people: 6, moves: func(int) bool { return true }, lost: 30, booked: true},
	} {
		m.expectTheNewRelay(t, name)
	}
}

// The mover's own reports count no lost packet, and are those of somebody who has fled from a dead relay and waits for the others.
// Only the two relays' other rooms tell.
func TestWhoeverMovesOntoAFailingRelayGetsItThoughTheyCountNoLoss(t *testing.T) {
	t.Parallel()
	move{people: 5, moves: func(i int) bool { return i == 1 }, lost: 50, connection: report.Connected}.expectTheNewRelay(t, "a viewer who then gets nothing")
	move{people: 6, moves: func(i int) bool { return i == 0 }, lost: 30}.expectTheNewRelay(t, "the host")
}

func (m move) expectTheNewRelay(t *testing.T, name string) {
	rooms := offline.New(offline.Options{})
	m.addRoom(rooms, "moving", m.people, func(i int, second int64) bool { return m.moves(i) && second >= 55 })
	for n := range 12 {
		m.addRoom(rooms, fmt.Sprint(n), 2, func(int, int64) bool { return n < 8 })
	}
	for _, span := range []clock.Span{{From: at(70), To: at(90)}, {From: at(30), To: at(100)}} {
		if v := orPanic(rooms.Service().Verdict(t.Context(), "moving", person(1), span, query.Options{})); v.Culprit != "bad" {
			t.Errorf("%s, from second %d: [%s] %s", name, (span.From-start)/1000, v.Branch, v.Sentence)
		}
	}
}
