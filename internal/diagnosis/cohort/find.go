package cohort

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

const (
	// LongestScope is the most seconds that one search looks at, as each is a bit of a word.
	LongestScope = 63

	// A fault hits leastPeople members for leastSeconds. Fewer or briefer is private trouble.
	leastPeople, leastSeconds = 5, 2
	// A session was hit if it was in trouble in one of every hitShare seconds of a run. A capped link has good seconds too.
	hitShare = 3
	// A run is the seconds in which runPercent of the members were in trouble. Its core has corePercent of its worst second's.
	runPercent, corePercent = 20, 70
	// lullSeconds without trouble end a run.
	lullSeconds = 5

	// A browser whose checks go unanswered calls itself disconnected after givesUpSeconds. Until then, a dead uplink leaves no mark.
	givesUpSeconds = 5

	// restSeconds beside a core are more than its edges and the wait for a picture.
	restSeconds = 8
	// These bound a search, whatever tags a platform sets: the cohorts whose course is followed, the trials in a round, and the cohorts convicted.
	mostCourses, mostTrials, mostCohorts = 2048, 24, 4
)

// Ask puts a question to all the marks that there are.
type Ask func(*Question) (*Answer, error)

// Finding is the cohorts' faults in a scope.
type Finding struct {
	Faults []Fault
	// Unproven has the runs in which a cohort was hit as its own fault would hit it, but too many others were hit to tell.
	Unproven []Trial `cbor:",omitempty"`
	// Marks, Late and Erased are as in an Answer.
	Marks, Late, Erased int
}

// Find returns the faults in a scope. Once a cohort is convicted, the search starts again without its members.
// So a tag that only goes together with it is cleared, and a second fault at the same time is still found.
// Last, it looks in the same way at what was sent, since a fault of uplinks alone hits viewers whatever their own tags.
func Find(scope Scope, ask Ask) (*Finding, error) {
	found := new(Finding)
	counting := func(q *Question) (*Answer, error) {
		a, err := ask(q)
		if err == nil {
			found.Marks, found.Late, found.Erased = max(found.Marks, a.Marks), max(found.Late, a.Late), max(found.Erased, a.Erased)
		}
		return a, err
	}
	earlier := map[Trial]int{}
	for q := (Question{Scope: scope}); len(q.Without) < mostCohorts; {
		faults, unproven, err := convictOne(q, counting, earlier)
		if err != nil {
			return nil, err
		}
		if len(faults) > 0 {
			found.Faults, q.Without = append(found.Faults, faults...), append(q.Without, faults[0].ID)
			continue
		}
		for _, c := range unproven {
			found.Unproven = append(found.Unproven, Trial{c.ID, c.tried})
		}
		// A control convicts only by marks that are votes too, and those of senders are not. They can still leave a doubt.
		if scope.Relayed {
			doubts, err := soleSenders(q, unproven, counting)
			if err != nil {
				return nil, err
			}
			found.Faults = append(found.Faults, doubts...)
		}
		if q.Senders || scope.Relayed {
			break
		}
		q.Senders = true
		clear(earlier)
	}
	return found, nil
}

// convictOne returns the faults of the cohort that best explains who was hit, or else the runs that are unproven.
// It notes in earlier how many members were hit in each trial that was proven, for the rounds that follow.
func convictOne(q Question, ask Ask, earlier map[Trial]int) (_ []Fault, unproven []conviction, _ error) {
	accused, err := suspects(q, ask)
	if len(accused) == 0 {
		return nil, nil, err
	}
	for _, s := range accused {
		q.Trials = append(q.Trials, s.Trial)
	}
	answer, err := ask(&q)
	if err != nil {
		return nil, nil, err
	}
	var convicted []conviction
	for i, s := range accused {
		c, guilty := try(s.Trial, &answer.Turnouts[i])
		if guilty {
			earlier[s.Trial] = c.Affected
		}
		if guilty || c.stillStands(earlier[s.Trial]) {
			c.Sequel = c.Harm&Dark != 0 && !s.sudden
			if q.Senders {
				c.Harm |= Sending
			}
			if q.Senders && c.Harm&Dark != 0 {
				c.Run.First = max(q.Seconds.First, c.Run.First-givesUpSeconds)
			}
			convicted = append(convicted, c)
		} else if c.widespread {
			unproven = append(unproven, c)
		}
	}
	if len(convicted) == 0 {
		return nil, unproven, nil
	}
	best := slices.MinFunc(convicted, func(a, b conviction) int {
		return cmp.Or(cmp.Compare(b.claim(), a.claim()), cmp.Compare(a.Compared, b.Compared), cmp.Compare(a.ID, b.ID))
	})
	return runsOf(slices.DeleteFunc(convicted, func(c conviction) bool { return c.ID != best.ID })), nil, nil
}

// stillStands reports whether a trial that an earlier round proved, with so many members hit, holds without the cohorts convicted since.
// Those explain nothing of it if next to none of its victims were theirs. They were only its spared witnesses, whose word still counts.
func (c *conviction) stillStands(affectedThen int) bool {
	return affectedThen > 0 && c.weight > 0 && 100*c.Affected >= (100-privatePercent)*affectedThen
}

// claim ranks convictions. Tags can have nearly the same members, and one person's private trouble should not decide between them.
// So a network or a release, which fails far more often than a country does, starts with as much weight as one or two people give.
func (c *conviction) claim() float64 {
	const headStart = 8
	if c.Tag == NetworkTag || c.Tag == AppTag {
		return c.weight + headStart
	}
	return c.weight
}

