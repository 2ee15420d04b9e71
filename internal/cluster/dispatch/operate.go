package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

// statusPatience is how long Status waits for a node.
const statusPatience = time.Second

// While a shard passes from one leader to the next, no node says that it leads. Status then looks again, so many times in all.
const statusLooks, statusPause = 3, 200 * time.Millisecond

// Status is the cluster as one process sees it.
type Status struct {
	Cluster string `json:"cluster"`
	Version uint64 `json:"map_version"`
	// ClusterVersion rises once every process runs a later release.
	ClusterVersion int `json:"cluster_version"`
	// Trial says that the cluster is a trial restore.
	Trial bool `json:"trial,omitzero"`
	// Settings is nil until the cluster has taken its first.
	Settings *SettingsStatus `json:"settings,omitzero"`
	Nodes    []NodeStatus    `json:"nodes"`
	Shards   []ShardStatus   `json:"shards"`
	// DirectoryLeaderless means that no node that answered leads the directory.
	DirectoryLeaderless bool `json:"directory_leaderless,omitzero"`
	// DirectoryMoving is as a shard's Moving.
	DirectoryMoving bool `json:"directory_moving,omitzero"`
}

// SettingsStatus is the cluster's settings in a Status.
type SettingsStatus struct {
	LatenessMs  int64 `json:"lateness_ms"`
	RetentionMs int64 `json:"retention_ms"`
	LaneSize    int   `json:"lane_size"`
}

// Placement returns the settings as the map has them.
func (s *SettingsStatus) Placement() placement.Settings {
	return placement.Settings{Lateness: time.Duration(s.LatenessMs) * time.Millisecond, Retention: time.Duration(s.RetentionMs) * time.Millisecond, LaneSize: s.LaneSize}
}

// NodeStatus is one node's line in a Status.
type NodeStatus struct {
	Node
	Reachable bool `json:"reachable"`
	Ready     bool `json:"ready"`
	// Problem is why it is not reachable or not ready.
	Problem      string `json:"problem,omitzero"`
	ClockTrusted bool   `json:"clock_trusted"`
	// ClockOffsetMs is how far its clock is ahead of the asking process's.
	ClockOffsetMs int64 `json:"clock_offset_ms"`
	Copies        int   `json:"copies"`
	Leads         int   `json:"leads"`
	LogBytes      int64 `json:"log_bytes"`
	// LoadPercent compares the load that the map gives the node with the mean.
	LoadPercent int `json:"load_percent"`
	// SpeedPercent is how much of the CPU that it wanted it has lately got, or 0 if that is unknown.
	SpeedPercent int `json:"speed_percent,omitzero"`
	// NeedsVouch means that some copy waits for an absent peer, or for an operator.
	NeedsVouch bool `json:"needs_vouch,omitzero"`
	// LostData means that some such copy has lost data which the absent peer may hold.
	LostData bool `json:"lost_data,omitzero"`
	// ReliesOn has the addresses of the absent nodes that a vouch for this one must name as stopped.
	ReliesOn []string `json:"relies_on,omitzero"`
	// OtherCluster means that a node of another cluster answers at its address.
	OtherCluster bool `json:"other_cluster,omitzero"`
	// Halted counts the copies that a panic has stopped.
	Halted int `json:"halted_copies,omitzero"`
	// Failing means that some of its work fails, as on the archive, a seal or the audit log. The first warnings say which.
	Failing bool `json:"failing,omitzero"`
	// Warnings are what an operator should put right, though the node serves.
	Warnings []string `json:"warnings,omitzero"`
}

// ShardStatus is one shard's line in a Status.
type ShardStatus struct {
	Shard uint32 `json:"shard"`
	// Leader is empty if no node that answered leads the shard.
	Leader   string   `json:"leader,omitzero"`
	Term     uint64   `json:"term"`
	Applied  uint64   `json:"applied"`
	Replicas []string `json:"replicas"`
	// Current counts the copies that follow the leader closely.
	Current int `json:"current"`
	// Moving is set from when the operator has asked for one of its nodes to be emptied.
	Moving bool `json:"moving,omitzero"`
	// BytesPerSecond is how fast its log has grown of late.
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// Status asks every node how it is.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	if err := c.Wait(ctx); err != nil {
		return nil, err
	}
	return pastHandOvers(ctx, func() *Status { return c.statusNow(ctx) }), nil
}

