package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/sleep"
)

// A founder keeps its --restore for good. So when it starts empty with one, either its operator is restoring the backup, or
// it has only lost its disk and must find its cluster. Where what the other nodes say fits both, it refuses to start.

const restorePatience = 30 * time.Second

// Restoring describes one of several founders that has an empty directory and a backup to found from.
type Restoring struct {
	// Asked says that its command line did not name this backup when it last ran.
	Asked bool
	// Former, if not Asked, are the other members that it had beside the founders. Note is the file that names them.
	Former []string
	Note   string
}

// awaitFormer returns those of the former members that must still be asked, which is none once they have all said that they are empty.
// One that is silent may be down or cut off, and a newer backup tells nothing, as a regular job replaces the file.
func (e *entry) awaitFormer(ctx context.Context) ([]string, error) {
	r := e.host.config.Restoring
	if r == nil || len(r.Former) == 0 {
		return nil, nil
	}
	slog.Warn("this node's directory is empty, and it looks for the cluster that it belonged to before it uses its --restore", "node", e.host.addr, "members", r.Former)
	for start := time.Now(); time.Since(start) < restorePatience; {
		if founders, _ := e.host.greetAll(ctx, e.seeds); newestMap(founders) != nil {
			return r.Former, nil
		}
		answers, silence := e.host.greetAll(ctx, r.Former)
		switch {
		case ctx.Err() != nil:
		case newestMap(answers) != nil:
			return r.Former, nil
		case silence == nil:
			e.mayFound.Store(true)
			return nil, nil
		}
		if !sleep.For(ctx, askAgainAfter) {
			return nil, fmt.Errorf("find the cluster: %w", errors.Join(ctx.Err(), silence))
		}
	}
	return nil, fmt.Errorf("this node's directory is empty, and the cluster that it belonged to may live on at %v, where no member answers. "+
		"To rejoin it, start this node again once they run. If it is gone for good, delete %s on every founder, and they restore the backup", r.Former, r.Note)
}

// againstJoining says why a founder that may be restoring must not join the cluster of a map, given the founders' answers.
func (e *entry) againstJoining(m *placement.Map, founders []*hello) error {
	r := e.host.config.Restoring
	if r == nil || newestMap(founders) != nil || !r.Asked && !onlyOn(m, e.seeds) {
		return nil
	}
	others := slices.DeleteFunc(addresses(m), func(addr string) bool { return slices.Contains(e.seeds, addr) })
	return fmt.Errorf("this node has a --restore, and no founder that answers has its data, but the old cluster still runs on some of %v. "+
		"To restore the backup, stop and empty those nodes first. To rejoin them instead, start without --restore", others)
}

// onlyOn reports whether some shard has no filled copy but on these nodes.
func onlyOn(m *placement.Map, addrs []string) bool {
	return slices.ContainsFunc(m.Shards, func(g placement.Group) bool {
		return !g.Forming && !slices.ContainsFunc(g.Replicas(), func(r placement.ReplicaID) bool {
			n := m.Node(r.Node())
			return r != g.Joining && n != nil && !slices.Contains(addrs, n.Addr)
		})
	})
}

func addresses(m *placement.Map) (addrs []string) {
	for _, n := range m.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}
