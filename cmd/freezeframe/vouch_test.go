package main

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/dispatch"
)

// b has restarted and cannot reach a or c, which serve. Status reaches all three, and every shard has a leader.
func TestStatusDoesNotAdviseAVouchWhileEveryShardHasALeader(t *testing.T) {
	status := &dispatch.Status{
		Nodes: []dispatch.NodeStatus{
			{Node: dispatch.Node{Addr: "a"}, Reachable: true, Ready: true},
			{Node: dispatch.Node{Addr: "b"}, Reachable: true, NeedsVouch: true},
			{Node: dispatch.Node{Addr: "c"}, Reachable: true, Ready: true},
		},
		Shards: []dispatch.ShardStatus{{Leader: "a", Replicas: []string{"a", "b", "c"}, Current: 2}},
	}
	if advice := vouchAdvice(status); strings.Contains(advice, "member vouch") {
		t.Errorf("status advises:%s", advice)
	}
}

func TestStatusAdvisesAPlainVouchOnlyForANodeThatHasLostNothing(t *testing.T) {
	status := &dispatch.Status{
		Nodes: []dispatch.NodeStatus{
			{Node: dispatch.Node{Addr: "a"}},
			{Node: dispatch.Node{Addr: "b"}, Reachable: true, NeedsVouch: true, LostData: true},
			{Node: dispatch.Node{Addr: "c"}, Reachable: true, NeedsVouch: true},
		},
		Shards: []dispatch.ShardStatus{{Replicas: []string{"a", "b", "c"}}},
	}
	advice := vouchAdvice(status)
	if !strings.Contains(advice, "member vouch c\n") || !strings.Contains(advice, "member vouch --accept-loss b\n") {
		t.Errorf("status advises:%s", advice)
	}
	status.Shards[0].Leader, status.DirectoryLeaderless = "c", true
	if vouchAdvice(status) != advice {
		t.Errorf("with only the directory down, status advises:%s", vouchAdvice(status))
	}
}

func TestStatusAdvisesNoVouchBesideAnotherCluster(t *testing.T) {
	status := &dispatch.Status{
		Nodes:  []dispatch.NodeStatus{{Node: dispatch.Node{Addr: "a"}, OtherCluster: true}, {Node: dispatch.Node{Addr: "b"}, Reachable: true, NeedsVouch: true}},
		Shards: []dispatch.ShardStatus{{Replicas: []string{"a", "b"}}},
	}
	if advice := vouchAdvice(status); strings.Contains(advice, "member vouch") || !strings.Contains(advice, "empty their directories") {
		t.Errorf("status advises:%s", advice)
	}
}

func TestStatusPrintsAVouchThatNamesTheAbsentHolders(t *testing.T) {
	status := &dispatch.Status{
		Nodes: []dispatch.NodeStatus{
			{Node: dispatch.Node{Addr: "a"}},
			{Node: dispatch.Node{Addr: "b"}, Reachable: true, NeedsVouch: true, ReliesOn: []string{"a", "d"}},
			{Node: dispatch.Node{Addr: "c"}, Reachable: true, NeedsVouch: true, ReliesOn: []string{"a"}},
			{Node: dispatch.Node{Addr: "d"}},
		},
		DirectoryLeaderless: true,
	}
	advice := vouchAdvice(status)
	if !strings.Contains(advice, "\n  freezeframe member vouch --stopped a,d b c\n") || !strings.Contains(advice, "the process of a and d has ended") {
		t.Errorf("status advises:%s", advice)
	}
}
