package node_test

import (
	"context"
	"flag"
	"io"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lib/apierr"
)

// clustersAtOnce is the same on any machine. The tests mostly wait, and many more clusters would stall each other's disks.
const clustersAtOnce = "8"

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", clustersAtOnce); err != nil {
		panic(err)
	}
	m.Run()
}

// backUp tries again while the shards cannot be cut together in time, as the refusal asks. Nothing has been written by then.
func (c *cluster) backUp(node int, w io.Writer) error {
	c.t.Helper()
	return c.backUpBy(c.nodes[node].Router.Backup, w)
}

func (c *cluster) backUpBy(write func(context.Context, io.Writer) error, w io.Writer) (err error) {
	c.t.Helper()
	c.eventually("a backup begins", func() bool {
		err = write(c.ctx, w)
		return !apierr.Is(err, apierr.Unavailable) || !strings.Contains(err.Error(), "cut together")
	})
	return err
}
