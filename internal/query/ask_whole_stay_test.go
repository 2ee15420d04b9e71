package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

func TestAComplaintWithNoTimeIsJudgedOnThePersonsOneStay(t *testing.T) {
	const day = 24 * 3600
	rooms := talk{edit: outage}.rooms(t)
	earlier := report.Session{ID: "s-earlier", Participant: "u-Bob", Name: "Bob", JoinedAt: at(-2 * day), LeftAt: at(600 - 2*day)}
	if err := rooms.AddSession("1", &earlier); err != nil {
		t.Fatal(err)
	}
	untilAsked := rooms.End().Truncate(time.Second).Add(time.Second).UnixMilli()
	for text, answered := range map[string]bool{
		"Anna, room 1":                              true,
		"Anna, room 1, my video froze":              true,
		"Bob, room 1, my video froze today":         true,
		"Bob, room 1, my video froze":               false, // he has two stays
		"Anna, room 1, my video froze last month":   false,
		"Anna, room 1, my video froze on Christmas": false,
		"Anna, room 1, it froze near the end":       false,
		"Anna, room 1, where is the recording?":     false,
	} {
		v, err := rooms.Service().Ask(t.Context(), text, "UTC", query.Options{})
		if covers := err == nil && v.Reading.From == start && v.Reading.To == untilAsked; covers != answered || err == nil && !covers {
			t.Errorf("%q: got %+v and %v", text, v, err)
		}
	}
}

func TestAComplaintThatIsNoFreezeNeedsNoQuestionBack(t *testing.T) {
	d := talk{}.rooms(t).Service()
	for _, text := range []string{"I couldn't join room 1 at 20:13. Anna", "This is Anna. They couldn't hear me in room 1 around 20:13"} {
		if v, err := d.Ask(t.Context(), text, "UTC", query.Options{}); err != nil || v.Reading.Participant != "u-Anna" {
			t.Errorf("%q: got %+v and %v", text, v, err)
		}
	}
}

func TestATicketOnEverybodyIsToldOfTheRoomsWorstSharedEpisode(t *testing.T) {
	d := hostsOutage("cam", 0).rooms(t).Service()
	for text, told := range map[string]bool{"Room 1 froze for everybody at 20:12": true, "everybody froze in room 1 around 20:12": true, "Room 1 froze at 20:12": false} {
		_, err := d.Ask(t.Context(), text, "UTC", query.Options{})
		if !apierr.Is(err, apierr.Invalid) || strings.Contains(err.Error(), "viewers lost") != told {
			t.Errorf("%q: got %v", text, err)
		}
		t.Log(err)
	}
}

// Her own picture stops at 25 s, she writes at 40 s, and the host's uplink fails at 60 s.
func TestATicketIsNotBlamedOnAFaultThatCameAfterIt(t *testing.T) {
	rooms := talk{edit: func(who string, second int64, line *recording.Line) bool {
		line.Report.Last = 0
		if who != "Hal" && second >= 60 && second < 80 {
			line.Report.Received[0].Packets, line.Report.Received[0].FramesReceived, line.Report.Received[0].FramesDecoded = report.N(0), report.N(0), report.N(0)
		}
		return outage(who, second, line)
	}}.rooms(t)
	for _, askedAfter := range []int64{45, 300, 2 * 3600} {
		service := query.New(rooms, func() time.Time { return time.UnixMilli(at(askedAfter)) })
		v, err := service.Ask(t.Context(), "Anna, room 1, my video froze", "UTC", query.Options{At: at(40)})
		if err != nil || v.Culprit != "u-Anna" || v.Reading.To != at(41) {
			t.Errorf("asked after %d s: got %+v and %v", askedAfter, v, err)
		}
	}
	if v, err := rooms.Service().Ask(t.Context(), "Anna, room 1, it froze at 20:12", "UTC", query.Options{At: at(40)}); err != nil || v.Culprit != "u-Anna" {
		t.Errorf("with a time: got %+v and %v", v, err)
	}
}

