package query

import (
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/storage/recording"
)

// A relay's control also asks whether a cohort failed then. That bears on the digest, so it cannot come from the incidents,
// which are judged at their own pace and read further than a verdict may. It has searches of its own, at fixed steps,
// so that tickets can share them and an export can carry them all.

const (
	// A search is for cohortStep seconds, and looks so many before and after them.
	cohortStep, beforeStep, afterStep = 10, 4, 6
	// mostSteps from an episode's start are searched.
	mostSteps = 3
	// openingSeconds of an episode show what began it, though reports straddle its start.
	openingSeconds = 6
)

func scopeOfStep(step int64) cohort.Scope {
	return cohort.Scope{Seconds: relayvote.Seconds{First: step*cohortStep - beforeStep, Next: (step+1)*cohortStep + afterStep}, Relayed: true}
}

// cohortsFor returns nil for a ticket of somebody without tags, so that a platform which sets none pays nothing.
// Only their sessions of the verdict's own time count, as an earlier one may rest or expire while the verdict stands.
func (d *Service) cohortsFor(h *hearing) Cohorts {
	tagged := func(a scan.Packed) bool {
		return a.Session.Participant == h.participant && a.Session.Tags != "" && isOfTime(&a, rules.Reads(h.span))
	}
	if h.participant != "" && !slices.ContainsFunc(h.first.Accounts, tagged) {
		return nil
	}
	return d.cohorts
}

// scopesOf returns, in order, the searches that a relay's control may need.
func (o *others) scopesOf(q relayvote.Question) (scopes []cohort.Scope) {
	allowed, episode := relayvote.Question{Episode: o.reads}.Reads(o.reads), relayvote.SecondsOver(q.Episode)
	first, covered := episode.First/cohortStep, episode.First
	for step := first; q.Relay != "" && step < first+mostSteps && covered < episode.Next; step++ {
		if scope := scopeOfStep(step); scope.Reads().Intersect(allowed) == scope.Reads() {
			scopes, covered = append(scopes, scope), scope.Seconds.Next
		}
	}
	return scopes
}

// heedCohorts corrects a relay's control by the cohorts' faults in the same seconds.
func (o *others) heedCohorts(q relayvote.Question, control relayvote.Control) relayvote.Control {
	if !o.searchesCohorts() || q.Relay == "" {
		return control
	}
	episode := relayvote.SecondsOver(q.Episode)
	var now, then []cohort.Bearings
	var late, erased int
	searched := relayvote.Seconds{First: episode.First}
	for _, scope := range o.scopesOf(q) {
		found, firstClosed, err := o.searchCohorts(scope, q.Relay)
		if err != nil {
			o.gap = err
			return control
		}
		now, then, searched.Next = append(now, bearingsIn(found)...), append(then, bearingsIn(firstClosed)...), scope.Seconds.Next
		late, erased = max(late, found.Late), max(erased, found.Erased)
		if len(now)+len(then) == 0 {
			break // the episode did not begin in a cohort's fault
		}
	}
	corrected := func(faults []cohort.Bearings) relayvote.Control {
		// A relay that fails later gets its incident, but did not cause an episode that began with a cohort's fault.
		opening := episode.Intersect(relayvote.Seconds{First: episode.First, Next: episode.First + openingSeconds})
		// It did cost more if the cohort's part was over within the episode's first third.
		early := relayvote.Seconds{First: episode.First + int64(episode.Len()/3), Next: episode.First + int64(episode.Len()/2) + 1}
		overEarly := cohort.Control(faults, q.Relay, early, relayvote.Uncontrolled) == relayvote.Uncontrolled
		whole := cohort.Control(faults, q.Relay, searched.Intersect(episode), control)
		switch {
		case o.room == "" || cohort.Control(faults, q.Relay, opening, relayvote.Confined) != relayvote.Widespread:
			return whole
		case whole == relayvote.Widespread, whole == relayvote.Confined && overEarly:
			return whole
		}
		return relayvote.Echoed // Either of the two may have cost more.
	}
	is, was := corrected(now), corrected(then)
	if o.asFirstClosed {
		return was
	}
	if is != was {
		o.late, o.erased = max(o.late, late), max(o.erased, erased)
	}
	return is
}

