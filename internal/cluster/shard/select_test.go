package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// reusedRoom is a room id whose meetings were on earlier days. Both the shards and diagnose have them.
type reusedRoom struct {
	*series
	recorded *offline.Rooms
}

func newReusedRoom(t *testing.T, laneSize int) reusedRoom {
	s := &series{rig: newRig(3, laneSize, start, 5000, 1000*time.Hour.Milliseconds()), t: t}
	t.Cleanup(s.close)
	return reusedRoom{s, offline.New(offline.Options{})}
}

// daysAgo returns 14 minutes past an hour of an earlier day.
func daysAgo(days, hour int) int64 {
	return time.UnixMilli(start).Truncate(24 * time.Hour).Add(time.Duration(hour-24*days)*time.Hour + 14*time.Minute).UnixMilli()
}

func attendee(participant, name string) report.Session {
	return report.Session{Participant: participant, Name: name, Role: report.Viewer}
}

// hold has u-0 speak to some people for 30 s, and returns their sessions. The link of the one who is hit fails for 8 s.
func (p reusedRoom) hold(opened int64, hit string, people ...report.Session) (sessions []report.Session) {
	const seconds = 30
	for _, s := range append([]report.Session{{Participant: "u-0", Name: "Host", Role: report.Host}}, people...) {
		s.ID, s.JoinedAt = fmt.Sprint(s.Participant, "-", opened), opened
		at := p.register(keynote, s)
		must(0, p.recorded.AddSession(keynote, &s))
		for seq := range seconds {
			made := spoken(opened, seq, s.Role == report.Host, 0)
			if s.Participant == hit && seq >= 12 && seq < 20 {
				made = spoken(opened, seq, false, 45)
			}
			made.Last = report.FlagIf(seq == seconds-1)
			p.send(at, made)
			must(0, p.recorded.AddReport(keynote, s.ID, made))
		}
		sessions = append(sessions, s)
	}
	return sessions
}

// fill registers people who leave before their first report, under some names in turn.
func (p reusedRoom) fill(opened int64, count int, names ...string) {
	for i := range count {
		s := attendee(fmt.Sprint("o-", i), names[i%len(names)])
		s.ID, s.JoinedAt, s.LeftAt = fmt.Sprint("o-", i, "-", opened), opened, opened+500
		p.register(keynote, s)
		must(0, p.recorded.AddSession(keynote, &s))
	}
}

func (p reusedRoom) comeToRest() {
	p.settle()
	p.checkpoint()
}

// reply returns whom and when a ticket was judged on and its digest, or its whole refusal.
func (p reusedRoom) reply(rooms query.Rooms, text, participant string) string {
	v, err := query.New(rooms, p.clock).Ask(p.t.Context(), text, "", query.Options{Participant: participant})
	if err != nil {
		return fmt.Sprintf("%s: %s", apierr.From(err).Code, must(json.Marshal(apierr.From(err))))
	}
	return fmt.Sprint(v.Side, ": ", v.Reading.Text, ", ", v.Digest)
}

// agreed returns the reply to a ticket, which must be that of diagnose.
func (p reusedRoom) agreed(text, participant string) string {
	p.t.Helper()
	got, want := p.reply(p.rig, text, participant), p.reply(p.recorded, text, participant)
	if got != want {
		p.t.Errorf("%q, for %q, gets\n%s, and from diagnose\n%s", text, participant, got, want)
	}
	return got
}

func TestAChosenPersonIsJudgedOnTheLatestDayThatTheyWereThere(t *testing.T) {
	p := newReusedRoom(t, 4)
	anna, bob, cleo := attendee("u-1", "Anna Kowalska"), attendee("u-2", "Bob Lee"), attendee("u-3", "Cleo Diaz")
	p.hold(daysAgo(4, 20), "", anna, bob, cleo)
	p.hold(daysAgo(3, 10), "u-2", bob, cleo, attendee("u-4", "Dora"))
	p.hold(daysAgo(2, 20), "u-1", anna, cleo, attendee("u-4", "Dora"))
	p.comeToRest()
	for participant, text := range map[string]string{"u-1": "Anna, room keynote, around 20:14", "u-2": "Bob, room keynote, around 10:14"} {
		if got := p.agreed(text, participant); !strings.HasPrefix(got, "viewer") {
			t.Errorf("%q gets %s", text, got)
		}
	}
}

// strapped is a rig whose shards can afford to search only so many of a vast room's sessions.
type strapped struct {
	*rig
	sessions int
}

func (s strapped) Open(_ context.Context, id string) (query.Room, error) {
	_, err := s.room(id)
	return s, err
}

func (s strapped) Ask(_ context.Context, q *scan.Question) (*scan.Answer, error) {
	room, all := must(s.room(keynote)), new(scan.Answer)
	for _, one := range s.shards {
		numbers, others, err := one.LanesSearching(s.sessions, keynote, room, overTheWire(q))
		if err != nil {
			return nil, err
		}
		all.Merge(overTheWire(others))
		for _, number := range numbers {
			all.Merge(must(one.Ask(room.Lane(keynote, number), q)))
		}
	}
	return all, nil
}