// If the reports chose the span, a late one could change a final verdict's digest, and no status would tell of it.
func TestATicketsSpanDoesNotDependOnTheReports(t *testing.T) {
	const quoted = "From: Anna <anna@example.com>\n\n%s\n\nOn %s, Anna <anna@example.com> wrote:\n> Room 1 froze at 20:12."
	sent := time.UnixMilli(at(0)).UTC().Format("Mon, 2 Jan 2006 at 15:04")
	slowDate := time.UnixMilli(at(-5)).UTC().Format(time.RFC1123Z)
	for _, ticket := range []struct {
		text        string
		written, to int64
	}{
		{"Anna, room 1, it froze at 20:12", at(10), at(11)},
		{"Anna, room 1, it froze at 20:12", at(40), at(41)},
		{"Anna, room 1, it froze at 20:12", at(0), at(60)},
		{"Anna, room 1, it froze at 20:12", at(3600), at(180)},
		{"Anna, room 1, it froze at 20:12", 0, at(180)},
		{fmt.Sprintf(quoted, "Any news?", sent), at(3600), at(60)},
		{"From: Anna <anna@example.com>\nDate: " + slowDate + "\n\nRoom 1 froze at 20:12.", at(40), at(41)},
	} {
		for i, k := range []talk{{}, {edit: outage}} {
			v, err := k.rooms(t).Service().Ask(t.Context(), ticket.text, "UTC", query.Options{At: ticket.written})
			if err != nil || v.Reading.From != at(-120) || v.Reading.To != ticket.to {
				t.Errorf("%+v in room %d: got %+v and %v", ticket, i, v, err)
			}
		}
	}
}

// Her picture stops at 20:12:25, and she writes at 20:12:40. Nothing but the mail's own date need tell when that was.
func TestAMailWithASlowDateGetsNoAllClear(t *testing.T) {
	asked := func() time.Time { return time.UnixMilli(at(2 * 3600)) }
	healthy, faulty := query.New(talk{}.rooms(t), asked), query.New(talk{edit: outage}.rooms(t), asked)
	for _, slow := range []int64{45, 90, 116, 150} {
		for _, arrived := range []int64{0, at(41), at(125), at(3600)} {
			for _, words := range []string{"froze at 20:12", "just froze", "froze around 8:12pm", "has been freezing since 20:12"} {
				mail := fmt.Sprintf("From: Anna <anna@example.com>\nDate: %s\n\nMy video in room 1 %s.", time.UnixMilli(at(40-slow)).UTC().Format(time.RFC1123Z), words)
				v, err := faulty.Ask(t.Context(), mail, "UTC", query.Options{At: arrived})
				offered := err != nil && slices.ContainsFunc(apierr.From(err).Choices, func(c apierr.Choice) bool { return c.Episode != nil })
				blamed := err == nil && v.Culprit == "u-Anna"
				if !blamed && (!offered || words == "froze at 20:12") {
					t.Errorf("%q, %d s slow, at %d: got %+v and %v", words, slow, arrived, v, err)
				}
				if v, err := healthy.Ask(t.Context(), mail, "UTC", query.Options{At: arrived}); words == "froze at 20:12" && (err != nil || v.Side != verdict.None) {
					t.Errorf("%d s slow, at %d, with no fault: got %+v and %v", slow, arrived, v, err)
				}
			}
		}
	}
	if v, err := faulty.Ask(t.Context(), "Anna, room 1, it froze at 20:12", "UTC", query.Options{At: at(-5)}); !apierr.Is(err, apierr.Invalid) {
		t.Errorf("a ticket from just before the minute that it names got %+v and %v", v, err)
	}
}

func TestAMailWhoseDateIsMinutesSlowGetsNoAllClear(t *testing.T) {
	mailWithSlowClocks(t, 230, 400, 840)
}

func TestAMailWhoseDateIsOverAQuarterOfAnHourSlowGetsNoAllClear(t *testing.T) {
	if knownbug.Expect(t, "No episode") {
		return
	}
	mailWithSlowClocks(t, 1050)
}

// She freezes at 20:32:25, twenty minutes into her stay, and writes a quarter of a minute later, by a clock that is so many seconds slow.
func mailWithSlowClocks(t *testing.T, seconds ...int64) {
	const later = 1200
	long := talk{edit: func(who string, second int64, line *recording.Line) bool { return outage(who, second-later, line) }}
	service := query.New(long.lasting(t, later+100), func() time.Time { return time.UnixMilli(at(2 * 3600)) })
	for _, slow := range seconds {
		date := time.UnixMilli(at(later + 40 - slow)).UTC()
		for _, arrived := range []int64{0, at(later + 45), at(3600)} {
			const inARange = "froze between 20:14 and 20:32"
			for _, words := range []string{"froze", "froze just now", date.Format("froze at 15:04"), inARange} {
				mail := fmt.Sprintf("From: Anna <anna@example.com>\nDate: %s\n\nMy video in room 1 %s.", date.Format(time.RFC1123Z), words)
				v, err := service.Ask(t.Context(), mail, "UTC", query.Options{At: arrived})
				offered := err != nil && slices.ContainsFunc(apierr.From(err).Choices, func(c apierr.Choice) bool { return c.Episode != nil })
				// A minute that is over five past the date is not taken for the trouble's.
				namesTheMinute := words == inARange && slow < 300
				if blamed := err == nil && v.Culprit == "u-Anna"; !blamed && (!offered || namesTheMinute) {
					t.Errorf("%q, %d s slow, at %d: got %+v and %v", words, slow, arrived, v, err)
				}
			}
		}
	}
}
