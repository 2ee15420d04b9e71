package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

func TestATicketThatRunsOutOfTimeSaysWhetherTheNodesAreWell(t *testing.T) {
	c := start(t, 3, node.Config{})
	m := call{id: "7731", relay: "fra-3", opened: time.Now().Add(-5 * time.Minute).UnixMilli(), people: 3}
	c.hold(m)
	refusedAs := func(code apierr.Code, words string) func() bool {
		return func() bool {
			ctx, cancel := context.WithTimeout(c.ctx, 0)
			defer cancel()
			_, err := c.service(0).Verdict(ctx, m.id, "u-1", m.span(), query.Options{})
			return apierr.Is(err, code) && strings.Contains(err.Error(), words)
		}
	}
	c.eventually("it is refused for overload", refusedAs(apierr.Overloaded, "are well"))
	for _, i := range []int{1, 2} {
		check(t, c.nodes[i].Close())
		c.nodes[i] = nil
	}
	c.eventually("it is refused as out of reach", refusedAs(apierr.Unavailable, "out of reach"))
}
