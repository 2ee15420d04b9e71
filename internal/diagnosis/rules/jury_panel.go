package rules

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
)

// ErrThinPanel is what a panel's round or judgement fails with if it has too few witnesses to decide.
var ErrThinPanel = errors.New("the panel has too few witnesses")

// Panel is a very large room as its viewers' verdicts see it. Jurors who are of it give those same verdicts, for a fraction of the work.
type Panel struct {
	Room Room
	// OneIn is its share of the viewers. A lead of under LeastHit has too few of its people in it.
	OneIn, LeastHit int
	// Senders are no jurors of it, as their verdicts compare everybody.
	Senders []string
	// Compares says that their tickets compare only it. Otherwise they count everybody, and the same jurors keep the pages alike.
	Compares bool
}

func (p *Panel) hears(l *Lead) bool { return p != nil && l.Counted && l.Size >= p.LeastHit }

// callPanel finds the people of those of some leads that the panel hears.
func (in Inquiry) callPanel(leads []*Lead) error {
	large := slices.DeleteFunc(slices.Clone(leads), func(l *Lead) bool { return !in.Panel.hears(l) })
	if len(large) == 0 {
		return nil
	}
	err := episode.NewSearch(in.Panel.Room, "", in.Span).Call(large)
	for _, l := range large {
		l.People = slices.DeleteFunc(l.People, func(who string) bool { return slices.Contains(in.Panel.Senders, who) })
		l.OfPanel = len(l.People) > 0
	}
	return err
}

// testimonyOf returns what a juror says, on the panel if they are of it and it can decide.
func (j *jury) testimonyOf(who juror) ([]Testimony, error) {
	if !who.lead.OfPanel || !j.Panel.Compares || !slices.Contains(who.lead.People, who.participant) {
		return j.examine(who)
	}
	narrowed := *j
	narrowed.Room, narrowed.ofPanel = j.Panel.Room, func() bool { return true }
	said, err := narrowed.examine(who)
	if errors.Is(err, ErrThinPanel) {
		return j.examine(who)
	}
	for i := range said {
		said[i].Panel = j.Panel.OneIn
	}
	return said, err
}
