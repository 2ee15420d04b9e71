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

func TestACopyOfAChangeThatWasMadeSucceedsAndAltersNothing(t *testing.T) {
	m := Genesis(founders(5, 1), 12)
	m.Settings = FirstSettings(Settings{}, Settings{})
	node, heir := m.Nodes[0].Addr, m.Nodes[1].Addr
	keep := func(d time.Duration) Change { return Change{Action: Configure, Settings: Settings{Retention: d}} }
	for name, c := range map[string]struct{ made, later Change }{
		"a drain":       {Change{Action: Drain, Addr: node}, Change{Action: Resume, Addr: node}},
		"a resume":      {Change{Action: Resume, Addr: node}, Change{Action: Remove, Addr: node}},
		"a replacement": {Change{Action: Replace, Addr: node, Heir: heir}, Change{Action: Drain, Addr: heir}},
		"a setting":     {keep(2 * DefaultRetention), keep(3 * DefaultRetention)},
	} {
		c.made.ID, c.made.Seen = 1, m.Version
		after := apply(t, m, c.made)
		for c.later.ID = 2; c.later.ID <= madeKept; c.later.ID++ {
			after = apply(t, after, c.later)
		}
		if next, err := after.Apply(c.made); next != nil || err != nil {
			t.Errorf("a copy of %s gave %v, %v", name, next, err)
		}
		if kept := len(apply(t, after, c.later).Made); kept != madeKept {
			t.Errorf("the map keeps %d ids", kept)
		}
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

func TestAChangeWithoutAVersionUndoesNoRecentOneThatHadOne(t *testing.T) {
	const now, month = 1_799_093_520_000, 30 * 24 * time.Hour
	m := Genesis(founders(5, 1), 12)
	m.Settings = FirstSettings(Settings{}, Settings{})
	set := func(s Settings) Change { return Change{Action: Configure, Settings: s, DeleteOlder: true} }
	keep := func(d time.Duration) Change { return set(Settings{Retention: d}) }
	do := func(a Action, node int) Change { return Change{Action: a, Addr: m.Nodes[node].Addr} }
	for name, c := range map[string]struct {
		later, held Change
		guessed     bool // the later one too
		after       time.Duration
		refused     bool
	}{
		"a shorter retention":      {later: keep(time.Hour), held: keep(month), refused: true},
		"a call-off":               {later: keep(DefaultRetention), held: keep(month), after: heldFor, refused: true},
		"a lateness":               {later: set(Settings{Lateness: time.Hour}), held: set(Settings{Lateness: time.Second}), refused: true},
		"a lane size":              {later: set(Settings{LaneSize: 9}), held: set(Settings{LaneSize: 8}), refused: true},
		"a resume":                 {later: do(Resume, 0), held: do(Remove, 0), refused: true},
		"the same again":           {later: keep(time.Hour), held: keep(time.Hour)},
		"another setting":          {later: set(Settings{LaneSize: 9}), held: keep(month)},
		"another node":             {later: do(Resume, 0), held: do(Remove, 1)},
		"long after":               {later: keep(DefaultRetention), held: keep(month), after: heldFor + time.Second},
		"two of an earlier client": {later: keep(DefaultRetention), held: keep(month), guessed: true},

		"a longer retention":            {later: keep(month), held: keep(time.Hour), refused: true},
		"a longer one without one":      {later: keep(month), held: keep(time.Hour), guessed: true, refused: true},
		"a longer one, long before":     {later: keep(month), held: keep(time.Hour), after: month, refused: true},
		"no change of retention at all": {later: do(Resume, 0), held: keep(time.Hour), refused: true},
	} {
		c.later.Seen, c.later.Guessed, c.later.Now = m.Version, c.guessed, now
		after := apply(t, m, c.later)
		after = apply(t, after, Change{Action: Drain, Addr: m.Nodes[4].Addr, Seen: after.Version, Now: now})
		c.held.Seen, c.held.Guessed, c.held.Now = after.Version, true, now+c.after.Milliseconds()
		if _, err := after.Apply(c.held); (err != nil) != c.refused {
			t.Errorf("after %s, the change without a version gives %v", name, err)
		}
	}
}

func TestADrainedNodeCanBeRemovedWithoutAVersion(t *testing.T) {
	for name, c := range map[string]struct {
		decided []Action
		then    Action
		refused bool
	}{
		"a removal":                      {[]Action{Drain}, Remove, false},
		"a replacement":                  {[]Action{Drain}, Replace, false},
		"a removal after a second drain": {[]Action{Drain, Resume, Drain}, Remove, false},
		"a resume":                       {[]Action{Drain}, Resume, true},
		"a removal after a resume":       {[]Action{Drain, Resume}, Remove, true},
		"a removal that was called off":  {[]Action{Remove, Drain, Drain}, Remove, true},
		"a drain after a removal":        {[]Action{Remove}, Drain, true},
	} {
		m := Genesis(founders(5, 1), 12)
		for _, action := range c.decided {
			m = apply(t, m, Change{Action: action, Addr: m.Nodes[0].Addr, Seen: m.Version})
		}
		if _, err := m.Apply(Change{Action: c.then, Addr: m.Nodes[0].Addr, Heir: m.Nodes[1].Addr, Seen: m.Version, Guessed: true}); (err != nil) != c.refused {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
