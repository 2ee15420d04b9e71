package query_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// The room is open from 20:12 to 22:12. One viewer's link fails at 20:42, and another's at 21:52.
func TestATroubleWithOneEndIsSoughtAsFarAsItMayHaveLasted(t *testing.T) {
	d := meeting{people: 5, senders: 1, seconds: 7200, noCameras: true, downlink: map[int]runs{1: {{1800, 1820}}, 2: {{6000, 6020}}}}.service()
	for text, want := range map[string]string{
		"Customer u-001: video in room 1 has been freezing since 20:15":        "viewer",
		"Customer u-001: video in room 1 has been freezing since about 8:15pm": "viewer",
		"u-001, room 1, since 20:15":                                           "viewer",
		"u-001, Raum 1: das Bild friert seit 20:15 Uhr immer wieder ein":       "viewer",
		"u-001, room 1, freezing since 4 Jan 20:15":                            "viewer",
		"u-001, room 1, freezing since sometime around 20:15":                  "viewer",
		"u-001: room 1 froze at 20:15 and has been freezing ever since":        "viewer",
		"u-001, room 1, freezing until 2027-01-04 21:30":                       "viewer",
		"u-001, room 1, freezing until 22:05":                                  "offered",
		"u-001, room 1, freezing as of 20:15":                                  "offered",
		"u-001, room 1, froze first at 20:15":                                  "offered",
		"u-001, room 1, frozen 20:15 - ongoing":                                "offered",
		"u-001, la imagen se congelaba en la sala 1 hasta las 21:30":           "offered",
		"Customer u-003: video in room 1 has been freezing since 20:15":        "none",
		"Customer u-001: video in room 1 froze at 20:15":                       "none",
		"Customer u-002: video in room 1 has been freezing since 20:15":        "offered",
		"u-002, room 1, since 20:15":                                           "offered",
		"Customer u-001: video in room 1 was freezing until 21:30":             "viewer",
		"Customer u-001: video in room 1 was freezing from 20:15":              "offered",
		"Customer u-001: video in room 1 started freezing at 20:15":            "offered",
	} {
		v, err := d.Ask(t.Context(), text, "", query.Options{At: at(7200)})
		got := "refused"
		if err == nil {
			got = string(v.Side)
		} else if slices.ContainsFunc(apierr.From(err).Choices, func(c apierr.Choice) bool { return c.Episode != nil }) {
			got = "offered"
		}
		if got != want {
			t.Errorf("%q gives %s (%v), want %s", text, got, err, want)
		}
	}
	v := orPanic(d.Ask(t.Context(), "u-001, room 1, since 20:15", "", query.Options{At: at(2000)}))
	if v.Reading.From != at(60) || v.Reading.To != at(2001) {
		t.Errorf("a ticket of 20:45:20 is read as %s", v.Reading.Text)
	}
}

// The viewer's link failed ten minutes before the mail was written.
func TestJustNowIsNotSteeredToAnOlderEpisodeWhileItsReportsAreAwaited(t *testing.T) {
	rooms := meeting{people: 5, senders: 1, seconds: 900, noCameras: true, downlink: map[int]runs{1: {{290, 300}}}}.rooms()
	const mail = "Hello, my video froze just now in room 1.\nThanks,\nu-001"
	if _, err := rooms.Service().Ask(t.Context(), mail, "", query.Options{}); err == nil || len(apierr.From(err).Choices) == 0 {
		t.Errorf("with all reports in, the mail gives %v, and offers no other time", err)
	}
	awaiting := query.New(tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
		a.Watermark = at(850)
		return nil
	}}, rooms.End)
	if v, err := awaiting.Ask(t.Context(), mail, "", query.Options{}); err != nil || v.Status != verdict.Provisional {
		t.Errorf("with reports awaited, the mail gives %+v, %v", v, err)
	}
}

func TestATroubleSinceJustBeforeTheStayIsSoughtInThatStay(t *testing.T) {
	d := meeting{people: 5, senders: 1, seconds: 600, noCameras: true, downlink: map[int]runs{1: {{240, 260}}}}.service()
	v, err := d.Ask(t.Context(), "Customer u-001: video in room 1 has been freezing since 20:05", "", query.Options{At: at(600)})
	if err != nil || v.Side != "viewer" {
		t.Errorf("she joined at 20:12, and gets %+v, %v", v, err)
	}
}

// The viewer's link failed at 20:17, and at 20:52 just before the mail was written.
func TestATimeSinceWhichAllWasWellDoesNotSwallowTheTroubles(t *testing.T) {
	d := meeting{people: 5, senders: 1, seconds: 2500, noCameras: true, downlink: map[int]runs{1: {{300, 360}, {2400, 2410}}}}.service()
	for _, text := range []string{
		"I have been watching room 1 since 20:12 and my video just froze.",
		"Online since 20:12, video froze just now, room 1",
		"My video in room 1 froze just now, for the first time since 20:12.",
		"I haven't had a freeze since 20:12, but room 1 froze just now.",
	} {
		v, err := d.Ask(t.Context(), text, "", query.Options{At: at(2460), Participant: "u-001"})
		if err != nil || v.Start < at(2390) {
			t.Errorf("%q gives %+v, %v", text, v, err)
		}
	}
}

func TestATroubleSinceSomeTimeInUnknownWordsIsNotSetAside(t *testing.T) {
	d := meeting{people: 5, senders: 1, seconds: 2500, noCameras: true, downlink: map[int]runs{1: {{300, 360}, {2400, 2410}}}}.service()
	for _, text := range []string{
		"Nothing works since 20:52. Room 1, meeting at 20:17.",
		"Nothing works since 20:40. Room 1, meeting at 20:17.",
		"The video hasn't been stable since 20:40. Room 1, meeting at 20:17.",
		"It doesn't work well since 20:52. Room 1, meeting at 20:17.",
		"It does not work since 20:52. Room 1, meeting at 20:17.",
		"Nothing is ok since 20:52. Room 1, meeting at 20:17.",
		"Seit 20:40 kein Ton. Raum 1, Termin um 20:17.",
	} {
		v, err := d.Ask(t.Context(), text, "", query.Options{At: at(2460), Participant: "u-001"})
		if err == nil && v.Start < at(2390) {
			t.Errorf("%q gets %+v", text, v)
		}
	}
}
