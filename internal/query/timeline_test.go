package query_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

func wantColumn(t *testing.T, name string, got any, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Errorf("%s is %v, want %s", name, got, want)
	}
}

// eventful adds to Anna's outage: Bob's reports on 27 s and 28 s are missing, and the camera is off from 60 s to 70 s.
func eventful(who string, second int64, line *recording.Line) bool {
	zero := report.N(0)
	switch r := &line.Report; {
	case second >= 60 && second < 70 && who == "Hal":
		r.Sent[0].Muted, r.Sent[0].Packets, r.Sent[0].Frames, r.Sent[0].Kbps = report.True, zero, zero, zero
	case second >= 60 && second < 70:
		r.Received[0].Packets, r.Received[0].FramesReceived, r.Received[0].FramesDecoded = zero, zero, zero
	case second == 70 && who != "Hal":
		r.Received[0].Freezes, r.Received[0].FreezeMs = report.N(1), report.N(10_000)
	}
	return outage(who, second, line) && (who != "Bob" || second != 27 && second != 28)
}

func TestTimelineTellsHitFromMissingAndFromSwitchedOff(t *testing.T) {
	agent := talk{eventful}.rooms(t).Service()
	got, err := agent.Timeline(t.Context(), "1", query.View{Span: clock.Span{From: at(23), To: at(30)}, Participant: "u-Bob", ByRelay: true})
	if err != nil {
		t.Fatal(err)
	}
	wantColumn(t, "reports", got.Reports, "[4 4 4 4 4 3 3]")
	wantColumn(t, "expected", got.Expected, "[4 4 4 4 4 4 4]")
	wantColumn(t, "watching", got.Tracks[0].Watching, "[3 3 3 3 2 2 3]")
	wantColumn(t, "hit", got.Tracks[0].Hit, "[0 0 1 1 1 1 1]")
	wantColumn(t, "hit on the other relay", got.Tracks[0].Relays[1].Hit, "[0 0 0 0 0 0 0]")
	wantColumn(t, "the host's uplink", got.Senders[0].Kbps, "[900 900 900 900 900 900 900]")
	wantColumn(t, "what Bob lost", got.Person.LostMs, "[0 0 0 0 null null 0]")

	got, err = agent.Timeline(t.Context(), "1", query.View{Span: clock.Span{From: at(50), To: at(80)}, Step: 5000})
	if err != nil {
		t.Fatal(err)
	}
	wantColumn(t, "hit while the camera was off", got.Tracks[0].Hit, "[0 0 0 0 0 0]")
	wantColumn(t, "quiet while the camera was off", got.Tracks[0].Quiet[:4], "[0 0 3 3]")
}

func TestTimelineDefaultsToTheRoomsLastMinutes(t *testing.T) {
	agent := talk{}.rooms(t).Service()
	got, err := agent.Timeline(t.Context(), "1", query.View{Step: 30_000})
	if err != nil {
		t.Fatal(err)
	}
	wantColumn(t, "the span", got.Span, fmt.Sprint(clock.Span{From: start, To: at(120)}))
	wantColumn(t, "joins, leaves and present", [][]int{got.Joins, got.Leaves, got.Present}, "[[4 0 0 0] [0 0 0 4] [4 4 4 0]]")

	got, err = agent.Timeline(t.Context(), "1", query.View{Span: clock.Span{From: start, To: at(3600)}})
	if err != nil || got.Step != 10_000 {
		t.Errorf("an hour gave %+v, %v; want steps of 10 s", got, err)
	}
	for _, bad := range []query.View{{Step: 500}, {Span: clock.Span{From: start, To: at(3601)}, Step: 1000}, {Span: clock.Span{From: start, To: at(5 * 3600)}}} {
		if _, err := agent.Timeline(t.Context(), "1", bad); !apierr.Is(err, apierr.Invalid) {
			t.Errorf("%+v gave %v", bad, err)
		}
	}
}

func TestMomentAndPerson(t *testing.T) {
	agent := talk{eventful}.rooms(t).Service()
	for second, want := range map[int64]string{10: "[]", 26: "[{s-Anna u-Anna Anna r1 [cam]}]", 65: "[]"} {
		moment, err := agent.Moment(t.Context(), "1", at(second)+250)
		if err != nil {
			t.Fatal(err)
		}
		wantColumn(t, fmt.Sprintf("who was hit at %d s", second), moment.Hit, want)
	}
	anna, err := agent.Person(t.Context(), "1", query.View{Span: clock.Span{From: start, To: at(100)}, Step: 20_000, Participant: "u-Anna"})
	if err != nil {
		t.Fatal(err)
	}
	if lost := anna.LostMs[1].Int(); len(anna.Episodes) != 1 || lost < 4500 || lost > 5500 || anna.LostMs[3] != report.N(0) {
		t.Errorf("Anna lost %v in %+v; want the 5 s of her outage alone", anna.LostMs, anna.Episodes)
	}
}

