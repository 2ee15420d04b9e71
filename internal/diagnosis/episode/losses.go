package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
)

// LossReader finds what many sessions lost as viewers, as a search does for one person. It is what "hit" means on a timeline.
type LossReader struct{ search *Search }

// NewLossReader reads the senders' accounts, which tell a loss from a track that was switched off.
func NewLossReader(room Room, senders []string, span clock.Span) (*LossReader, error) {
	q := NewSearch(room, "", span)
	return &LossReader{q}, q.read(senders, q.Reads)
}

// Each visits each of a person's sessions, with the losses that are part of an episode in the span, or at an edge of the session.
func (r *LossReader) Each(participant string, visit func(*account.Account, []Loss)) error {
	accounts, _, err := r.search.fetch(participant)
	for i := range accounts {
		viewings := viewingsOf(&accounts[i])
		for _, v := range viewings {
			if err := r.search.Late(); err != nil {
				return err
			}
			v.measure(r.search.Senders[v.From], false, false)
			v.findDoubt(r.search.Senders[v.From])
		}
		var losses []Loss
		for _, s := range episodesOf(viewings, r.search.Span) {
			losses = append(losses, s.Losses...)
		}
		losses = slices.DeleteFunc(losses, func(l Loss) bool { return !l.Span.Overlaps(r.search.Span) })
		visit(&accounts[i], withEdges(losses, edgeLosses(viewings, r.search.Span)))
	}
	return err
}
