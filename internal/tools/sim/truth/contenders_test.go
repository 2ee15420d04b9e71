package truth

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

func TestOnlyAnEpisodeThatIsNotDwarfedContends(t *testing.T) {
	const opens = 1_799_000_000_000
	seconds := func(from, to int64) world.Span { return world.Span{From: opens + 1000*from, To: opens + 1000*to} }
	for name, c := range map[string]struct {
		own  []world.Span
		want []string
	}{
		"a short one":               {[]world.Span{seconds(60, 62)}, []string{"relay"}},
		"one of like size":          {[]world.Span{seconds(60, 70)}, []string{"relay", "viewer"}},
		"a much longer one":         {[]world.Span{seconds(60, 100)}, []string{"viewer"}},
		"short ones in one bout":    {[]world.Span{seconds(60, 63), seconds(66, 69), seconds(72, 75)}, []string{"relay", "viewer"}},
		"short ones that lie apart": {[]world.Span{seconds(60, 63), seconds(100, 103), seconds(140, 143)}, []string{"relay"}},
	} {
		host := world.NewPerson(1, report.Session{ID: "s-1", Participant: "u-1", JoinedAt: opens}, "a", opens+200_000)
		viewer := world.NewPerson(2, report.Session{ID: "s-2", Participant: "u-2", JoinedAt: opens}, "b", opens+200_000)
		host.Publish(report.Audio, 50, 33)
		room := &world.Room{Software: world.Captured, Stage: []*world.Person{host}}
		room.Inject(&world.Fault{Site: world.RelayOut, Effect: world.Blackout, Span: seconds(20, 32), Relay: "b"})
		for _, span := range c.own {
			room.Inject(&world.Fault{Site: world.Downlink, Effect: world.Blackout, Span: span, Who: []*world.Person{viewer}})
		}
		var sides []string
		for _, blame := range Contenders(room, []*world.Person{viewer}, seconds(0, 200)) {
			sides = append(sides, blame.Side)
		}
		if !slices.Equal(sides, c.want) {
			t.Errorf("a relay's 12 s beside %s of the viewer's: %v, want %v", name, sides, c.want)
		}
	}
}
