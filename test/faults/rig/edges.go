package rig

import (
	"time"

	"example.com/freezeframe/test/faults/hook"
	"example.com/freezeframe/test/faults/record"
)

// CutEdges loses all traffic between the edges and the nodes, until heal is called. Clients still reach both.
func (r *Rig) CutEdges() (heal func()) { return r.cutEdges(r.edges...) }

func (r *Rig) cutEdges(edges ...*Process) (heal func()) {
	r.set(func(c *hook.Conditions) { c.Mute, c.Deaf = peers(r.Nodes), peers(r.Nodes) }, edges...)
	return func() { r.set(healthy, edges...) }
}

// cutEdge parts the first edge from all nodes, at times for longer than the allowance.
func (n *Nemesis) cutEdge() error { return n.cutEdgeFor(3*time.Second, 2*n.Lateness) }

func (n *Nemesis) cutEdgeLong() error { return n.cutEdgeFor(2*n.Lateness, 4*n.Lateness) }

func (n *Nemesis) cutEdgeFor(least, most time.Duration) error {
	n.victim = n.edges[0]
	defer n.cutEdges(n.victim)()
	n.hold(least, most)
	n.event.Fault.Alone, n.event.Fault.Until, n.event.Fault.EdgeCut = n.victim.URL, record.Now(), true
	return nil
}

// cutClients parts some clients from their edge, which is well, for longer than the allowance.
func (n *Nemesis) cutClients() error {
	n.victim = n.edges[0]
	n.StrandClients.Store(true)
	defer n.StrandClients.Store(false)
	return n.holdOutage()
}
