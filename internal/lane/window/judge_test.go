package window

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// plainVote is the rule for a lost stream, one case after another. It is 0 for a session that has no vote.
func plainVote(j *judge, t traces, unsent Ticks) vote {
	seen := t.watched & j.Core
	need := max(1, min(j.Need, (seen.Len()+1)/2))
	heavy, touched := t.heavy.widen(j.Slack)&seen, t.touched.widen(j.Slack)&seen
	opened := j.Opening == 0 || j.Opening&^t.watched != 0 || j.Opening&touched != 0
	class := Clean
	switch hit := heavy.Len() >= need; {
	case hit && opened && t.sharp&j.Lead != 0:
		class = Already
	case hit && opened:
		class = Together
	case hit:
		class = Later
	case seen == 0 || !j.vouches((t.watched&j.vouching(unsent)).Len(), j.vouching(unsent)):
		return 0
	case touched.Len() >= need && opened:
		class = Grazed
	case touched != 0:
		class = Partly
	}
	if hit := t.touched & j.Core; class >= Grazed && 4*(t.starved&hit).Len() >= max(1, hit.Len()) {
		return 1<<class | 1<<starvedCounter
	}
	return 1 << class
}

// Sessions that reported throughout share what follows from that, and those with gaps must not.
func TestTheJudgeKeepsToThePlainRule(t *testing.T) {
	dice, met := rand.New(rand.NewPCG(3, 6)), map[vote]bool{}
	run := func() Ticks { return (1<<dice.IntN(40) - 1) << dice.IntN(48) }
	for range 2000 {
		p := Probe{Core: run(), Lead: run(), Need: dice.IntN(12), Slack: dice.IntN(3)}
		p.Opening = p.Core &^ (p.Core << dice.IntN(4))
		j, idle := &judge{Probe: &p, legend: newLegend(nil), whole: ^Ticks(0), around: p.Core.widen(p.Slack)}, run()*Ticks(dice.IntN(2))
		j.legend.subscriptions = lengthened(j.legend.subscriptions, 2)
		j.legend.subscriptions[1].tracks, j.tracks = []track{0}, []watchedTrack{{match: same, vouched: true, idle: idle}}
		j.kinds = []kinds{allKinds}
		for range 20 {
			reported, touched := ^(run() * Ticks(dice.IntN(2))), run()
			heavy := touched &^ run()
			sharp, starved := heavy&run(), touched&run()
			s := story{view: view{subscription: 1}, reported: pageTicks{reported}}
			if touched != 0 {
				s.trails = []trail{{touched: pageTicks{touched}, grades: grades{pageTicks{heavy}, pageTicks{sharp}, pageTicks{starved}}}}
			}
			watched := reported &^ idle
			v := plainVote(j, traces{watched: watched, touched: touched & watched, heavy: heavy & watched, sharp: sharp & watched, starved: starved & watched}, idle)
			met[v] = true
			casts, status := []cast{castOf(0, v)}, spared
			if v == 0 {
				casts, status = nil, leftOut
			} else if v&(1<<Later|1<<Already|1<<Together) != 0 {
				status = affected
			}
			var found fared
			j.judge(&s, 0, &found)
			if !slices.Equal(j.casts, casts) || max(found.status, leftOut) != status {
				t.Fatalf("%+v in %+v has casts %v and status %d, not %v and %d", s, p, j.casts, found.status, casts, status)
			}
		}
	}
	// There are six classes, four of them starved too, and no vote.
	if len(met) != 11 {
		t.Errorf("the votes were only %v", met)
	}
}
