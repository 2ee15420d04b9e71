package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/scan"
)

// Names is what everyone who has been in a room is called. A verdict's witnesses
// have ids only, so that a ticket does not pay for names that few agents read.
type Names struct {
	Room string `json:"room"`
	// People has each participant once, by id.
	People []Named `json:"people"`
}

// Named is a participant, and the name of their latest session.
type Named struct {
	Participant string `json:"participant"`
	Name        string `json:"name,omitzero"`
}

// Names lists a room's participants.
func (d *Service) Names(ctx context.Context, room string) (*Names, error) {
	opened, err := d.open(ctx, room)
	if err != nil {
		return nil, err
	}
	answer, err := opened.Ask(ctx, &scan.Question{Everyone: true})
	if err != nil {
		return nil, err
	}
	members := make([]*scan.Member, len(answer.People))
	for i := range members {
		members[i] = &answer.People[i]
	}
	slices.SortFunc(members, func(a, b *scan.Member) int {
		if order := strings.Compare(a.Participant, b.Participant); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.From, a.From), strings.Compare(a.Session, b.Session))
	})
	names := &Names{Room: room}
	for i, m := range members {
		if i == 0 || m.Participant != members[i-1].Participant {
			names.People = append(names.People, Named{m.Participant, m.Name})
		}
	}
	return names, nil
}
