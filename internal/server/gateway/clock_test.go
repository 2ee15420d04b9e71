package gateway

import (
	"fmt"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/auth"
)

// distrusted is a process whose own clock is in doubt, with what it last heard of each node.
type distrusted map[string]*dispatch.Health

func (distrusted) ClockTrusted() bool { return false }

func (d distrusted) Nodes() (nodes []dispatch.Node) {
	for addr := range d {
		nodes = append(nodes, dispatch.Node{Addr: addr})
	}
	return nodes
}

func (d distrusted) Heard(addr string) (*dispatch.Health, time.Time) { return d[addr], time.Now() }

func TestOnlyATrustedClockCallsATokenExpired(t *testing.T) {
	const days = 72 * time.Hour
	keys := auth.NewKeys(auth.NewFile(time.Now()))
	good, old := keys.Token(command.Address{}, "u-1", time.Now()), keys.Token(command.Address{}, "u-1", time.Now().Add(-days))
	right, ahead := &dispatch.Health{WallMicros: time.Now().UnixMicro(), ClockTrusted: true}, &dispatch.Health{WallMicros: time.Now().Add(days).UnixMicro()}
	for name, test := range map[string]struct {
		nodes []*dispatch.Health
		token string
		want  apierr.Code
	}{
		"a node knows the time":     {[]*dispatch.Health{ahead, ahead, right}, good, ""},
		"and the token has expired": {[]*dispatch.Health{ahead, nil, right}, old, apierr.Unauthorized},
		"no node does":              {[]*dispatch.Health{ahead, nil}, good, apierr.Unavailable},
		"and the token is forged":   {nil, "forged", apierr.Unauthorized},
	} {
		nodes := distrusted{}
		for i, health := range test.nodes {
			nodes[fmt.Sprint(i)] = health
		}
		_, expires, err := clusterClock{func() time.Time { return time.Now().Add(days) }, nodes}.session(keys, test.token)
		if test.want == "" && (err != nil || time.Until(expires) < time.Hour) || test.want != "" && !apierr.Is(err, test.want) {
			t.Errorf("%s: got %v, %v", name, expires, err)
		}
	}
}