func TestAVastRoomFindsACommonNameOnAnEarlierDayOrAsksBack(t *testing.T) {
	p := newReusedRoom(t, 2)
	p.fill(daysAgo(5, 9), 600, "Anna Berg", "Lena Kowalska", "Tom Berg", "Lena Lee")
	p.hold(daysAgo(3, 20), "u-1", attendee("u-1", "Anna Kowalska"), attendee("u-2", "Tom Lee"), attendee("u-3", "Zelda Silva"))
	p.hold(daysAgo(1, 20), "", attendee("u-4", "Anna"), attendee("u-5", "Tom Lee Jones"))
	p.comeToRest()
	if !must(p.room(keynote)).Vast() {
		t.Fatal("the room is not vast")
	}
	const when = ", room keynote, around 20:14"
	for _, who := range []string{"Anna Kowalska", "Tom Lee", "Zelda", "u-2"} {
		want := p.agreed(who+when, "")
		if got := p.reply(strapped{p.rig, 60}, who+when, ""); got != want {
			t.Errorf("a search of few sessions gives %s\n%s, want\n%s", who, got, want)
		}
	}
	// Tom Lee Jones and Anna were there yesterday, but a search that is cut short cannot know that they are meant.
	for who, sessions := range map[string]int{"Tom": 60, "Kowalska": 60, "Tom Lee": 0, "Anna Kowalska": 0} {
		got := p.reply(strapped{p.rig, sessions}, who+when, "")
		if !strings.Contains(got, "the full name or the participant id") {
			t.Errorf("a search of %d sessions gives %s %s, and does not ask back", sessions, who, got)
		}
	}
}

func TestTheLanesDoNotDecideWhichOfABystandersNamesakesAreJudged(t *testing.T) {
	p := newReusedRoom(t, 25)
	people := []report.Session{attendee("zelda", "Zelda Silva")}
	for i := range 98 {
		people = append(people, attendee(fmt.Sprint("u-", 197-i), "Anna Berg"))
	}
	p.hold(daysAgo(1, 20), "u-100", people...)
	p.comeToRest()
	got := p.agreed("My video froze in room keynote yesterday at 20:14 while Anna was speaking. Thanks, Zelda Silva", "")
	if !strings.Contains(got, "also names somebody who had one") {
		t.Errorf("the ticket gets %s", got)
	}
}

func TestThousandsOfABystandersNamesakesDoNotHideTheComplainant(t *testing.T) {
	p := newReusedRoom(t, 1000)
	p.fill(daysAgo(1, 20), 5000, "Anna Berg")
	p.hold(daysAgo(1, 20), "zelda", attendee("zelda", "Zelda Silva"), attendee("u-1", "Bob"), attendee("u-2", "Cleo"))
	p.comeToRest()
	got := p.agreed("My video froze in room keynote yesterday at 20:14 while Anna was speaking. Thanks, Zelda", "")
	if !strings.HasPrefix(got, "viewer: Zelda") {
		t.Errorf("the ticket gets %s", got)
	}
	if got := p.reply(p.rig, "Customer Anna reports a freeze in room keynote yesterday at 20:14", ""); !strings.Contains(got, "fits over") {
		t.Errorf("the ticket of one of them gets %s", got)
	}
}

// People come on some days only, share names, and change their names and tags between meetings.
func TestTicketsAndVerdictsAreThoseOfDiagnoseHoweverLanesAreCutAndRest(t *testing.T) {
	names := []string{"Anna Berg", "Anna Kowalska", "Tom Lee", "Tom Lee Jones", "Zelda Silva", "Cleo"}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 49))
			p := newReusedRoom(t, 2+dice.IntN(5))
			var sessions []report.Session
			for days := 5; days > 0; days-- {
				var people []report.Session
				for _, person := range dice.Perm(len(names))[:3+dice.IntN(3)] {
					s := attendee(fmt.Sprint("u-", person+1), names[(person+dice.IntN(5)/4)%len(names)])
					if dice.IntN(2) == 0 {
						s.Tags = report.NewTags(map[string]string{"network": "AS3320"})
					}
					people = append(people, s)
				}
				sessions = append(sessions, p.hold(daysAgo(days, 8+12*dice.IntN(2)), people[0].Participant, people...)...)
			}
			p.comeToRest()
			p.agreeOnEverybody(names)
			// A left_at wakes a session's lane.
			for _, s := range sessions {
				if dice.IntN(6) == 0 {
					s.LeftAt = s.JoinedAt + 30_000
					p.register(keynote, s)
				}
			}
			p.agreeOnEverybody(names)
		})
	}
}

func (p reusedRoom) agreeOnEverybody(names []string) {
	for person, name := range names {
		id := fmt.Sprint("u-", person+1)
		for _, form := range []string{"%s, room keynote, around 20:14", "%s, room keynote, 8:14", "%s, room keynote, yesterday 20:14", "Customer %s reports a freeze in room keynote at 20:14 while Anna was speaking"} {
			p.agreed(fmt.Sprintf(form, name), "")
			p.agreed(fmt.Sprintf(form, name), id)
		}
		for days := 1; days <= 5; days++ {
			span := clock.Span{From: daysAgo(days, 20), To: daysAgo(days, 20) + 60_000}
			p.sameJSON(fmt.Sprint("the verdict of ", id, " on ", span), func(d *query.Service) (any, error) {
				return d.Verdict(p.t.Context(), keynote, id, span, query.Options{})
			})
		}
	}
}
