package httpapi

import (
	"context"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
)

func (*fake) RelaysNow(context.Context) (*query.RelayList, error) {
	return query.ListRelays(relayvote.Seconds{First: 1, Next: 2}, map[string][]relayvote.Result{"fra-3": {{Rooms: 2, Compared: 5}}}), nil
}
