// Package grade holds verdicts against the truth, and says how often they are right.
package grade

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/sim/truth"
)

// startTolerance is how far, in ms, an episode's start may be from the fault's.
const startTolerance = 1000

// Share is so many out of so many.
type Share struct {
	Count int `json:"count"`
	Of    int `json:"of"`
}

func (s *Share) note(counts bool) bool {
	if s.Of++; counts {
		s.Count++
	}
	return counts
}

// Percent is the share in percent, and zero of nothing.
func (s Share) Percent() float64 { return 100 * float64(s.Count) / float64(max(1, s.Of)) }

// Tally is the score on some tickets.
type Tally struct {
	// Right and WrongBlame are of the decidable tickets. The rest were inconclusive, or missed the episode.
	Right      Share `json:"right"`
	WrongBlame Share `json:"wrong_blame"`
	// Cause and Start are of the right verdicts that blame someone.
	Cause Share `json:"right_cause"`
	Start Share `json:"start_within_1s"`
	// Misled is the undecidable tickets whose verdict is neither right nor inconclusive.
	Misled Share `json:"undecidable_misled"`
	// RawClocks and NoLate are Right with clock correction off, and with late reports left out.
	RawClocks Share `json:"right_with_raw_clocks"`
	NoLate    Share `json:"right_without_late_reports"`
	// Changed is the provisional verdicts that name a side, and name another once all reports are in.
	Changed Share `json:"provisional_changed"`
	// Prompt is the provisional verdicts with the right side, once the episode is over and the complainant's reports on it are saved.
	Prompt Share `json:"provisional_right"`
}

func (t *Tally) shares() []*Share {
	return []*Share{&t.Right, &t.WrongBlame, &t.Cause, &t.Start, &t.Misled, &t.RawClocks, &t.NoLate, &t.Changed, &t.Prompt}
}

func (t *Tally) add(o *Tally) {
	sum := t.shares()
	for i, s := range o.shares() {
		sum[i].Count += s.Count
		sum[i].Of += s.Of
	}
}

// Flaw is the way in which a verdict fell short.
type Flaw string

// The flaws.
const (
	WrongBlame Flaw = "wrong-blame"
	NotRight   Flaw = "not-right"
	WrongCause Flaw = "cause"
	WrongStart Flaw = "start"
	Misled     Flaw = "misled"
	Changed    Flaw = "changed"
	NotPrompt  Flaw = "not-prompt"
)

// Flaws lists them all, the worst first.
var Flaws = []Flaw{WrongBlame, NotRight, Changed, NotPrompt, WrongStart, WrongCause, Misled}

// Miss is one verdict that fell short.
type Miss struct {
	Flaw Flaw
	truth.Case
	Verdict *verdict.Verdict
	// Seed made the room, unless it came from a file.
	Seed uint64
	// AskedAt is when a provisional verdict was asked for.
	AskedAt int64
}

// Kind is the first part of the case's tag.
func (m *Miss) Kind() string { return kindOf(&m.Truth) }

func kindOf(t *truth.Truth) string {
	kind, _, _ := strings.Cut(t.Tag, "/")
	return cmp.Or(kind, "untagged")
}

// Sheet is the score of a run, by kind.
type Sheet struct {
	Kinds  map[string]*Tally `json:"kinds"`
	Misses []Miss            `json:"-"`
	order  []string
}

func (s *Sheet) kind(name string) *Tally {
	if s.Kinds[name] == nil {
		if s.Kinds == nil {
			s.Kinds = map[string]*Tally{}
		}
		s.Kinds[name], s.order = new(Tally), append(s.order, name)
	}
	return s.Kinds[name]
}

func (s *Sheet) add(o *Sheet) {
	for _, name := range o.order {
		s.kind(name).add(o.Kinds[name])
	}
	s.Misses = append(s.Misses, o.Misses...)
}

// Total adds up the kinds.
func (s *Sheet) Total() (total Tally) {
	for _, t := range s.Kinds {
		total.add(t)
	}
	return total
}

func right(t *truth.Truth, v *verdict.Verdict) bool { return t.Accepts(string(v.Side), v.Culprit) }

func rightSide(t *truth.Truth, v *verdict.Verdict) bool {
	return t.Side == string(v.Side) || slices.ContainsFunc(t.Also, func(b truth.Blame) bool { return b.Side == string(v.Side) })
}

// Mark scores a verdict that was given with all reports in.
func (s *Sheet) Mark(c truth.Case, v *verdict.Verdict) {
	t, tally := &c.Truth, s.kind(kindOf(&c.Truth))
	miss := func(flaw Flaw) { s.Misses = append(s.Misses, Miss{Flaw: flaw, Case: c, Verdict: v}) }
	if !t.Decidable {
		if tally.Misled.note(!right(t, v) && v.Side != verdict.Inconclusive) {
			miss(Misled)
		}
		return
	}
	isRight := tally.Right.note(right(t, v))
	switch {
	case tally.WrongBlame.note(!isRight && v.Culprit != ""):
		miss(WrongBlame)
	case !isRight:
		miss(NotRight)
	case v.Culprit != "":
		blame := truth.Blame{Side: string(v.Side), Cause: string(v.Cause), Culprit: v.Culprit}
		if !tally.Cause.note(blame == t.Blame || slices.Contains(t.Also, blame)) {
			miss(WrongCause)
		}
		if t.Start != 0 && !tally.Start.note(max(v.Start-t.Start, t.Start-v.Start) <= startTolerance) {
			miss(WrongStart)
		}
	}
}