func pastHandOvers(ctx context.Context, look func() *Status) *Status {
	justLed := func(s ShardStatus) bool { return s.Leader == "" && s.Current > 0 }
	for looks := 1; ; looks++ {
		status := look()
		if looks == statusLooks || !slices.ContainsFunc(status.Shards, justLed) || !sleep.For(ctx, statusPause) {
			return status
		}
	}
}

func (c *Client) statusNow(ctx context.Context) *Status {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	m, _ := c.Map()
	status := &Status{Cluster: placement.ClusterName(m.Cluster), Version: m.Version, ClusterVersion: m.ClusterVersion(), Trial: m.Lineage.Trial, Nodes: make([]NodeStatus, len(m.Nodes))}
	answers := make([]*Health, len(m.Nodes))
	var polls sync.WaitGroup
	for i, node := range m.Nodes {
		polls.Go(func() {
			health, err := c.poll(ctx, node.Addr)
			if err != nil {
				status.Nodes[i] = NodeStatus{Node: node, Problem: "no answer: " + err.Error(), OtherCluster: errors.As(err, new(strangerError))}
				return
			}
			answers[i] = health
			status.Nodes[i] = NodeStatus{
				Node: node, Reachable: true, Ready: health.Problem == "", Problem: health.Problem, LogBytes: health.LogBytes,
				ClockTrusted: health.ClockTrusted, ClockOffsetMs: c.clock.Offset(node.Addr).Milliseconds(),
			}
		})
	}
	described := c.Describe(ctx, m)
	polls.Wait()
	if s := m.Settings; s != (placement.Settings{}) {
		status.Settings = &SettingsStatus{s.Lateness.Milliseconds(), s.Retention.Milliseconds(), s.LaneSize}
	}
	status.DirectoryLeaderless = !slices.ContainsFunc(answers, func(h *Health) bool { return h.copyOf(placement.Directory).Leads })
	// The polls may have brought a change that was made at another process.
	latest, _ := c.Map()
	status.DirectoryMoving = latest.MustMove(placement.Directory)
	load := LoadOf(m, described)
	loads, mean := m.NodeLoads(load)
	for i, d := range described {
		if mean > 0 {
			status.Nodes[i].LoadPercent = int(math.Round(100 * loads[m.Nodes[i].ID] / mean))
		}
		status.Nodes[i].advise(m, d)
	}
	for number := range m.RunningShards() {
		shard := ShardStatus{Shard: uint32(number), Moving: latest.MustMove(uint32(number)), BytesPerSecond: int64(load[number])}
		var leading *NodeStatus
		for i, node := range m.Nodes {
			if m.Shards[number].On(node.ID) == 0 {
				continue
			}
			shard.Replicas = append(shard.Replicas, node.Addr)
			status.Nodes[i].Copies++
			state := answers[i].copyOf(shard.Shard)
			if state.Current {
				shard.Current++
			}
			if state.Leads && state.Term > shard.Term {
				leading, shard.Leader, shard.Term, shard.Applied = &status.Nodes[i], node.Addr, state.Term, state.Applied
			}
		}
		if leading != nil {
			leading.Leads++
		}
		status.Shards = append(status.Shards, shard)
	}
	return status
}

// AgainstVouching says why a vouch may leave two clusters serving, if it may.
func (s *Status) AgainstVouching() string {
	var taken []string
	for _, n := range s.Nodes {
		if n.OtherCluster {
			taken = append(taken, n.Addr)
		}
	}
	return againstVouching(taken)
}

