package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// anyAdvice finds each vouch in what status prints, also one that accepts a loss.
var anyAdvice = regexp.MustCompile(`(?m)^\s*freezeframe (member vouch .*)$`)

// Rollback returns the two halves of a fault that takes one shard back in time, in a cluster of more than three nodes.
// lag stops one of its copies. vouch then empties the second and keeps the third away, and an operator does what status says.
// The absent node returns at the end.
func (n *Nemesis) Rollback(ctx context.Context, shard int) (lag, vouch func() error) {
	n.ctx = ctx
	var emptied, absent, lagging *Process
	lag = func() error {
		time.Sleep(time.Second) // so that every copy has what was acknowledged before
		s, err := n.wholeStatus()
		if err != nil {
			return err
		}
		copyAt := func(i int) *Process { return n.Nodes[slices.Index(peers(n.Nodes), s.Shards[shard].Replicas[i])] }
		emptied, absent, lagging = copyAt(0), copyAt(1), copyAt(2)
		kill(lagging)
		return nil
	}
	vouch = func() error {
		time.Sleep(time.Second) // likewise for the other shards that lose both nodes
		kill(emptied, absent)
		n.must(os.RemoveAll(emptied.dir))
		n.start(emptied, lagging)
		err := Eventually(ctx, func() (err error) {
			for _, found := range anyAdvice.FindAllStringSubmatch(n.command(lagging, "status"), -1) {
				n.command(lagging, strings.Fields(found[1])...)
			}
			for _, p := range n.others(absent) {
				err = errors.Join(err, n.ready(ctx, p), n.led(ctx, p))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("after doing what status says: %w", err)
		}
		return n.waitWhole(ctx)
	}
	return lag, vouch
}
