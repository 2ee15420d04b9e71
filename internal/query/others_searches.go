package query

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/panics"
)

const (
	// cohortSearchesAtOnce is more episodes than most tickets have.
	cohortSearchesAtOnce = 16
	// A search that finds up to fewMarks in trouble takes a few milliseconds.
	fewMarks = 20_000
)

// searchesCohorts reports whether a control is corrected by the cohorts' faults.
func (o *others) searchesCohorts() bool { return o.cohorts != nil && o.relays != nil && o.gap == nil }

// searchAhead makes the first search for cohorts of each of some controls. Between regions each takes long round trips, so they go together.
func (o *others) searchAhead(questions []relayvote.Question) error {
	if !o.searchesCohorts() || len(questions) < 2 {
		return nil
	}
	questions = slices.DeleteFunc(slices.Clone(questions), func(q relayvote.Question) bool { return len(o.scopesOf(q)) == 0 })
	if o.final() {
		if err := o.fetch(questions, func(q relayvote.Question) relayvote.Want { return settledWant(o.scopesOf(q)[0].Reads(), q.Relay) }); err != nil {
			return err
		}
	}
	var asked []CohortsQuestion
	for _, q := range questions {
		search, err := o.searchIn(o.scopesOf(q)[0], q.Relay)
		if err == nil && o.searched[search] == nil && !slices.Contains(asked, search) {
			asked = append(asked, search)
		}
	}
	results := make([]searchResult, len(asked))
	var searching errgroup.Group
	searching.SetLimit(cohortSearchesAtOnce)
	for i, q := range asked {
		searching.Go(func() (err error) {
			defer panics.Panic("a search for cohorts", &err)
			results[i] = o.search(q)
			return nil
		})
	}
	err := searching.Wait()
	for i, q := range asked {
		o.noteSearch(q, results[i])
	}
	return err
}

type searchResult struct {
	found *cohort.Finding
	err   error
}

func (o *others) noteSearch(q CohortsQuestion, result searchResult) {
	if o.searched == nil {
		o.searched = map[CohortsQuestion]*searchResult{}
	}
	o.searched[q] = &result
}

// findCohorts makes each search once for a verdict.
func (o *others) findCohorts(q CohortsQuestion) (*cohort.Finding, error) {
	if o.searched[q] == nil {
		o.noteSearch(q, o.search(q))
	}
	return o.searched[q].found, o.searched[q].err
}

// search changes nothing, so several may run together. One that tickets share may lack the own room's latest reports. Like the totals,
// it is made anew wherever that is cheap.
func (o *others) search(q CohortsQuestion) searchResult {
	found, err := o.cohorts.FindCohorts(o.ctx, q)
	if err == nil && q.Shared && o.mayBeBehind() && o.amongFew && found.Marks <= fewMarks {
		ctx, cancel := context.WithTimeout(o.ctx, ownWait)
		defer cancel()
		q.Shared = false
		found, err = o.cohorts.FindCohorts(ctx, q)
	}
	return searchResult{found, err}
}
