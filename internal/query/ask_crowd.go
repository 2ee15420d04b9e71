package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

// A ticket whose name hundreds bear is asked back whoever they are, and to fetch them all from every lane costs more than a verdict.
// So if a crowd of them is among the sessions that a panel's hash picks, the question back lists only those. They lie on one shard.
//
// That follows from the registrations alone. What the service remembers of a room decides only which search it tries first.

// crowdFrom of the picked sessions' people make a crowd. The room then has about 250 of that name.
const crowdFrom = 8

// crowdSearch is one ticket's search for a crowd of its namesakes.
type crowdSearch struct {
	*Service
	inquiry *inquiry
	split   *ticketparse.Split
	tried   bool
}

// Sizes is a Rooms that can guess, without asking, which rooms have so many people that most names are a crowd's.
type Sizes interface {
	IsHuge(room string) bool
}

// ifLikely is the search, in a huge room and in one whose last search has found a crowd. A storm's first tickets must not
// wait to learn that, as hundreds would meanwhile search every lane.
func (c *crowdSearch) ifLikely(ctx context.Context) error {
	sizes, guesses := c.rooms.(Sizes)
	if huge := guesses && sizes.IsHuge(c.split.Room); !huge && !c.crowded.Contains(c.split.Room) {
		return nil
	}
	return c.refusal(ctx)
}

// ifAmong is the search, unless what all lanes have found shows that it would be in vain.
func (c *crowdSearch) ifAmong(ctx context.Context, found []scan.Member) error {
	cutShort := slices.ContainsFunc(found, func(m scan.Member) bool { return m.Crowd && c.split.Mention.IsWholeName(m.Fit) })
	if c.tried || !cutShort && len(c.picked(found)) < crowdFrom {
		return nil
	}
	return c.refusal(ctx)
}

// refusal returns the question back if there is a crowd, and nil if there is none.
func (c *crowdSearch) refusal(ctx context.Context) error {
	c.tried = true
	// The ticket's own room would keep to the copies that this round happens to use.
	room, err := c.openBounded(ctx, c.split.Room)
	if err != nil {
		return err
	}
	question := recentFind(c.split, c.inquiry.times)
	question.Panel = true
	answer, err := inquiredRoom{room, c.inquiry}.Ask(ctx, question)
	if err != nil {
		return err
	}
	present := c.inquiry.times.Present(c.split.Complainant(gather(c.picked(answer.Found))))
	if len(present) < crowdFrom {
		c.crowded.Remove(c.split.Room)
		return nil
	}
	c.crowded.Add(c.split.Room, struct{}{})
	return c.split.Ambiguous(present, true)
}

// picked returns those of some sessions that the hash picks, and whose name is all that the ticket mentions.
func (c *crowdSearch) picked(found []scan.Member) (picked []scan.Member) {
	for _, m := range found {
		if c.split.Mention.IsWholeName(m.Fit) && panel.Has(m.Session, report.Viewer) {
			picked = append(picked, m)
		}
	}
	return picked
}