// runsOf keeps, of one cohort's convictions that overlap, the longest that is nearly as sure as any.
// A run that is much less sure than its core has been lengthened by another fault.
func runsOf(convicted []conviction) (faults []Fault) {
	slices.SortStableFunc(convicted, func(a, b conviction) int { return b.Run.Len() - a.Run.Len() })
	for _, c := range convicted {
		surer := func(o conviction) bool { return o.Run.Intersect(c.Run).Len() > 0 && o.weight > 2*c.weight }
		overlaps := func(f Fault) bool { return f.Run.Intersect(c.Run).Len() > 0 }
		if !slices.ContainsFunc(convicted, surer) && !slices.ContainsFunc(faults, overlaps) {
			faults = append(faults, c.Fault)
		}
	}
	return faults
}

// suspects asks the two cheap rounds, and returns the runs in which much of a cohort was in trouble.
func suspects(q Question, ask Ask) ([]suspect, error) {
	survey, err := ask(new(q))
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(survey.Troubled, func(_ ID, sessions int) bool { return sessions < leastPeople })
	ids := slices.SortedFunc(maps.Keys(survey.Troubled), func(a, b ID) int { return cmp.Or(survey.Troubled[b]-survey.Troubled[a], cmp.Compare(a, b)) })
	if len(ids) == 0 {
		return nil, nil
	}
	q.Courses = ids[:min(len(ids), mostCourses)]
	answer, err := ask(&q)
	if err != nil {
		return nil, err
	}
	var all []suspect
	for i, id := range q.Courses {
		all = append(all, answer.Courses[i].suspects(id, q.Scope)...)
	}
	slices.SortStableFunc(all, func(a, b suspect) int { return cmp.Compare(b.rank, a.rank) })
	return all[:min(len(all), mostTrials)], nil
}

type suspect struct {
	Trial
	// rank grows with how many were in trouble, and faster with their share.
	rank int64
	// sudden says that the members were there, and mostly well, just before the run.
	sudden bool
}

// suspects returns the runs of a course, their cores, and what lies beside those.
// Another fault that hits members and others alike can lengthen a run, or be its core.
func (c *Course) suspects(id ID, scope Scope) (all []suspect) {
	troubled, percent := c.Troubled[RollSeconds:], make([]int64, scope.Seconds.Len())
	var members int64
	for i, answered := range c.Roll {
		members += int64(answered)
		if at := i - RollSeconds; at >= 0 {
			members -= int64(c.Roll[at])
			percent[at] = min(100, 100*int64(troubled[at])/max(members, 2*leastPeople))
		}
	}
	add := func(first, next, onset int) {
		trial := Trial{id, relayvote.Seconds{First: scope.Seconds.First + int64(first), Next: scope.Seconds.First + int64(next)}}
		people, worst := int64(slices.Max(troubled[first:next])), slices.Max(percent[first:next])
		known := slices.ContainsFunc(all, func(s suspect) bool { return s.Trial == trial })
		if next-first >= leastSeconds && people >= leastPeople && worst >= leastPercent && !known {
			all = append(all, suspect{trial, people * worst * worst, c.beginsAt(RollSeconds+onset, people)})
		}
	}
	for _, run := range stretches(percent, runPercent) {
		add(run[0], run[1], run[0])
		within, rest := percent[run[0]:run[1]], run[0]
		for _, core := range stretches(within, slices.Max(within)*corePercent/100) {
			first, next := run[0]+core[0], run[0]+core[1]
			add(first, next, first)
			if first-rest >= restSeconds {
				add(rest, first, run[0])
			}
			rest = next
		}
		if run[1]-rest >= restSeconds {
			add(rest, run[1], run[0])
		}
	}
	return all
}

// beginsAt reports whether the trouble of so many people began at an index. It did not if they only joined then.
func (c *Course) beginsAt(first int, people int64) bool {
	const onsetSeconds = 3
	var present int64
	for _, answered := range c.Roll[max(0, first-onsetSeconds-RollSeconds) : first-onsetSeconds] {
		present += int64(answered)
	}
	return 2*present >= people && 2*int64(c.Troubled[first-onsetSeconds]) < people
}

// stretches returns the first and the next index of each stretch of values that reach a level, with no lull in it.
func stretches(values []int64, level int64) (all [][2]int) {
	for i, value := range values {
		switch last := len(all) - 1; {
		case value < level:
		case last >= 0 && i-all[last][1] < lullSeconds:
			all[last][1] = i + 1
		default:
			all = append(all, [2]int{i, i + 1})
		}
	}
	return all
}

// Proves returns the faults of a finding in a scope that account for unproven runs of a neighbouring scope.
// A fault that reaches the scope's edge is taken to go on for as long as such a run does.
func (f *Finding) Proves(scope Scope, unproven []Trial) (faults []Fault) {
	for _, fault := range f.Faults {
		seen, proves := fault.Run, false
		for _, t := range unproven {
			if t.Cohort != fault.ID || t.Run.Intersect(seen).Len() == 0 {
				continue
			}
			proves = true
			if seen.First == scope.Seconds.First {
				fault.Run.First = min(fault.Run.First, t.Run.First)
			}
			if seen.Next == scope.Seconds.Next {
				fault.Run.Next = max(fault.Run.Next, t.Run.Next)
			}
		}
		if proves {
			faults = append(faults, fault)
		}
	}
	return faults
}
