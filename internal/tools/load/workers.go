package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lib/runtimetune"
	"example.com/freezeframe/internal/tools/load/balancer"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/load/plan"
)

// workerGrace is how long a worker may take to count and report, once its time is up.
const workerGrace = 2 * time.Minute

// assignment is what a worker reads on its standard input, which keeps the keys off its command line.
type assignment struct {
	Plan   *plan.Plan
	Worker int
}

// Work is a worker process: it reads its assignment, plays it, and writes its result.
// Meanwhile it reads which nodes are in turn. It gives up when in ends, so that it never outlives its conductor.
func Work(ctx context.Context, in io.Reader, out io.Writer) error {
	var a assignment
	decoder := jsontext.NewDecoder(in)
	if err := json.UnmarshalDecode(decoder, &a, plan.JSON); err != nil {
		return fmt.Errorf("reading the assignment: %w", err)
	}
	config, err := a.Plan.Target.ClientConfig()
	if err != nil {
		return err
	}
	nodes := balancer.NewNodes(config)
	defer nodes.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for {
			var inTurn []string
			if err := json.UnmarshalDecode(decoder, &inTurn); err != nil {
				return
			}
			nodes.Use(inTurn)
		}
	}()
	go runtimetune.KeepHugePages(ctx)
	result, err := crowd.Run(ctx, a.Plan, a.Worker, nodes)
	if err != nil {
		return err
	}
	return json.MarshalWrite(out, result, plan.JSON)
}

// runWorkers runs the part's workers to their end, and adds up what they counted.
func (c *conductor) runWorkers(ctx context.Context) (samples []crowd.Sample, err error) {
	workers, ctx := errgroup.WithContext(ctx)
	for i := range c.plan.Workers() {
		workers.Go(func() error {
			result, err := c.runWorker(ctx, i)
			if err != nil {
				return fmt.Errorf("worker %d: %w", i, err)
			}
			c.count(func() {
				samples, c.delayed = append(samples, result.Samples...), append(c.delayed, result.Delayed...)
				err = c.result.Merge(result.Tally)
			})
			return err
		})
	}
	err = workers.Wait()
	return samples, err
}

func (c *conductor) runWorker(ctx context.Context, i int) (*crowd.Result, error) {
	text, err := json.Marshal(assignment{Plan: c.plan, Worker: i}, plan.JSON)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, c.plan.Closes().Add(c.plan.Drain+workerGrace))
	defer cancel()
	cmd := exec.CommandContext(ctx, c.Worker[0], c.Worker[1:]...)
	var out bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, os.Stderr
	// One thread runs the loop. A few more serve for handshakes, and many would only spin.
	cmd.Env = append([]string{"GOMAXPROCS=3"}, os.Environ()...)
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	_, _ = in.Write(text) // if this fails, so does the worker, which says more
	c.count(func() { c.workers = append(c.workers, in) })
	if err := cmd.Wait(); err != nil {
		return nil, err
	}
	var result crowd.Result
	return &result, json.Unmarshal(out.Bytes(), &result, plan.JSON)
}

// announce tells the workers which nodes are now in turn, so that only one process of a part need check them.
func (c *conductor) announce(inTurn []string) {
	c.say("%d of %d nodes are in turn", len(inTurn), len(c.plan.Target.Nodes))
	var workers []io.Writer
	c.count(func() { workers = c.workers })
	for _, in := range workers {
		_ = json.MarshalWrite(in, inTurn) // a worker that has ended needs no news
	}
}
