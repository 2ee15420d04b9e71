package window

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// A report that begins after the ruler dates a freeze back into it, and is the only one of its set to have that stream.
func TestAFreezeThatIsDatedBackCountsInWhicheverSetItIs(t *testing.T) {
	core := clock.Span{From: epoch + 30_000, To: epoch + 35_000}
	p := probeOf(core)
	p.Ruler = NewRuler(core, 0, 0, clock.Always)
	p.Core, p.Opening, p.Lead, p.Need = p.Ruler.Ticks(core), 0, 0, 1
	frozen := received(hostCam, 0)
	frozen.FreezeMs = report.N(3000)
	dark := frozen
	dark.Packets = report.N(0)
	for name, c := range map[string]struct {
		others  []entry
		at      clock.Placement
		telling report.Received
	}{
		"in a room of many tracks":       {inventor(200, 100), clock.Placement{End: p.Ruler.Span.To + 2000, Err: 20}, frozen},
		"as far as any is, in an outage": {nil, clock.Placement{End: p.Ruler.Span.To + 8000, Err: 3500}, dark},
	} {
		ask := func(sets int) *Answer {
			var l testLane
			for i := range c.others {
				l.add(t, i%max(1, sets-1), &c.others[i])
			}
			for end := core.From - 2000; end <= core.To+1000; end += 1000 {
				l.add(t, 0, &entry{"viewer", clock.Placement{End: end, Err: 20}, report.Report{Relay: "a", Received: []report.Received{received(hostCam, 0)}}})
			}
			l.add(t, sets-1, &entry{"viewer", c.at, report.Report{Relay: "a", Received: []report.Received{c.telling}}})
			return Ask(&Query{Probes: []Probe{p}}, &l.roster, l.sets)
		}
		if diff := cmp.Diff(ask(1), ask(8), equalAnswers); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}
