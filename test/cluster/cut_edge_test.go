package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
)

// To the nodes, an edge that is stopped is one that is cut off. Anna's reports wait there for many allowances.
func TestReportsThatWaitAtOneOfTwoEdgesAreNotLate(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, Edges: 2, NodeFlags: []string{"--lateness=3s"}})
	eventually(t, "the node to know both edges", func() error {
		if text, _ := os.ReadFile(filepath.Join(c.Nodes[0].Dir, "edges")); !strings.HasSuffix(string(text), " 2\n") {
			return fmt.Errorf("it has %q", text)
		}
		return nil
	})
	c.Client = c.at(c.Nodes[0].URL)
	over := c.openRoom("over", 3)
	over.sendAll(roomSeconds)
	over.final()

	check(t, c.Signal(1, syscall.SIGSTOP))
	r, until := c.openRoom("7731", 3), time.Now().Add(25*time.Second).UnixMilli()
	r.sendAll(freezeAt - 10)
	eventually(t, "the shards' time to pass", func() error {
		if v := over.verdictAt(c.Client); v.Watermark < until {
			return fmt.Errorf("it has %d ms to go", until-v.Watermark)
		}
		return nil
	})
	if v := r.verdictAt(c.Client); v.Status != verdict.Provisional {
		t.Errorf("while the edge is out of reach, the verdict is %s: %s", v.Status, v.Sentence)
	}
	r.send(anna, freezeAt-10, roomSeconds)
	check(t, c.Signal(1, syscall.SIGCONT))
	r.final()
}
