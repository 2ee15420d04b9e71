package erasure

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/erasurelist"
)

// logWithin bounds the wait for a number and for the nodes' disks.
const logWithin = 5 * time.Second

// Numbers is the list as shard 0 keeps it. fanout.Erasures implements it.
type Numbers interface {
	ListErasures(ctx context.Context, c *command.ListErasures) (last uint64, err error)
	ErasuresAfter(ctx context.Context, number uint64) (erasurelist.Page, error)
}

// List is a process's way to the numbered erasures, and to the nodes that log them.
type List struct {
	Numbers Numbers
	// Map returns the cluster's map, and a channel that is closed when there is a newer one.
	Map func() (*placement.Map, <-chan struct{})
	// Tell calls Logbook.Take on a node.
	Tell func(ctx context.Context, node string, news *News) error
}

// News asks a node to log the list now. It brings the ids of some erasures, which the list lacks.
type News struct {
	Cluster  uint64
	Erasures []Erasure
}

func membersOf(m *placement.Map) command.Members {
	return command.Members{Cluster: m.Cluster, MapVersion: m.Version, Nodes: slices.Sorted(slices.Values(m.Addresses()))}
}

func majorityOf(nodes []string) int { return len(nodes)/2 + 1 }

// add gives erasures their numbers, and the list the members as this process knows them.
func (l *List) add(ctx context.Context, erasures []Erasure) error {
	m, _ := l.Map()
	c := &command.ListErasures{Members: membersOf(m)}
	for i := range erasures {
		c.Erasures = append(c.Erasures, erasures[i].listed())
	}
	last, err := l.Numbers.ListErasures(ctx, c)
	if err != nil {
		return err
	}
	for i := range erasures {
		erasures[i].Number = last - uint64(len(erasures)-1-i)
	}
	return nil
}

// secure numbers erasures, and returns the last number once a majority of the nodes has logged them.
func (l *List) secure(ctx context.Context, erasures []Erasure) (uint64, error) {
	// They have been made, so they are worth logging even if the caller has gone.
	detached := context.WithoutCancel(ctx)
	ctx, cancel := context.WithTimeout(detached, logWithin)
	defer cancel()
	for some := range slices.Chunk(erasures, listedAtOnce) {
		if err := l.add(ctx, some); err != nil {
			return 0, fmt.Errorf("it has no number yet: %w", err)
		}
	}
	// The members are the list's, since this process's map may be behind.
	head, err := l.Numbers.ErasuresAfter(ctx, math.MaxUint64)
	if err != nil {
		return 0, fmt.Errorf("the list of erasures is out of reach: %w", err)
	}
	if err := l.tellAll(detached, &head, erasures); err != nil {
		return 0, err
	}
	if len(head.Former) > 0 {
		// If this is lost, the next erasure only waits for the former members again.
		_, _ = l.Numbers.ListErasures(ctx, &command.ListErasures{Members: head.Members, Settled: true})
	}
	return erasures[len(erasures)-1].Number, nil
}

// tellAll returns once enough nodes have answered. The slower ones go on.
func (l *List) tellAll(ctx context.Context, head *erasurelist.Page, erasures []Erasure) error {
	type answer struct {
		node string
		err  error
	}
	nodes := head.Members.Nodes
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, logWithin)
			defer cancel()
			answers <- answer{node, l.Tell(ctx, node, &News{Cluster: head.Members.Cluster, Erasures: erasures})}
		}()
	}
	unaware := slices.Clone(nodes)
	var failures error
	for range nodes {
		a := <-answers
		if a.err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", a.node, a.err))
			continue
		}
		unaware = slices.DeleteFunc(unaware, func(node string) bool { return node == a.node })
		if enough(head, unaware) {
			return nil
		}
	}
	return fmt.Errorf("only %d of %d nodes have it in their audit logs: %w", len(nodes)-len(unaware), len(nodes), failures)
}

// enough reports whether a majority has logged an erasure, and the logs of the rest cannot pass for a majority of former members.
func enough(head *erasurelist.Page, unaware []string) bool {
	passFor := func(former []string) bool {
		among := slices.DeleteFunc(slices.Clone(unaware), func(node string) bool { return !slices.Contains(former, node) })
		return len(among) >= majorityOf(former)
	}
	nodes := head.Members.Nodes
	return len(nodes)-len(unaware) >= majorityOf(nodes) && !slices.ContainsFunc(head.Former, passFor)
}
