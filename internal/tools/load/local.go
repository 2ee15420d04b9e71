package load

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/load/plan"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/world"
)

const (
	// startLead is the time that workers get to start and lay out their rooms.
	startLead = 2 * time.Second
	// longestPace is the most that a server allows.
	longestPace = 10
	// readyPatience bounds the start of a cluster, and the return of a node.
	readyPatience = 5 * time.Minute
)

// Fault is what happens to one process of a local cluster, a third of the way through the measured time.
type Fault string

// The faults.
const (
	NoFault   Fault = "none"
	KillNode  Fault = "kill"
	PauseNode Fault = "pause"
	WipeNode  Fault = "wipe"
	KillEdge  Fault = "kill-edge"
)

// Faults lists them.
var Faults = []Fault{NoFault, KillNode, PauseNode, WipeNode, KillEdge}

// Local is a cluster that a run starts for itself.
type Local struct {
	// Config.Dir is temporary if it is empty. With negative Config.Edges there are as many as the load needs.
	launch.Config
	Fault Fault
	// FaultFor is how long until the process is started again or resumed.
	FaultFor time.Duration
	// Chores asks for registration, export, restart and rebuilding to be timed after the run.
	Chores bool
	// NodeCores, if set, is how many cores the nodes have in all. The load and the edges get the others.
	NodeCores int
}

// StartSoon is the Start for a run of one part that begins now.
func StartSoon() int64 { return time.Now().Add(startLead).Truncate(time.Second).UnixMilli() }

// RunLocal starts a cluster, runs the whole load against it, and stops it.
func RunLocal(ctx context.Context, load plan.Load, local Local, options Options) (*tally.Result, error) {
	if local.Edges < 0 {
		local.Edges = (load.Connections()-1)/plan.ConnectionsPerProcess + 1
		if local.Fault == KillEdge {
			local.Edges++ // those that are left must take in its clients
		}
	}
	if load.PerMessage > 0 {
		pace := []string{fmt.Sprint("--pace=", min(load.PerMessage, longestPace))}
		local.NodeFlags, local.EdgeFlags = slices.Concat(pace, local.NodeFlags), slices.Concat(pace, local.EdgeFlags)
	}
	if local.NodeCores > 0 {
		var err error
		if local.NodePrefix, err = setCoresAside(ctx, local.NodeCores); err != nil {
			return nil, err
		}
	}
	if local.Dir == "" {
		dir, err := os.MkdirTemp("", "freezeframe-bench-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		local.Dir = dir
	}
	local.OnExit = func(name string, err error) { options.say("%s ended: %v", name, err) }
	options.say("starting %d nodes and %d edges in %s", local.Nodes, local.Edges, local.Dir)
	starting, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	cluster, err := launch.Start(starting, local.Config)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	api, err := cluster.Client()
	if err != nil {
		return nil, err
	}
	defer api.Close()

	load.Start = StartSoon()
	p := &plan.Plan{Load: load, Target: TargetOf(&cluster.Manifest)}
	if local.Fault != NoFault {
		options.away = world.Span{From: p.Upset().UnixMilli(), To: p.Upset().Add(local.FaultFor).UnixMilli()}
	}
	running, stop := context.WithCancel(ctx)
	nodes, nodeTimes := slices.Clone(cluster.Nodes), make(chan []tally.NodeTime, 1)
	go func() { nodeTimes <- meterNodeTimes(running, p, api, nodes) }()
	faulted := make(chan error, 1)
	go func() { faulted <- local.inject(running, cluster, p, &options) }()
	result, err := Run(ctx, p, options)
	stop()
	err = cmp.Or(err, <-faulted)
	if err != nil {
		return nil, err
	}
	result.Nodes = <-nodeTimes
	if local.NodeCores > 0 {
		result.Setting += fmt.Sprintf("; the nodes have %d cores in all", local.NodeCores)
	}
	if local.Fault != NoFault {
		result.Setting += fmt.Sprintf("; fault %q at %s, for %s", local.Fault, (load.Duration / 3).Round(time.Second/10), local.FaultFor)
	}
	if local.Chores {
		options.say("timing the chores")
		result.Chores, err = timeChores(ctx, cluster, api, p, result)
	}
	return result, err
}

// TargetOf returns a local cluster as a target.
func TargetOf(m *launch.Manifest) plan.Target {
	t := plan.Target{Nodes: m.NodeURLs(), BackendKey: m.BackendKey, AgentKey: m.AgentKey, OperatorKey: m.OperatorKey, CAFile: m.CAFile}
	if len(m.Edges) > 0 {
		t.Edges = m.ReportURLs()
	}
	return t
}

// inject brings about the fault and undoes it, at the latest when ctx ends.
func (l *Local) inject(ctx context.Context, cluster *launch.Cluster, p *plan.Plan, options *Options) error {
	if l.Fault == NoFault || !tally.Sleep(ctx, p.Upset()) {
		return nil
	}
	victim := l.Nodes - 1
	if l.Fault == KillEdge {
		victim += l.Edges
	}
	options.say("fault: %s", l.Fault)
	var err error
	switch l.Fault {
	case PauseNode:
		err = cluster.Signal(victim, syscall.SIGSTOP)
	case WipeNode:
		err = wipe(cluster, victim)
	default:
		cluster.Kill(victim)
	}
	if err != nil {
		return err
	}
	tally.Sleep(ctx, time.Now().Add(l.FaultFor))
	options.say("the fault is over")
	if l.Fault == PauseNode {
		return cluster.Signal(victim, syscall.SIGCONT)
	}
	return cluster.Restart(victim)
}

func wipe(cluster *launch.Cluster, node int) error {
	cluster.Kill(node)
	return os.RemoveAll(cluster.Nodes[node].Dir)
}
