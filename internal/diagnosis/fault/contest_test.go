package fault

import (
	"fmt"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

func seconds(from, to float64) clock.Span {
	return clock.Span{From: int64(1000 * from), To: int64(1000 * to)}
}

func lost(sender string, from, to float64) episode.Loss {
	return episode.Loss{Stream: window.Stream{From: sender}, Span: seconds(from, to)}
}

func TestEachLossGoesToTheFaultWithTheBestGround(t *testing.T) {
	uplink, relay := Fault{Span: seconds(50, 60), Senders: []string{"host"}}, Fault{Span: seconds(30, 90), Relay: "a"}
	claimed := func(f Fault, participant, relay string, alone bool) Fault {
		f.Claims = []Claim{{Participant: participant, Feed: Feed{"host", relay}, Span: seconds(50, 60), Alone: alone}}
		return f
	}
	hint := lost("host", 58, 59)
	hint.Hint = true
	for name, c := range map[string]struct {
		faults []Fault
		loss   episode.Loss
		want   string
	}{
		"no fault":                                {nil, lost("host", 50, 60), "50-60:-1"},
		"another sender's fault":                  {[]Fault{uplink}, lost("sam", 50, 60), "50-60:-1"},
		"another relay's fault":                   {[]Fault{{Span: relay.Span, Relay: "b"}}, lost("host", 50, 60), "50-60:-1"},
		"another relay's fault, which has a feed": {[]Fault{{Span: relay.Span, Relay: "b", Feeds: []Feed{{"host", "a"}}}}, lost("host", 50, 60), "50-60:0"},
		"the briefer of two":                      {[]Fault{relay, uplink}, lost("host", 45, 60), "45-50:0 50-60:1"},
		"a neighbour's ticket":                    {[]Fault{claimed(relay, "bob", "a", false), uplink}, lost("host", 50, 60), "50-60:0"},
		"a ticket on another relay":               {[]Fault{claimed(relay, "bob", "b", false), uplink}, lost("host", 50, 60), "50-60:1"},
		"their own ticket":                        {[]Fault{claimed(uplink, "bob", "a", false), claimed(relay, "anna", "a", false)}, lost("host", 50, 60), "50-60:1"},
		"a neighbour's own trouble":               {[]Fault{claimed(Fault{Span: uplink.Span}, "bob", "a", true)}, lost("host", 50, 60), "50-60:-1"},
		"the wait for a key frame":                {[]Fault{uplink}, lost("host", 50, 63.5), "50-60:0 60-63.5:0"},
		"trouble that goes on":                    {[]Fault{uplink}, lost("host", 50, 70), "50-60:0 60-70:-1"},
		"trouble that only follows":               {[]Fault{uplink}, lost("host", 60, 63), "60-63:-1"},
		"a hint in a fault":                       {[]Fault{uplink}, hint, "58-59:0"},
		"a hint alone":                            {nil, hint, ""},
	} {
		var got []string
		anna := &Viewer{Participant: "anna", Stints: []Stint{{seconds(0, 100), "a"}}}
		for _, s := range NewContest(c.faults).Divide(anna, []episode.Loss{c.loss}) {
			got = append(got, fmt.Sprintf("%g-%g:%d", float64(s.Span.From)/1000, float64(s.Span.To)/1000, s.Fault))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}
