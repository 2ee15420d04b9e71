package incident

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/cborenc"
)

func TestEventsFollowAnIncident(t *testing.T) {
	relay := func(id string, end int64) []Incident { return []Incident{{ID: id, Start: 1000, End: end}} }
	sender := func(viewers int) []Incident {
		return []Incident{{ID: "a", Room: "7731", Start: 1000, Compared: viewers}}
	}
	for name, c := range map[string]struct {
		judgements [][]Incident
		want       string
	}{
		"it opens and ends":      {[][]Incident{relay("a", 0), relay("a", 0), relay("a", 9000), relay("a", 9500)}, "[opened a ended a]"},
		"it is found afterwards": {[][]Incident{relay("a", 9000)}, "[opened a ended a]"},
		"it resumes":             {[][]Incident{relay("a", 9000), relay("a", 0)}, "[opened a ended a opened a]"},
		"it was not so":          {[][]Incident{relay("a", 0), nil, nil}, "[opened a withdrawn a]"},
		"its start moves":        {[][]Incident{relay("a", 0), relay("b", 0)}, "[opened a withdrawn a opened b]"},
		"a small room":           {[][]Incident{sender(49), nil}, "[]"},
		"a room proves large":    {[][]Incident{sender(10), sender(50), sender(40), nil}, "[opened a withdrawn a]"},
	} {
		var records []Record
		var told []string
		for _, judged := range c.judgements {
			var events []Event
			records, events = Replace(records, judged, Audience{LeastRoom: 50})
			for _, e := range events {
				told = append(told, string(e.Type[len("incident."):]), e.Incident.ID)
			}
		}
		if got := fmt.Sprint(told); got != c.want {
			t.Errorf("%s: told %s, want %s", name, got, c.want)
		}
	}
	if _, events := Replace(nil, relay("a", 0), Audience{}); len(events) > 0 {
		t.Errorf("with no webhook there are the events %v", events)
	}
}

func TestARoomsEpisodesBecomeIncidents(t *testing.T) {
	uplink := func(who string, start, end int64, affected int) verdict.Shared {
		return verdict.Shared{Blame: verdict.Blame{Side: verdict.Sender, Cause: verdict.Uplink, Culprit: who}, Start: start, End: end, Affected: affected}
	}
	type episodes = []verdict.Shared
	for name, c := range map[string]struct {
		episodes episodes
		want     []string
	}{
		"two viewers are too few":    {episodes{uplink("a", 35_000, 40_000, 2)}, nil},
		"a lull does not end it":     {episodes{uplink("a", 35_000, 40_000, 3), uplink("a", 44_000, 70_000, 9)}, []string{"a 35000 70000 9"}},
		"a longer one does":          {episodes{uplink("a", 35_000, 40_000, 3), uplink("a", 45_000, 50_000, 9)}, []string{"a 35000 40000 3", "a 45000 50000 9"}},
		"it began in the last slice": {episodes{uplink("a", 20_000, 28_000, 3), uplink("a", 31_000, 50_000, 9)}, nil},
		"four senders share a cause": {episodes{uplink("a", 35_000, 40_000, 5), uplink("b", 35_100, 40_000, 5), uplink("c", 35_200, 40_000, 5), uplink("d", 36_000, 40_000, 5)}, nil},
	} {
		var got []string
		var parts Parts
		own := Case{Subject: Subject{Room: "7731"}, Slice: 1}
		for step := range int64(3) {
			parts = append(parts, RoomParts(own.Step(step-1), c.episodes)...)
		}
		incidents, _ := parts.Incidents(own)
		for _, i := range incidents {
			if got = append(got, fmt.Sprint(i.Culprit, " ", i.Start, " ", i.End, " ", i.Affected)); !StartOf(i.ID).Contains(i.Start) {
				t.Errorf("%s: the id %s does not say that it starts at %d", name, i.ID, i.Start)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAVerdictNamesAnOpenIncidentOnlyAsFarAsItWasJudged(t *testing.T) {
	blame := verdict.Blame{Side: verdict.Sender, Culprit: "u-1"}
	open := []Incident{{ID: "first", Blame: blame, Start: 100_000, Through: 104_000}}
	for start, want := range map[int64]string{100_200: "first", 108_500: "first", 109_000: "", 140_000: ""} {
		if got := Behind(&verdict.Verdict{Blame: blame, Start: start, End: start + 4000}, open); got != want {
			t.Errorf("an episode from %d names %q, want %q", start, got, want)
		}
	}
	beforeVersion3 := []Incident{{ID: "first", Blame: blame, Start: 100_000}}
	for start, want := range map[int64]string{100_200: "first", 140_000: ""} {
		if got := Behind(&verdict.Verdict{Blame: blame, Start: start, End: start + 4000}, beforeVersion3); got != want {
			t.Errorf("without Through, an episode from %d names %q, want %q", start, got, want)
		}
	}
	var stored Incident
	if err := cborenc.Unmarshal(cborenc.Marshal(&open[0]), &stored); err != nil || stored != open[0] {
		t.Errorf("it is stored as %+v: %v", stored, err)
	}
}

func TestErasingARoomWithdrawsWhatAWebhookTakesToBeOpen(t *testing.T) {
	of := func(id string, end int64) Incident {
		return Incident{ID: id, Blame: verdict.Blame{Side: verdict.Sender, Culprit: "u-1"}, Room: "7731", End: end, Sentence: "Sender u-1 in room 7731"}
	}
	records := []Record{{of("open", 0), true}, {of("ended", 9), true}, {of("small", 0), false}, {of("untold", 9), true}, {of("end untold", 9), true}}
	undelivered := []Event{{Type: Opened, Incident: of("untold", 0)}, {Type: Ended, Incident: of("untold", 9)}, {Type: Ended, Incident: of("end untold", 9)}}
	var withdrawn []string
	for _, e := range Retract(records, undelivered) {
		if withdrawn = append(withdrawn, e.Incident.ID); e.Type != Withdrawn || strings.ContainsAny(e.Incident.Room+e.Incident.Culprit+e.Incident.Sentence, "17") {
			t.Errorf("got %+v", e)
		}
	}
	if !slices.Equal(withdrawn, []string{"untold", "end untold", "open"}) {
		t.Errorf("withdrawn: %q", withdrawn)
	}
}
