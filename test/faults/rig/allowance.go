package rig

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"time"
)

// lapse is how long the shards wait for a gateway that is gone for good, as its clients may still be looking for another.
const lapse = 2 * time.Minute

var (
	anyPause      = regexp.MustCompile(`(?m)^freezeframe_allowance_pauses_total\{reason="(gateway_missing|no_way_in)"\}.*`)
	noWayIn       = regexp.MustCompile(`(?m)^freezeframe_allowance_pauses_total\{reason="no_way_in"\}.*`)
	missedGateway = regexp.MustCompile(`(?m)^freezeframe_gateway_missed_by_shards(\{gateway="\w+"\})`)
)

// allowanceRuns fails if any node pauses the allowance for want of a gateway within a few ticks.
// Until a retired node's gateway has lapsed, the shards may wait for that, but not for the gateway of any process that runs.
func (n *Nemesis) allowanceRuns() error {
	if time.Now().After(n.lapsedBy) {
		return n.standStill(anyPause)
	}
	if err := n.standStill(noWayIn); err != nil {
		return err
	}
	for range 3 {
		time.Sleep(200 * time.Millisecond)
		if err := n.missesNoMember(); err != nil {
			return err
		}
	}
	return nil
}

// standStill fails if some counters move at any node within a few ticks.
func (n *Nemesis) standStill(counters *regexp.Regexp) error {
	var pauses [2]string
	for i := range pauses {
		time.Sleep(time.Duration(i) * 600 * time.Millisecond)
		for _, p := range n.Nodes {
			metrics, err := n.Call(n.ctx, http.MethodGet, p, "/metrics")
			if err != nil {
				return err
			}
			pauses[i] += fmt.Sprintf("%s %s ", p.Name, counters.FindAll(metrics, -1))
		}
	}
	if pauses[0] != pauses[1] {
		return fmt.Errorf("it is still paused: %s", pauses[1])
	}
	return nil
}

// missesNoMember fails if a shard waits for the gateway of a process that runs, or for an earlier run of that.
func (n *Nemesis) missesNoMember() error {
	var all []byte
	for _, p := range n.all() {
		metrics, err := n.Call(n.ctx, http.MethodGet, p, "/metrics")
		if err != nil {
			return err
		}
		if !bytes.Contains(metrics, []byte("freezeframe_gateway_info{")) {
			return fmt.Errorf("%s does not say which gateway it is", p.Name)
		}
		all = append(all, metrics...)
	}
	for _, missed := range missedGateway.FindAllSubmatch(all, -1) {
		if bytes.Contains(all, append([]byte("freezeframe_gateway_info"), missed[1]...)) {
			return fmt.Errorf("it is still paused for a gateway that runs: %s", missed[1])
		}
	}
	return nil
}
