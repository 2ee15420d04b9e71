package rpc

import (
	"context"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lib/apierr"
)

func TestAReplyIsHandedOverWithinAProcessAndTheRequestIsCopied(t *testing.T) {
	bothWays(t, func(t *testing.T, s *Server, c *Client) {
		made := make(chan *[]int, 1)
		HandOver(s, "double", func(_ context.Context, numbers *[]int) (*[]int, error) {
			(*numbers)[0] *= 2
			made <- numbers
			return numbers, nil
		})
		request := []int{21}
		reply, err := Ask[[]int](t.Context(), c, s.Addr(), "double", request)
		if err != nil || !slices.Equal(*reply, []int{42}) || request[0] != 21 {
			t.Fatalf("%v gave %v, %v", request, reply, err)
		}
		if same := reply == <-made; same != c.isLocal(s.Addr()) {
			t.Errorf("the caller has the handler's own reply: %v", same)
		}
		if _, err := Ask[[]int](t.Context(), c, s.Addr(), "double", []int{}); err == nil || apierr.From(err).Code != apierr.Internal {
			t.Errorf("a handler that panics gave %v", err)
		}
	})
}
