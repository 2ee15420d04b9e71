package mix

import (
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
)

// Twist makes one thing far more common than a real storm has it, to show what that thing costs.
type Twist string

// The twists.
const (
	// Unsynced viewers send no time exchanges.
	Unsynced Twist = "unsynced"
	// Gaps has viewers lose a few reports about every two minutes, and not say so.
	Gaps Twist = "gaps"
	// Steps has viewers' clocks jump once, by up to a minute.
	Steps Twist = "steps"
	// Tabs has viewers put the tab in the background for minutes, where it reports once a minute.
	Tabs Twist = "tabs"
	// Consoles changes no viewer. It is for whoever asks the tickets.
	Consoles Twist = "consoles"
)

// Twists lists them.
var Twists = []Twist{Unsynced, Gaps, Steps, Tabs, Consoles}

// TwistedPermille is how many have a twist.
const TwistedPermille = 300

// LongestStep is the most that a clock jumps, in ms.
const LongestStep = 60_000

// apply has dice of its own, so that the storm is otherwise the same as with no twist.
func (t Twist) apply(p *world.Person) {
	d := p.Key.Named("twist").Roll()
	if !d.Chance(TwistedPermille) {
		return
	}
	switch t {
	case Unsynced:
		p.Clock.Unsynced = true
	case Gaps:
		for at := p.JoinedAt + d.Between(10_000, 120_000); at < p.Leaves; at += d.Between(60_000, 180_000) {
			p.Spells = append(p.Spells, world.Spell{Kind: world.Dropping, Span: lasting(d, at, 1000, 4000)})
		}
	case Steps:
		p.Clock.StepAt, p.Clock.StepBy = anyTimeIn(d, p.Stay()), dice.Pick[int64](d, -1, 1)*d.Between(500, LongestStep)
	case Tabs:
		p.Spells = append(p.Spells, world.Spell{Kind: world.Throttled, Span: lasting(d, anyTimeIn(d, p.Stay()), 120_000, 600_000)})
	}
}