// CheckVouch fails if a vouch may leave two clusters serving.
//
// Unlike Status, it does not give up on a member that is slow, which may be another cluster's. It waits until each has
// answered, or its connection has failed.
func (c *Client) CheckVouch(ctx context.Context) error {
	m, _ := c.Map()
	failures := make([]error, len(m.Nodes))
	var polls sync.WaitGroup
	for i, node := range m.Nodes {
		polls.Go(func() { _, failures[i] = c.poll(ctx, node.Addr) })
	}
	polls.Wait()
	var taken []string
	for i, node := range m.Nodes {
		// A restored cluster that has been seen counts also while it is down.
		if errors.As(failures[i], new(strangerError)) || node.Addr == c.SuccessorAt() {
			taken = append(taken, node.Addr)
		}
	}
	switch {
	case len(taken) > 0:
		return apierr.New(apierr.Conflict, "%s. If both are meant to run, give up what those members held with --accept-loss, and remove them", againstVouching(taken))
	case ctx.Err() != nil:
		return apierr.New(apierr.Unavailable, "some member has neither answered nor failed yet, so the vouch was not taken: give it again")
	}
	return nil
}

func againstVouching(taken []string) string {
	if len(taken) == 0 {
		return ""
	}
	return fmt.Sprintf("Another cluster runs at %s, and a vouch would bring this one up beside it. If that one was restored from a backup, "+
		"stop this cluster's nodes, empty their directories and start them again, and they join it. If it is the mistake, stop its nodes first", strings.Join(taken, " and "))
}

// advise adds what the map and a node's description show.
func (n *NodeStatus) advise(m *placement.Map, d *Description) {
	if d != nil {
		n.LostData, n.ReliesOn, n.Halted, n.Failing = d.LostData, d.ReliesOn, d.Halted, len(d.Faults) > 0
		n.NeedsVouch, n.Warnings = d.NeedsVouch, slices.Concat(d.Faults, d.Warnings, m.Settings.Warnings(d.Flags))
		n.SpeedPercent = int(math.Ceil(100 * d.Speed.Median))
	}
	if n.Slow {
		n.Warnings = append(n.Warnings, fmt.Sprintf("it is slow: its machine has given it far less CPU than the other nodes get, so they do its work until it has been well for up to %.0f minutes", placement.WellFor.Minutes()))
	}
	if percent := m.PercentAfterDeath(n.Node); percent > placement.OverloadPercent {
		n.Warnings = append(n.Warnings, fmt.Sprintf("if it dies, the zones leave its copies to so few nodes that one gets %d%% of the most that any holds now: add a node to its zone, or another zone", percent))
	}
	switch {
	case m.ClusterVersion() == placement.LatestClusterVersion:
	case !d.Upgraded():
		n.Warnings = append(n.Warnings, fmt.Sprintf("it holds the cluster at version %d until it runs this release, or is removed", m.ClusterVersion()))
	case len(d.OldEdges) > 0:
		n.Warnings = append(n.Warnings, fmt.Sprintf("the cluster stays at version %d while an edge may run an earlier release: %s. One that has vanished is given up after ten minutes",
			m.ClusterVersion(), someOf(d.OldEdges)))
	case d.OldClientsSilentFor < 2*pollIdle:
		n.Warnings = append(n.Warnings, "it has just started, or still hears from a node or edge of an earlier release")
	}
}

// someOf keeps a list of hundreds to one line.
func someOf(names []string) string {
	const most = 5
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}

// Change records a change of membership. The copies move afterwards.
//
// One that does not say which map its sender has seen is sent on this process's. That may be behind, as after a pause,
// and the change is then sent on a later one only if its caller still waits.
func (c *Client) Change(ctx context.Context, change placement.Change) error {
	change.ID = rand.Uint64()
	for given := change.Seen != 0; ; {
		if m, _ := c.Map(); !given && m != nil {
			change.Seen, change.Guessed = m.Version, true
		}
		err := c.change(ctx, change)
		if given || !apierr.Is(err, apierr.Conflict) {
			return err
		}
		c.Refresh(c.Replicas(placement.Directory)...)
		if !sleep.For(ctx, lastRetry) {
			return err
		}
	}
}

func (c *Client) change(ctx context.Context, change placement.Change) error {
	return c.atLeader(ctx, placement.Directory, func(ctx context.Context, addr string) error {
		change.Cluster = c.Cluster()
		m, err := rpc.Ask[placement.Map](ctx, c.config.Peers, addr, MethodChange, change)
		if err == nil {
			c.Learn(m)
		}
		return err
	})
}
