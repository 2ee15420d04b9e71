package placement

import (
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

func TestAChangeThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	m := Genesis(founders(5, 1), 12)
	m.Settings = FirstSettings(Settings{}, Settings{})
	keep := func(d time.Duration) Change {
		return Change{Action: Configure, Settings: Settings{Retention: d}, DeleteOlder: true, Seen: m.Version}
	}
	do := func(a Action) Change { return Change{Action: a, Addr: m.Nodes[0].Addr, Seen: m.Version} }
	for name, c := range map[string]struct{ held, later Change }{
		"a longer retention":    {keep(time.Hour), keep(30 * 24 * time.Hour)},
		"the present retention": {keep(time.Hour), keep(DefaultRetention)},
		"a resume":              {do(Remove), do(Resume)},
		"a drain":               {do(Resume), do(Drain)},
	} {
		after := apply(t, m, c.later).Next()
		if next, err := after.Apply(c.held); !apierr.Is(err, apierr.Conflict) {
			t.Errorf("after %s, the earlier change gave %v, %v", name, next, err)
		}
		if next, err := after.Apply(c.later); err != nil || next.Settings != after.Settings || !slices.Equal(next.Nodes, after.Nodes) {
			t.Errorf("a second copy of %s gave %v, %v", name, next, err)
		}
		// What the cluster does by itself stands in no change's way.
		apply(t, apply(t, m.Next(), Change{Action: Join, Addr: "new:7700"}), c.held)
	}
}

func TestACallOffCountsThoughItsSenderIsBehind(t *testing.T) {
	m := Genesis(founders(5, 1), 12)
	m.Settings = FirstSettings(Settings{}, Settings{})
	callOff := Change{Action: Configure, Settings: Settings{Retention: DefaultRetention}, Seen: m.Version}
	m = apply(t, m, Change{Action: Drain, Addr: m.Nodes[0].Addr, Seen: m.Version})
	held := Change{Action: Configure, Settings: Settings{Retention: time.Hour}, DeleteOlder: true, Seen: m.Version}
	next, err := m.Apply(callOff)
	if next == nil || err != nil {
		t.Fatalf("the call-off gave %v, %v", next, err)
	}
	if next, err := next.Apply(held); !apierr.Is(err, apierr.Conflict) {
		t.Errorf("the held change gave %v, %v", next, err)
	}
}
