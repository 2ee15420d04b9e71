package cluster_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

// One session sends only valid reports, within its limits. A valid request fails only with 429 or 503,
// a runaway client does not starve other rooms, and sizes are bounded.
func TestALayoutThatIsSentAgainFailsNoOtherSession(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, Edges: 1, NodeFlags: []string{"--shards=1"}})
	token := func(room string) string {
		return insist(t, func(ctx context.Context) ([]string, error) {
			return c.Register(ctx, room, []report.Session{{ID: "s", Participant: "u"}})
		})[0]
	}
	runaway, bystander := token("one"), token("other")
	node, edge := c.at(c.Nodes[0].URL), c.at(c.Edges[0].URL)
	large := report.Report{T: time.Now().UnixMilli()}
	for i := range report.MaxTracks {
		large.Sent = append(large.Sent, report.Sent{Track: fmt.Sprintf("%0128d", i), Kind: report.Audio})
	}
	// The edge remembers that it has sent the large layout, and the shard then gets another by way of the node.
	insist(t, func(ctx context.Context) (apiclient.Ack, error) {
		return edge.Report(ctx, runaway, []report.Report{large})
	})
	insist(t, func(ctx context.Context) (apiclient.Ack, error) {
		return node.Report(ctx, runaway, []report.Report{{Seq: 1, T: large.T}})
	})

	conn, _, err := websocket.Dial(t.Context(), c.Edges[0].URL+wire.Path, nil) //nolint:bodyclose // Dial closes it
	check(t, err)
	defer func() { _ = conn.CloseNow() }()
	check(t, conn.Write(t.Context(), websocket.MessageBinary, (&wire.Frame{Kind: wire.Hello, Number: wire.Version, Bytes: []byte(runaway)}).Append(nil)))
	const rows = 7000
	var encoder wire.Encoder
	var message []byte
	for large.Seq = 2; large.Seq < 2+rows; large.Seq++ {
		// Any other frame ends a run of rows, as the end of a message does.
		message = (&wire.Frame{Kind: wire.Channel}).Append(encoder.Append(message, &large))
	}
	before := residentPeak(c.Edges[0].PID)
	check(t, conn.Write(t.Context(), websocket.MessageBinary, message))

	for seq := range int64(100) {
		time.Sleep(50 * time.Millisecond)
		if _, err := edge.Report(t.Context(), bystander, []report.Report{{Seq: seq, T: time.Now().UnixMilli()}}); apierr.Is(err, apierr.Internal) {
			t.Errorf("another room's valid post got 500: %v", err)
			break
		}
	}
	if grown := residentPeak(c.Edges[0].PID) - before; grown > 128 {
		t.Errorf("a message of %d KiB made the edge grow by %d MiB", len(message)>>10, grown)
	}
}

// residentPeak is in MiB, and 0 where the system does not tell.
func residentPeak(pid int) (mebibytes int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &mebibytes)
	return mebibytes >> 10
}
