package rig

import "example.com/freezeframe/test/faults/hook"

// CutEdges loses all traffic between the edges and the nodes, until heal is called. Clients still reach both.
func (r *Rig) CutEdges() (heal func()) {
	r.set(func(c *hook.Conditions) { c.Mute, c.Deaf = peers(r.Nodes), peers(r.Nodes) }, r.edges...)
	return func() { r.set(healthy, r.edges...) }
}
