package load

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/freezeframe/internal/tools/load/tally"
)

// metricsPatience is short, so that a paused server's reading is missing rather than late.
const metricsPatience = 2 * time.Second

// meterServers reads the servers' CPU and memory from their own metrics, which works on any machine.
func (c *conductor) meterServers(ctx context.Context) {
	var all sync.WaitGroup
	meter := func(urls []string, of func(*tally.Slice) *tally.Usage) {
		for _, url := range urls {
			all.Go(func() {
				used := tally.Meter(ctx, &c.plan.Load, func() tally.Reading { return c.metrics(ctx, url) })
				c.count(func() { c.result.Charge(used, of) })
			})
		}
	}
	meter(c.plan.Target.Nodes, func(s *tally.Slice) *tally.Usage { return &s.Nodes })
	meter(c.plan.Target.Edges, func(s *tally.Slice) *tally.Usage { return &s.Edges })
	all.Wait()
	for _, url := range c.plan.Target.Nodes {
		reading := c.metrics(ctx, url)
		// A node that was started again has forgotten how many reports its history holds.
		if reading["process_start_time_seconds"] > float64(c.plan.Measured().Unix()) {
			continue
		}
		c.count(func() {
			c.result.Disk.History += reading["freezeframe_history_bytes"]
			c.result.Disk.Sealed += reading["freezeframe_reports_sealed_total"]
			c.result.Disk.Log += reading["freezeframe_log_bytes"]
		})
	}
}

func (c *conductor) metrics(ctx context.Context, url string) tally.Reading {
	ctx, cancel := context.WithTimeout(ctx, metricsPatience)
	defer cancel()
	text, err := c.api.Metrics(ctx, url)
	if err != nil {
		c.complain("reading metrics: %s", tally.Reason(err))
		return nil
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		c.complain("reading metrics: %v", err)
		return nil
	}
	reading := tally.Reading{}
	for _, family := range families {
		reading.Add(family)
	}
	return reading
}
