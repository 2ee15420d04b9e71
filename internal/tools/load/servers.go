package load

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/load/tally"
)

// metricsPatience is short, so that a paused server's reading is missing rather than late.
const metricsPatience = 2 * time.Second

// meterServers reads the servers' CPU and memory from their own metrics, which works on any machine.
func (c *conductor) meterServers(ctx context.Context) {
	var all sync.WaitGroup
	meter := func(url string, of func(*tally.Slice) *tally.Usage) {
		used := tally.Meter(ctx, &c.plan.Load, func() tally.Reading { return c.metrics(ctx, url) })
		c.count(func() { c.result.Charge(url, used, of) })
	}
	for _, url := range c.plan.Target.Edges {
		all.Go(func() { meter(url, func(s *tally.Slice) *tally.Usage { return &s.Edges }) })
	}
	for _, url := range c.plan.Target.Nodes {
		all.Go(func() {
			meter(url, func(s *tally.Slice) *tally.Usage { return &s.Nodes })
			c.meterDisk(c.metrics(ctx, url))
		})
	}
	all.Wait()
}

func (c *conductor) meterDisk(node tally.Reading) {
	// A node that was started again has forgotten how many reports its history holds.
	if node["process_start_time_seconds"] > float64(c.plan.Measured().Unix()) {
		return
	}
	c.count(func() {
		c.result.Disk.History += node["freezeframe_history_bytes"]
		c.result.Disk.Sealed += node["freezeframe_reports_sealed_total"]
		c.result.Disk.Log += node["freezeframe_log_bytes"]
	})
}

func (c *conductor) metrics(ctx context.Context, url string) tally.Reading {
	reading, err := readMetrics(ctx, c.nodes.Client(), url)
	if err != nil {
		c.complain("reading metrics: %s", tally.Reason(err))
	}
	return reading
}

func readMetrics(ctx context.Context, api *apiclient.Client, url string) (tally.Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, metricsPatience)
	defer cancel()
	text, err := api.Metrics(ctx, url)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	reading := tally.Reading{}
	for _, family := range families {
		reading.Add(family)
	}
	return reading, nil
}
