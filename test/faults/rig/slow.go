package rig

import (
	"fmt"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// SlowNode leaves its mark on the cluster for minutes, so no Schedule draws it.
const SlowNode = "slow-node"

const (
	// relievedWithin is how soon a slow node must have lost its leads.
	relievedWithin = 30 * time.Second
	// uncrowdedPercent is a speed that nodes have on a machine with cores to spare.
	uncrowdedPercent = 90
)

// slowNode lets one node run for a tenth or a half of the time. The others must take over its leads, and keep them.
func (n *Nemesis) slowNode() error {
	s, err := n.statusAt(n.ctx, n.others(n.victim)[0])
	if err != nil {
		return err
	}
	// Half speed is meant to go unnoticed on a crowded machine.
	run, crowded := throttlePeriod/10, s.Nodes[0].Speed < uncrowdedPercent
	if n.coin() && !crowded {
		run = throttlePeriod / 2
	}
	defer throttle(run, n.victim)()
	n.Record.Look(record.Balanced, "a node that is slow", within(n.ctx, relievedWithin, n.victimIsRelieved))
	n.hold(2*n.Lateness, 2*n.Lateness)
	n.Record.Look(record.Balanced, "a node that stays slow", within(n.ctx, patience/4, n.victimIsRelieved))
	return nil
}

func (n *Nemesis) victimIsRelieved() error {
	s, err := n.statusAt(n.ctx, n.others(n.victim)[0])
	if err != nil {
		return err
	}
	othersLead := 0
	for _, node := range s.Nodes {
		if node.Addr != n.victim.peer {
			othersLead += node.Leads
		} else if !node.Slow {
			return fmt.Errorf("%s is not called slow: %+v", n.victim.Name, s.Nodes)
		}
	}
	if othersLead < len(s.Shards) {
		return fmt.Errorf("the others do not lead every shard: %+v", s.Nodes)
	}
	return nil
}
