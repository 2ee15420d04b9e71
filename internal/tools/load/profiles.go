package load

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/load/tally"
)

// profileLength is short enough to tell a storm's phases apart. `go tool pprof` adds up the files that it is given.
const profileLength = 10 * time.Second

// profileNodes writes each node's CPU profile of the measured time, in files that are named for the node and their first second.
func (c *conductor) profileNodes(ctx context.Context) {
	var all sync.WaitGroup
	for i, url := range c.plan.Target.Nodes {
		all.Go(func() {
			config := c.config
			config.URLs = []string{url}
			node := apiclient.New(config)
			defer node.Close()
			for from := time.Duration(0); from < c.plan.Duration && tally.Sleep(ctx, c.plan.Measured().Add(from)); from += profileLength {
				path := filepath.Join(c.Profiles, fmt.Sprintf("node%d-%03.0f.pprof", i, from.Seconds()))
				// Each takes a moment to write, which comes off the next, so that a file keeps to the time in its name.
				left := time.Until(c.plan.Measured().Add(min(from+profileLength, c.plan.Duration)))
				if err := profile(ctx, node, max(left, time.Second), path); err != nil {
					c.complain("profiling: %s", tally.Reason(err))
				}
			}
		})
	}
	all.Wait()
}

func profile(ctx context.Context, node *apiclient.Client, length time.Duration, path string) error {
	taken, err := node.Operate(ctx, http.MethodGet, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()), nil)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return os.WriteFile(path, taken, 0o644)
}
