package shard

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/panics"
)

// ErrNoLane says that the shard has no lane of that name.
var ErrNoLane = errors.New("no such lane")

// Sum is a question, and the merged answers of the lanes that it has been put to.
type Sum struct {
	Question *scan.Question
	Answer   scan.Answer
	// Sightings are those of a census.
	Sightings []Sighting
	// Err is why a lane did not answer. The question is then put to no more.
	Err error
}

// Sighting says that a lane has late reports on a question's time, or sessions of some of the people whose accounts it asks for.
type Sighting struct {
	_          struct{} `cbor:",toarray"`
	Lane, Late int
	People     []string
}

// sight runs under the lane's lock.
func (v *view) sight(q *scan.Question) {
	v.sighted = nil
	if q.Coverage == nil || q.Accounts == nil {
		return
	}
	for _, person := range q.Accounts.Participants {
		if len(v.Roster().Of(person)) > 0 {
			v.sighted = append(v.sighted, person)
		}
	}
}

// Pause makes a wait, and can meanwhile let go of something that others need.
type Pause = func(wait func() error) error

// Pauses has one for each thing that a question may have to wait long for.
type Pauses struct{ Archive, Apply Pause }

// Unpaused is for a caller who holds nothing.
var Unpaused = Pauses{Archive: unpaused, Apply: unpaused}

func unpaused(wait func() error) error { return wait() }

// Ask puts a question to a lane.
func (s *Shard) Ask(name command.LaneName, q *scan.Question) (*scan.Answer, error) {
	sum := Sum{Question: q}
	if err := s.AskEach(context.Background(), name, []*Sum{&sum}, Unpaused); err != nil || sum.Err != nil {
		return nil, cmp.Or(err, sum.Err)
	}
	return &sum.Answer, nil
}

// AskEach adds a lane's answers to some sums. It fails only for a reason that all of them share.
// Once ctx ends, it reads no more blocks and starts no more parts of a question.
func (s *Shard) AskEach(ctx context.Context, name command.LaneName, sums []*Sum, pauses Pauses) error {
	return s.read(func() error {
		h, err := s.holdByName(name)
		if h != nil {
			err = h.mu.giveWay(pauses.Apply)
		}
		if err != nil || h == nil || s.hasExpired(h) {
			return cmp.Or(err, ErrNoLane)
		}
		v, givenUp := spareViews.Get().(*view), ctx.Err
		defer spareViews.Put(v)
		for _, sum := range sums {
			if sum.Err != nil {
				continue
			}
			v.shard, v.held, v.number, v.givenUp, v.pauses = s, h, name.Number, givenUp, pauses
			if err := v.addTo(sum); err != nil {
				sum.Err = s.explain(err)
			}
			v.empty()
		}
		return nil
	})
}

var spareViews = sync.Pool{New: func() any {
	return &view{windows: map[uint64]**summary.Set{}, counts: map[countsKey]**summary.Counts{}, series: map[seriesKey]*account.Rows{}}
}}

// empty lets go of all that a question has read.
func (v *view) empty() {
	clear(v.windows)
	clear(v.counts)
	clear(v.series)
	*v = view{windows: v.windows, counts: v.counts, series: v.series}
}

// addTo answers one question.
func (v *view) addTo(sum *Sum) (err error) {
	defer panics.Panic("a question to a lane", &err)
	var answer *scan.Answer
	err = v.Again(func() (err error) {
		if !v.makeSomeWindows(sum.Question) {
			v.sight(sum.Question)
			answer, err = scan.DraftAfter(&sum.Answer, sum.Question, v)
		}
		return err
	})
	if err != nil {
		return err
	}
	v.shard.tellAsked(v.held, sum.Question, answer)
	if err := answer.Finish(v.givenUp); err != nil {
		return err
	}
	if (answer.Late > 0 || v.sighted != nil) && sum.Question.IsCensus() {
		sum.Sightings = append(sum.Sightings, Sighting{Lane: v.number, Late: answer.Late, People: v.sighted})
	}
	sum.Answer.Merge(answer)
	return nil
}