// searchCohorts returns the faults in a scope as the reports now stand, and as they stood when a relay's control was first final.
func (o *others) searchCohorts(scope cohort.Scope, relay string) (now, then *cohort.Finding, err error) {
	q, err := o.searchIn(scope, relay)
	if err != nil {
		return nil, nil, err
	}
	now, err = o.findCohorts(q)
	if err != nil || !o.final() || now.Late+now.Erased == 0 {
		return now, now, err
	}
	q.AsFirstClosed, q.About = true, relay
	then, err = o.findCohorts(q)
	return now, then, err
}

// searchIn returns the question for the faults in a scope, as the reports now stand.
func (o *others) searchIn(scope cohort.Scope, relay string) (q CohortsQuestion, err error) {
	q = CohortsQuestion{Scope: scope, Shared: o.final() || o.incident || !o.revised}
	if o.final() {
		q.Settled, err = o.settledVotes(scope.Reads(), relay)
	}
	return q, err
}

func settledWant(seconds relayvote.Seconds, relay string) relayvote.Want {
	return relayvote.Want{Relay: relayvote.AllRelays, About: relay, Seconds: seconds, Pooled: true}
}

// settledVotes returns a hash of the totals of all relays in some seconds. Each mark that a control reads is also a vote, so it stands for them too.
func (o *others) settledVotes(seconds relayvote.Seconds, relay string) (uint64, error) {
	want := settledWant(seconds, relay)
	if err := o.fetch([]relayvote.Question{{Relay: relay}}, func(relayvote.Question) relayvote.Want { return want }); err != nil {
		return 0, err
	}
	return hashOf(relayvote.Pool(o.read[want], seconds)), o.gap // the same whichever totals came apart
}

// hashOf is never 0.
func hashOf(totals []relayvote.Tally) (hash uint64) {
	var encoded []byte
	for _, t := range totals {
		encoded = t.Append(append(encoded[:0], t.Room[:]...))
		hash += xxhash.Sum64(encoded) // a sum, as they come in no order
	}
	return hash | 1
}

func bearingsIn(found *cohort.Finding) (all []cohort.Bearings) {
	for _, f := range found.Faults {
		all = append(all, f.Bearings)
	}
	return all
}

// taggedUse says whether any of a room's sessions has tags, and in which steps its reports name a relay.
type taggedUse struct {
	any   bool
	steps map[int64]bool
}

func (u *taggedUse) moveTo(all *taggedUse) {
	all.any = all.any || u.any
	maps.Copy(all.steps, u.steps)
	clear(u.steps)
}

// writeCohorts writes each search that a verdict on a room can read. One that found nothing is written too, as the room alone might show a fault.
func (d *Service) writeCohorts(ctx context.Context, used taggedUse, lines *recording.Writer) error {
	if !used.any || d.cohorts == nil {
		return nil
	}
	steps := map[int64]bool{}
	for step := range used.steps {
		// An episode may begin long before the report that books it, and go on after the last.
		for near := step - readsBefore/1000/cohortStep; near <= step+mostSteps; near++ {
			steps[near] = true
		}
	}
	for _, step := range slices.Sorted(maps.Keys(steps)) {
		scope := scopeOfStep(step)
		searching, cancel := context.WithTimeout(ctx, evidenceWait)
		found, err := d.cohorts.FindCohorts(searching, CohortsQuestion{Scope: scope})
		cancel()
		if err != nil {
			return err
		}
		if err := lines.Cohorts(&recording.Cohorts{First: scope.Seconds.First, Marks: found.Marks, Faults: bearingsIn(found)}); err != nil {
			return err
		}
	}
	return nil
}