func TestNamesHasEachParticipantOnceUnderTheirLatestName(t *testing.T) {
	rooms := talk{}.rooms(t)
	rejoin := report.Session{ID: "a-rejoin", Participant: "u-Bob", Name: "Robert", Role: report.Viewer, JoinedAt: at(50)}
	if err := rooms.AddSession("1", &rejoin); err != nil {
		t.Fatal(err)
	}
	got, err := rooms.Service().Names(t.Context(), "1")
	if err != nil {
		t.Fatal(err)
	}
	wantColumn(t, "people", got.People, "[{u-Anna Anna} {u-Bob Robert} {u-Cleo Cleo} {u-Hal Hal}]")
}

// hostOutage is the loss of the host's uplink from 40 s to 48 s.
func hostOutage(who string, second int64, line *recording.Line) bool {
	zero := report.N(0)
	switch r := &line.Report; {
	case second >= 40 && second < 48 && who == "Hal":
		r.Sent[0].Lost = r.Sent[0].Packets
	case second >= 40 && second < 48:
		r.Received[0].Packets, r.Received[0].FramesReceived, r.Received[0].FramesDecoded = zero, zero, zero
	}
	return true
}

// countedTimeline returns the timeline of the talk, and how many rounds it took.
func countedTimeline(t *testing.T, rooms *offline.Rooms, step int64) (*timeline.Timeline, int32) {
	t.Helper()
	var rounds atomic.Int32
	counted := tampered{rooms, func(q *scan.Question, _ *scan.Answer) error {
		// Only a small room is counted session by session, which takes the roster and then everyone's reports.
		if !q.Everyone && (q.Accounts == nil || len(q.Accounts.Participants) < 4) {
			rounds.Add(1)
		}
		return nil
	}}
	got, err := query.New(counted, rooms.End).Timeline(t.Context(), "1", query.View{Span: clock.Span{From: start, To: at(100)}, Step: step})
	if err != nil {
		t.Fatal(err)
	}
	return got, rounds.Load()
}

func TestATimelineTakesOneRoundAndThoseOfATicketOnEachRelay(t *testing.T) {
	// The headcount has read the reports that the tickets need, which leaves their probes.
	const relays, ticket = 2, 1
	for _, c := range []struct {
		name     string
		talk     talk
		step     int64
		episodes int
		rounds   int32
	}{
		{"calm", talk{}, 1000, 0, 1},
		{"with a shared episode", talk{hostOutage}, 1000, 1, 1 + relays*ticket},
		{"in long steps", talk{hostOutage}, 10_000, 1, 1 + relays*ticket},
	} {
		got, rounds := countedTimeline(t, c.talk.rooms(t), c.step)
		if len(got.Episodes) != c.episodes || len(got.Senders) != 1 || rounds != c.rounds {
			t.Errorf("%s: %d episodes and %d senders in %d rounds", c.name, len(got.Episodes), len(got.Senders), rounds)
		}
	}
}

func TestASenderIsFoundInALaneWhereNobodyWatchesThem(t *testing.T) {
	rooms := talk{hostOutage}.rooms(t)
	// It sorts last, and so has a lane of its own.
	phone := report.Session{ID: "z-phone", Participant: "u-Hal", Name: "Hal", Role: report.Host, JoinedAt: start}
	first := healthy(report.Host, 0)
	if err := errors.Join(rooms.AddSession("1", &phone), rooms.AddReport("1", phone.ID, &first)); err != nil {
		t.Fatal(err)
	}
	if got, _ := countedTimeline(t, rooms, 0); len(got.Senders) != 2 || len(got.Episodes) != 1 {
		t.Errorf("%d sessions of the host, and %d episodes; want 2 and 1", len(got.Senders), len(got.Episodes))
	}
}

// spoiltVotes is a recording whose other rooms cannot all be read.
type spoiltVotes struct {
	*offline.Rooms
	spoil func(*query.Votes)
}

func (r spoiltVotes) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes, err := r.Rooms.Votes(ctx, q)
	if err == nil {
		r.spoil(votes)
	}
	return votes, err
}

func TestATimelineGoesWithoutOtherRoomsAndSaysSo(t *testing.T) {
	span := clock.Span{From: start, To: at(100)}
	for name, spoil := range map[string]func(*query.Votes){
		"whole":        func(*query.Votes) {},
		"expired":      func(v *query.Votes) { v.Expired = at(-1) },
		"out of reach": func(v *query.Votes) { v.Gap = errors.New("a shard is down") },
	} {
		rooms := spoiltVotes{talk{hostOutage}.rooms(t), spoil}
		agent := query.New(rooms, rooms.End)
		whole, err := agent.Timeline(t.Context(), "1", query.View{Span: span})
		if err != nil || len(whole.Episodes) != 1 || whole.OtherRoomsMissing != (name != "whole") {
			t.Errorf("%s: the timeline is %+v, %v", name, whole, err)
		}
		if list, err := agent.Episodes(t.Context(), "1", span); err != nil || list.OtherRoomsMissing != (name != "whole") {
			t.Errorf("%s: the episodes are %+v, %v", name, list, err)
		}
	}
}
