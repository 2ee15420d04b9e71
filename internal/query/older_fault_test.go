package query_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

// The host's uplink is bad all through, and nothing shows whether the relay works.
func TestAnEpisodeInsideALongFaultSaysWhatATicketOnItsSpanSays(t *testing.T) {
	sc := orPanic(scenario.Select("uplink-throughout"))[0].Build(7401, scenario.Options{})
	p, room := pagesOf(t, sc), sc.Rooms()[0].Room.ID
	inside := clock.Span{From: 1799093463000, To: 1799093624000}
	ticket := orPanic(p.Verdict(t.Context(), room, "u-1001", inside, query.Options{}))
	episodes := orPanic(p.Timeline(t.Context(), room, query.View{Span: inside, Step: 1000})).Episodes
	if ticket.Side == verdict.None || len(episodes) != 1 {
		t.Fatalf("the ticket says %q, and the episodes are %+v", ticket.Sentence, episodes)
	}
	if episodes[0].Side != ticket.Side {
		t.Errorf("the episode and the ticket disagree:\n%s\n%s", episodes[0].Sentence, ticket.Sentence)
	}
}

// The host's relay loses 45% of all that comes to it and of its checks, from before all that is read. So it seems to answer as usual.
func TestALongLossAtTheHostsRelayIsNotBlamedOnTheHost(t *testing.T) {
	const opened = 1799093520000
	rooms, n := offline.New(offline.Options{}), report.N[int64]
	for i := range 13 {
		id := fmt.Sprint("u-", i)
		orPanic(0, rooms.AddSession("room", &report.Session{ID: id, Participant: id, JoinedAt: opened}))
		for seq := range int64(300) {
			r := plainReport(opened, seq, i == 0)
			r.Last, r.Responses = report.FlagIf(seq == 299), n((seq+int64(i))%2)
			if i > 6 {
				r.Relay, r.Responses = "ams-1", n(1)
			}
			if i == 0 {
				r.Sent[0].Lost, r.Sent[1].Lost = n(90), n(22)
			} else {
				cam, mic := &r.Received[0], &r.Received[1]
				cam.Packets, cam.Lost, cam.FramesReceived, cam.FramesDecoded = n(110), n(90), n(0), n(0)
				mic.Packets, mic.Lost, mic.ConcealedMs = n(28), n(22), n(440)
			}
			orPanic(0, rooms.AddReport("room", id, r))
		}
	}
	span := clock.Span{From: opened + 200_000, To: opened + 260_000}
	for _, who := range []string{"u-0", "u-1"} {
		if v := orPanic(rooms.Service().Verdict(t.Context(), "room", who, span, query.Options{})); v.Side == verdict.Sender || v.Side == verdict.None {
			t.Errorf("the ticket of %s says %q", who, v.Sentence)
		}
	}
	if episodes := orPanic(rooms.Service().Episodes(t.Context(), "room", span)).Episodes; len(episodes) != 1 || episodes[0].Side == verdict.Sender {
		t.Errorf("the episodes are %+v", episodes)
	}
}
