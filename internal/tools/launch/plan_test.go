package launch

import (
	"net"
	"slices"
	"strings"
	"testing"
)

func TestTheLargestClusterKeepsToItsPorts(t *testing.T) {
	offsets := (&Config{Nodes: maxNodes, Edges: maxEdges}).portOffsets()
	for i := range maxNodes {
		if offsets[i] != i {
			t.Fatalf("node %d serves HTTP at offset %d", i, offsets[i])
		}
	}
	slices.Sort(offsets)
	if slices.Max(offsets) > 999 || len(slices.Compact(offsets)) != 2*maxNodes+maxEdges {
		t.Errorf("ports are shared, or reach offset %d", slices.Max(offsets))
	}
}

func TestASecondPlanKeepsTheCluster(t *testing.T) {
	config := Config{Dir: t.TempDir(), Nodes: 2, TLS: true}
	var held ports
	defer held.release()
	first, err := config.plan(&held)
	if err != nil {
		t.Fatal(err)
	}
	if err := first.write(config.Dir); err != nil {
		t.Fatal(err)
	}
	if second, err := config.plan(&held); err != nil || second.AgentKey != first.AgentKey || second.Nodes[1].Peer != first.Nodes[1].Peer {
		t.Errorf("the keys or the nodes' names changed, or: %v", err)
	}

	running, err := net.Listen("tcp", first.Nodes[0].Peer)
	if err != nil {
		t.Fatal(err)
	}
	defer running.Close()
	if _, err := config.plan(&held); err == nil || !strings.Contains(err.Error(), "running there already") {
		t.Errorf("beside a running cluster: %v", err)
	}
	config.Nodes = 3
	if _, err := config.plan(&held); err == nil || !strings.Contains(err.Error(), "2 nodes, not 3") {
		t.Errorf("with another size: %v", err)
	}
}
