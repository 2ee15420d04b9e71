package rig

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"syscall"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// HubsFrom is the number of nodes from which edges hand their reports to a hub.
const HubsFrom = 6

// The faults of a hub need so many nodes, and so no Schedule draws them.
const (
	KillHub    = "kill-hub"
	PauseHub   = "pause-hub"
	StrandHub  = "strand-hub"
	CutFromHub = "cut-from-hub"
)

var hubCalls = regexp.MustCompile(`(?m)^freezeframe_peer_calls_total\{method="hub\.v1"\}.*`)

// onHub makes a fault's victim a node to which an edge is handing its reports.
func onHub(do func(*Nemesis) error) func(*Nemesis) error {
	return func(n *Nemesis) error {
		if err := within(n.ctx, patience/4, n.findHub); err != nil {
			return err
		}
		n.event.Start = record.Now()
		return do(n)
	}
}

func (n *Nemesis) findHub() error {
	var calls [2][]string
	for i := range calls {
		time.Sleep(time.Duration(i) * time.Second)
		for _, p := range n.Nodes {
			metrics, err := n.Call(n.ctx, http.MethodGet, p, "/metrics")
			if err != nil {
				return err
			}
			calls[i] = append(calls[i], fmt.Sprintf("%s %s", p.Name, hubCalls.Find(metrics)))
		}
	}
	at := slices.IndexFunc(calls[1], func(count string) bool { return !slices.Contains(calls[0], count) })
	if at < 0 {
		return errors.New("no edge uses a hub")
	}
	n.victim = n.Nodes[at]
	return nil
}

// pauseHub outlasts the allowance, so that what the hub holds is stale when it wakes.
func (n *Nemesis) pauseHub() error {
	signal(syscall.SIGSTOP, n.victim)
	n.hold(n.Lateness, n.Lateness)
	return n.holdAlone()
}

// strandHub leaves a hub to its edges, but with no way to the other nodes. It then dies with all that it could not pass on.
func (n *Nemesis) strandHub() error {
	n.part(n.victim, n.others(n.victim)...)
	n.hold(n.Lateness/4, n.Lateness)
	return n.killOne()
}

// cutFromHub silences the links between a hub and the edges, in one direction or both, for longer than the allowance.
func (n *Nemesis) cutFromHub() error {
	hub, ways := []*Process{n.victim}, n.rng.IntN(3)
	if ways != 0 {
		n.cut(hub, n.edges)
	}
	if ways != 1 {
		n.cut(n.edges, hub)
	}
	n.hold(n.Lateness, n.Lateness)
	return n.holdAlone()
}
