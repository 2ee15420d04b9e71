package rig

import (
	"time"

	"example.com/freezeframe/test/faults/hook"
	"example.com/freezeframe/test/faults/record"
)

// CutEdges loses all traffic between the edges and the nodes, until heal is called. Clients still reach both.
func (r *Rig) CutEdges() (heal func()) {
	r.set(func(c *hook.Conditions) { c.Mute, c.Deaf = peers(r.Nodes), peers(r.Nodes) }, r.edges...)
	return func() { r.set(healthy, r.edges...) }
}

// cutEdge parts the edge from all nodes, at times for longer than the allowance.
func (n *Nemesis) cutEdge() error {
	n.victim = n.edges[0]
	defer n.CutEdges()()
	n.hold(3*time.Second, 2*n.Lateness)
	n.event.Fault.Alone, n.event.Fault.Until = n.victim.URL, record.Now()
	return nil
}
