package browser_test

import (
	"testing"

	"example.com/freezeframe/test/browser/relay"
)

// callOnPion connects a room through the small relay of this module.
func callOnPion(t *testing.T, sc scene, cast []*participant) {
	seats := make([]*relay.Member, len(cast))
	for i, p := range cast {
		seat, err := relay.Join(p.id, uint64(i))
		check(t, err)
		t.Cleanup(seat.Close)
		seats[i], p.Up, p.Down = seat, seat.Up, seat.Down
	}
	for i, p := range cast {
		if p.sends {
			p.negotiate("publish", map[string]any{"id": p.id, "shares": sc.shares}, seats[i].Publish)
		}
		var ids []string
		var senders []*relay.Member
		for j, other := range cast {
			if other.sends && other != p {
				ids, senders = append(ids, other.id), append(senders, seats[j])
			}
		}
		if senders != nil {
			p.negotiate("subscribe", map[string]any{"senders": ids, "shares": sc.shares}, func(offer string) (string, error) {
				return seats[i].Subscribe(offer, senders)
			})
		}
	}
}

func (p *participant) negotiate(name string, argument any, answer func(offer string) (string, error)) {
	sdp, err := answer(p.call(name, argument))
	check(p.t, err)
	p.call("accept", map[string]string{"name": name, "sdp": sdp})
}
