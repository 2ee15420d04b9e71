package window

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// plainAnswer is what scans and rasters must answer. It judges each session alone, from that session's own intervals,
// and adds up the findings in maps. It joins no tracks, keeps nothing, and does not know MaxWitnessTracks.
func plainAnswer(p *Probe, r *roster.Roster, sets []*summary.Set) *ProbeAnswer {
	l, mappings := newLegend(new(relayNames)), make([]mapping, len(sets))
	for i, s := range sets {
		l.extend(&mappings[i], s, nil)
	}
	j, sum := newJudge(p, l), plainSum{outcomes: map[[3]string]Outcome{}, turnouts: map[string]Turnout{}}
	defer j.release()
	sum.Limit = max(0, p.Witnesses)
	for _, slot := range r.ByID() {
		var found fared
		j.judge(plainStory(p, slot, l, sets, mappings), 0, &found)
		if found.status != absent && r.ID(slot) != p.Skip {
			sum.count(j, &found, r, slot)
		}
	}
	sum.Outcomes, sum.Turnouts = slices.Collect(maps.Values(sum.outcomes)), slices.Collect(maps.Values(sum.turnouts))
	sortBy(sum.Outcomes, compareOutcomes)
	sortBy(sum.Turnouts, compareTurnouts)
	sortBy(sum.Sources, compareSources)
	sum.Sources = slices.Compact(sum.Sources)
	return &sum.ProbeAnswer
}

// plainStory has a stint for each run, and a trail for each mark.
func plainStory(p *Probe, slot uint32, l *legend, sets []*summary.Set, mappings []mapping) *story {
	s := new(story)
	for i, set := range sets {
		set.Watching.OfSession(slot, p.Ruler.Span, func(run *summary.Interval) {
			if run.ReadBy(p.reads()) {
				s.stints = append(s.stints, stint{l.viewOfShape(&mappings[i], set, &set.Shapes[run.ID]), pageTicks{p.Ruler.Ticks(run.Span())}})
			}
		})
		set.Marks.OfSession(slot, p.Ruler.Span, func(mark *summary.Interval) {
			t := trail{track: mappings[i].tracks[mark.ID], quiet: mark.Traits.Sign() == symptom.Quiet, touched: pageTicks{p.Ruler.Ticks(mark.Span())}}
			if mark.Traits.Sign() != symptom.Light {
				t.heavy = t.touched
			}
			if mark.Traits&summary.Vague == 0 {
				t.sharp = t.heavy
			}
			if mark.Traits&summary.Starved != 0 {
				t.starved = t.touched
			}
			if mark.ReadBy(p.reads()) {
				s.trails = append(s.trails, t)
			}
		})
	}
	slices.SortFunc(s.trails, func(a, b trail) int { return int(a.track) - int(b.track) })
	return s
}

type plainSum struct {
	ProbeAnswer
	outcomes map[[3]string]Outcome
	turnouts map[string]Turnout
}

func (sum *plainSum) count(j *judge, f *fared, r *roster.Roster, slot uint32) {
	relay, by := j.legend.relays.list()[f.relay], ""
	if slices.Contains(j.Named, r.Participant(slot)) {
		by = r.Participant(slot)
	}
	for _, one := range j.casts {
		from := j.legend.senders.list[one.sender()]
		o := sum.outcomes[[3]string{from, relay, by}]
		o.From, o.Relay, o.By = from, relay, by
		for class := range o.Classes {
			o.Classes[class] += int(one.vote() >> class & 1)
		}
		o.Starved += int(one.vote() >> starvedCounter & 1)
		o.Silent += int(one.vote() >> silentCounter & 1)
		sum.outcomes[[3]string{from, relay, by}] = o
	}
	for tick := range sum.All {
		sum.All[tick] += int32(f.hit >> tick & 1)
		sum.Near[tick] += int32(f.hit>>tick&1) * int32(bit(relay == j.Near))
	}
	if f.sends {
		sum.Sources = append(sum.Sources, Source{r.Participant(slot), relay})
	}
	if f.status < spared {
		return
	}
	if f.status == affected && int(f.onset) < len(sum.Onsets) {
		sum.Onsets[f.onset]++
	}
	one := Turnout{relay, 1, int(bit(f.status == affected)), int(bit(f.sequel == moved)), int(bit(f.sequel == stayed))}
	sum.turnouts[relay] = one.Plus(sum.turnouts[relay])
	sum.Sum.Add(r.Hash(slot), f.status == affected)
	if len(sum.Witnesses) < sum.Limit {
		sum.Witnesses = append(sum.Witnesses, witness(r, slot, f.status))
	}
	if by != "" {
		sum.Named = append(sum.Named, witness(r, slot, f.status))
	}
}
