package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// SlowNode leaves its mark on the cluster for minutes, and is not noticed on a crowded machine. So no Schedule draws it.
const SlowNode = "slow-node"

// relievedWithin is how soon a slow node must have lost its leads.
const relievedWithin = 30 * time.Second

// slowNode lets one node run for a tenth or a half of the time. The others must take over its leads, and keep them.
func (n *Nemesis) slowNode() error {
	run := throttlePeriod / 10
	if n.coin() {
		run = throttlePeriod / 2
	}
	defer throttle(run, n.victim)()
	n.Record.Look(record.Balanced, "a node that is slow", within(n.ctx, relievedWithin, n.victimIsRelieved))
	n.hold(2*n.Lateness, 2*n.Lateness)
	n.Record.Look(record.Balanced, "a node that stays slow", within(n.ctx, patience/4, n.victimIsRelieved))
	return nil
}

func (n *Nemesis) victimIsRelieved() error {
	var s status
	body, err := n.Call(n.ctx, http.MethodGet, n.others(n.victim)[0], "/v1/status")
	if err := errors.Join(err, json.Unmarshal(body, &s)); err != nil {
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
