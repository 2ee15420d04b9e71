package query_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/query/ticketparse"
)

// dailyRoom returns a service for a room in which Anna and Tom are from 12:00 to 22:00 UTC, up to Thursday 7 January. It is the Friday after.
func dailyRoom(t *testing.T, days int) *query.Service {
	rooms := offline.New(offline.Options{})
	for back := range days {
		day := time.Date(2027, 1, 7-back, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
		enrol(t, rooms, fmt.Sprintf("1 | anna | Anna Kowalska | %sT12:00 | %[1]sT22:00\n1 | tom | Tom Lee | %[1]sT12:00 | %[1]sT22:00", day))
	}
	enrol(t, rooms, "side | anna | Anna Kowalska | 2027-01-07T20:00 | 2027-01-07T21:00")
	return query.New(rooms, func() time.Time { return mustTime(t, "2027-01-08T09:00") })
}

// findings returns those that lines such as "1 anna 07T20:14" give: an episode then, or with "?" after it, that it is provisional.
func findings(t *testing.T, facts ...string) func(ticketparse.Reading) ticketparse.Finding {
	return func(r ticketparse.Reading) (f ticketparse.Finding) {
		for _, fact := range facts {
			words := strings.Fields(fact)
			at := mustTime(t, "2027-01-"+words[2]).UnixMilli()
			switch {
			case words[0] != r.Room || words[1] != r.Person.Participant || at < r.From || at >= r.To:
			case len(words) > 3:
				f.Provisional = true
			default:
				f.Episodes = append(f.Episodes, apierr.Episode{Start: at, End: at + 5000})
			}
		}
		f.Clear = f.Episodes == nil && !f.Provisional
		return f
	}
}

// outcomeOf gives an answer as its span, and a question as its code with the episodes or the people that it offers.
func outcomeOf(r ticketparse.Reading, err error) string {
	if err == nil {
		return r.String()
	}
	refused := apierr.From(err)
	parts := []string{string(refused.Code)}
	for _, c := range refused.Candidates {
		parts = append(parts, c.Participant)
	}
	for _, c := range refused.Choices {
		if c.Episode != nil {
			parts = append(parts, c.Room+" "+time.UnixMilli(c.Episode.Start).UTC().Format("Mon 15:04"))
		}
	}
	return strings.Join(parts, ", ")
}

func TestReadingsAreWeighedAgainstEpisodes(t *testing.T) {
	const (
		mail      = "My video froze in room 1 yesterday at 20:14. Tom was fine. Anna Kowalska"
		noDay     = "My video froze in room 1 at 20:14. Anna Kowalska"
		twoTimes  = "Anna Kowalska, room 1, froze yesterday at 19:14 or 20:14"
		forwarded = "\n\n---------- Forwarded message ---------\nFrom: Anna Kowalska\nDate: Thu, 7 Jan 2027 at 21:12\n\nRoom 1 froze for me at 20:14 today."
		leftOver  = "Room 1 froze yesterday at 20:14 where I live. Anna Kowalska"
		unusedDay = "Room 1 froze yesterday at 20:14. My sister visited on Tuesday. Anna Kowalska"
		thursday  = "Thu 7 Jan 20:12 to 20:17 UTC"
	)
	service := dailyRoom(t, 4)
	for _, c := range []struct {
		name, text string
		facts      []string
		want       string
	}{
		{"the plain form keeps its day", "Anna, room 1, around 20:14", []string{"1 anna 06T20:14"}, thursday},
		{"an episode at the ticket's own time stands", mail, []string{"1 anna 07T20:14", "1 anna 06T20:14", "1 tom 07T20:14"}, thursday},
		{"no fault anywhere", mail, nil, thursday},
		{"an episode that the text cannot mean", mail, []string{"1 anna 07T18:30"}, thursday},
		{"a fault on another day", mail, []string{"1 anna 05T20:14"}, "invalid, 1 Tue 20:14"},
		{"a fault in another zone", mail, []string{"1 anna 07T15:14"}, "invalid, 1 Thu 15:14"},
		{"a fault a little later", mail, []string{"1 anna 07T20:26"}, "invalid, 1 Thu 20:26"},
		{"a fault in another room", mail, []string{"side anna 07T20:14"}, "invalid, side Thu 20:14"},
		{"episodes never choose the person", mail, []string{"1 tom 07T20:14"}, "ambiguous, anna, tom"},
		{"nor between two who are named", "Tom's video froze in room 1 yesterday at 20:14. Anna Kowalska", []string{"1 tom 07T20:14"}, "ambiguous, tom, anna"},
		{"no day, and no fault", noDay, nil, thursday},
		{"no day, and one with a fault", noDay, []string{"1 anna 05T20:14"}, "Tue 5 Jan 20:12 to 20:17 UTC"},
		{"no day, and two with one", noDay, []string{"1 anna 05T20:14", "1 anna 07T20:14"}, "invalid, 1 Thu 20:14, 1 Tue 20:14"},
		{"the latest day is not ruled out yet", noDay, []string{"1 anna 05T20:14", "1 anna 07T20:14 ?"}, "invalid, 1 Tue 20:14"},
		{"two times, and one fault", twoTimes, []string{"1 anna 07T20:14"}, thursday},
		{"two times, of which one is not final", twoTimes, []string{"1 anna 07T19:14", "1 anna 07T20:14 ?"}, "invalid, 1 Thu 19:14"},
		{"two times, and no fault", twoTimes, nil, "invalid"},
		{"a place's zone", "Room 1 froze yesterday at 15:14. Anna Kowalska, New York", []string{"1 anna 07T20:14"}, "Thu 7 Jan 15:12 to 15:17 EST"},
		{"a zone that is only guessed", "Whitby here. Anna Kowalska, room 1 froze yesterday at 15:14.", []string{"1 anna 07T20:14"}, "invalid, 1 Thu 20:14"},
		{"a doubt that an episode settles", "Room 1 froze yesterday, so I made tea at 20:14. Anna Kowalska", []string{"1 anna 07T20:13"}, thursday},
		{"a doubt that none settles", "Room 1 froze yesterday, so I made tea at 20:14. Anna Kowalska", []string{"1 anna 07T19:40"}, "invalid, 1 Thu 19:40"},
		{"a doubt on a line that is bad throughout", "Room 1 froze yesterday, so I made tea at 20:14. Anna Kowalska", []string{"1 anna 07T20:13", "1 anna 07T20:03", "1 anna 07T20:25", "1 anna 07T20:36"},
			"invalid, 1 Thu 20:13, 1 Thu 20:03, 1 Thu 20:25, 1 Thu 20:36"},
		{"no doubt on such a line", mail, []string{"1 anna 07T20:13", "1 anna 07T20:03", "1 anna 07T20:25", "1 anna 07T20:36"}, thursday},
		{"a word left over on such a line", leftOver, []string{"1 anna 07T20:13", "1 anna 07T20:03", "1 anna 07T20:25", "1 anna 07T20:36"},
			"invalid, 1 Thu 20:13, 1 Thu 20:03, 1 Thu 20:25, 1 Thu 20:36"},
		{"a word left over, and one more episode", leftOver, []string{"1 anna 07T20:13", "1 anna 07T20:25"}, thursday},
		{"a word left over, and a fault on another day in another zone", leftOver, []string{"1 anna 06T15:14"}, "invalid, 1 Wed 15:14"},
		{"no day, and a fault on an earlier one in another zone", noDay, []string{"1 anna 05T15:14"}, "invalid, 1 Tue 15:14"},
		{"an unused day with no fault", unusedDay, []string{"1 anna 07T20:14"}, thursday},
		{"an unused day with a fault too", unusedDay, []string{"1 anna 07T20:14", "1 anna 05T20:14"}, "invalid, 1 Thu 20:14, 1 Tue 20:14"},
		{"a trouble that goes on is of the latest day", "Room 1 has been freezing since 20:00. Anna Kowalska", []string{"1 anna 06T20:45"}, "invalid, 1 Wed 20:45"},
		{"a stranger's me too", "The same happened to me.\nPeter Brandt" + forwarded, []string{"1 anna 07T20:14"}, "ambiguous, anna"},
		{"an unsigned me too", "Same here!" + forwarded, []string{"1 anna 07T20:14"}, "ambiguous, anna"},
		{"a forwarder's own trouble", "My video froze.\nPeter Brandt" + forwarded, []string{"1 anna 07T20:14"}, "ambiguous, anna"},
		{"a mail that is only passed on", "Please have a look.\nPeter Brandt" + forwarded, []string{"1 anna 07T20:14"}, "ambiguous, anna"},
		{"a writer who follows up her own", "Please have a look.\nAnna" + forwarded, []string{"1 anna 07T20:14"}, thursday},
		{"a correction of the person", "Sorry, my mistake: it froze for Tom Lee.\nAnna Kowalska" + forwarded, []string{"1 anna 07T20:14"}, "ambiguous, anna, tom"},
		{"a length that nothing has read", "Room 1 froze yesterday at 20:14. I needed the kettle for 40 minutes. Anna Kowalska", []string{"1 anna 07T20:50"}, "invalid, 1 Thu 20:50"},
		{"a time that has not come", "Anna Kowalska, room 1, tomorrow 20:14", []string{"1 anna 07T20:14"}, "invalid, 1 Thu 20:14"},
		{"a length", "Room 1 froze for 20 minutes from 20:14 yesterday. Anna Kowalska", nil, "Thu 7 Jan 20:12 to 20:37 UTC"},
		{"no time", "Anna Kowalska, room 1", []string{"1 anna 07T18:30", "1 anna 07T21:05"}, "invalid, 1 Thu 21:05, 1 Thu 18:30"},
		{"not there then", "Anna Kowalska, room 1, yesterday 09:14", []string{"1 anna 07T14:14"}, "not_found, 1 Thu 14:14"},
	} {
		got := outcomeOf(service.ReadAgainst(t.Context(), c.text, "", query.Options{}, findings(t, c.facts...)))
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestJustNowIsAskedBackIfItsWriterFrozeWhileBeginningTheMail(t *testing.T) {
	opt := query.Options{At: mustTime(t, "2027-01-07T19:30").UnixMilli()}
	got := outcomeOf(dailyRoom(t, 1).ReadAgainst(t.Context(), "My video froze just now in room 1. Tom Lee", "", opt, findings(t, "1 tom 07T19:24", "1 tom 07T19:29 ?")))
	if got != "invalid, 1 Thu 19:24" {
		t.Error(got)
	}
}

func TestATicketJudgesFewReadings(t *testing.T) {
	service := dailyRoom(t, 60)
	for text, most := range map[string]int{
		"Anna, room 1, around 20:14":                                             1,
		"Anna Kowalska 1 yesterday 8:14pm UTC":                                   1,
		"My video froze in room 1 at 20:14, or was it 19:14? Anna Kowalska":      ticketparse.MaxJudged,
		"Whitby here. Anna Kowalska, room 1 froze some other day at 8:14, sorry": ticketparse.MaxJudged,
		"Anna Kowalska, room 1":                                                  ticketparse.MaxJudged,
	} {
		var judged []ticketparse.Reading
		_, _ = service.ReadAgainst(t.Context(), text, "", query.Options{}, func(r ticketparse.Reading) ticketparse.Finding {
			if slices.Contains(judged, r) {
				t.Errorf("%q has %v judged twice", text, r)
			}
			judged = append(judged, r)
			return ticketparse.Finding{Clear: true}
		})
		if len(judged) == 0 || len(judged) > most {
			t.Errorf("%q has %d readings judged, want 1 to %d", text, len(judged), most)
		}
	}
}

// watchedRooms counts the rounds that read reports, and those of them on one span, and fails those that read another.
type watchedRooms struct {
	query.Rooms
	rounds, allRounds   atomic.Int32
	counted, outOfReach clock.Span
}

func (w *watchedRooms) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := w.Rooms.Open(ctx, id)
	return watchedRoom{room, w}, err
}

type watchedRoom struct {
	query.Room
	of *watchedRooms
}

func (w watchedRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Late != nil {
		w.of.allRounds.Add(1)
	}
	if q.Late != nil && q.Late.Overlaps(w.of.counted) {
		w.of.rounds.Add(1)
	}
	if q.Late != nil && q.Late.Overlaps(w.of.outOfReach) || q.Accounts != nil && q.Accounts.Ends.Overlaps(w.of.outOfReach) {
		return nil, apierr.New(apierr.Unavailable, "out of reach")
	}
	return w.Room.Ask(ctx, q)
}

func watchedFourDays(t *testing.T) (*watchedRooms, *query.Service) {
	rooms := &watchedRooms{Rooms: roomsOf(t, "testdata/tickets/four-days")}
	return rooms, query.New(rooms, func() time.Time { return mustTime(t, "2027-01-08T10:00") })
}

func TestThePlainFormIsJudgedInTheRoundsOfTheExactTicket(t *testing.T) {
	rooms, service := watchedFourDays(t)
	// The rounds for the list of her other episodes read other times, and each stay that is searched may take one.
	rooms.counted = clock.Instant(mustTime(t, "2027-01-07T20:14").UnixMilli())
	v, err := service.Ask(t.Context(), "Anika, room 5521, around 20:14", "", query.Options{})
	if err != nil {
		t.Fatal(err)
	}
	asText := rooms.rounds.Swap(0)
	if further := rooms.allRounds.Load() - asText; int(further) > len(v.Reading.OtherTimes.Searched) {
		t.Errorf("it took %d further rounds, for %+v", further, v.Reading.OtherTimes)
	}
	if _, err := service.Verdict(t.Context(), "5521", "u-501", clock.Span{From: v.Reading.From, To: v.Reading.To}, query.Options{}); err != nil {
		t.Fatal(err)
	}
	if exact := rooms.rounds.Load(); asText != exact || exact == 0 {
		t.Errorf("it took %d rounds, and the exact ticket %d", asText, exact)
	}
}

// Anika froze on Wednesday, and not on Thursday.
func TestAReadingThatIsOutOfReachRefusesTheTicket(t *testing.T) {
	const text = "My video froze yesterday at 20:14 in room 5521. Anika Vestergaard"
	rooms, service := watchedFourDays(t)
	_, err := service.Ask(t.Context(), text, "", query.Options{})
	if choices := apierr.From(err).Choices; len(choices) != 2 || choices[0].Episode == nil || choices[0].Episode.Side != "viewer" || !choices[1].Clear {
		t.Errorf("got %v with %+v, want Wednesday's episode and a clear Thursday", err, choices)
	}
	// On the command line, a choice is made by asking its line.
	first := apierr.From(err).Choices[0]
	if v, err := service.Ask(t.Context(), first.Line(), "", query.Options{}); err != nil || v.Start != first.Episode.Start {
		t.Errorf("%q gave %+v, %v", first.Line(), v, err)
	}
	rooms.outOfReach = clock.Span{From: mustTime(t, "2027-01-06T00:00").UnixMilli(), To: mustTime(t, "2027-01-07T00:00").UnixMilli()}
	if _, err := service.Ask(t.Context(), text, "", query.Options{}); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("with Wednesday out of reach: %v", err)
	}
}
