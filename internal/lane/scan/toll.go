package scan

import (
	"cmp"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/account"
)

func (a *Answer) toll(q *Question, lane Lane) error {
	if q.Toll == nil {
		return nil
	}
	sets, err := lane.Windows(q.Toll.Need())
	if err != nil {
		return err
	}
	settle := q.Toll.Read(lane, sets)
	revisit := func(read func(timeline.Lane) error) error {
		// The reports may be newer than the draft, so what the status rests on is read again with them.
		return again(lane, func() error {
			a.Expired = max(a.Expired, expired(lane))
			return cmp.Or(a.late(q, lane), read(lane))
		})
	}
	a.settle = func() (*timeline.Toll, error) { return settle(sendersOf(q.Toll), revisit, givenUp(lane)) }
	return nil
}

func sendersOf(q *timeline.TollQuestion) timeline.Senders {
	return func(part int) ([]account.Account, error) {
		if part >= len(q.Senders) {
			return nil, nil
		}
		var accounts Accounts
		if err := accounts.UnmarshalBinary(q.Senders[part]); err != nil {
			return nil, err
		}
		return accounts.Unpack(), nil
	}
}
