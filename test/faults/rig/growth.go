package rig

import "time"

// grownBy is how many nodes join at once. With them the cluster doubles its shards.
const grownBy = 3

// growth doubles the cluster, harms a node while shards are being added and another once rooms use them, and shrinks it again.
// The nodes that then leave are any three, so the added shards and their rooms move too.
func (n *Nemesis) growth() error {
	for range grownBy {
		n.Nodes, n.changed = append(n.Nodes, n.newProcess("node")), true
	}
	n.start(n.Nodes...)
	for _, wait := range []time.Duration{3 * time.Second, 2 * n.Lateness} {
		n.hold(wait/2, wait)
		n.harm(n.anyOf(n.Nodes))
		n.hold(time.Second, 3*time.Second)
		for _, p := range n.all() {
			n.relieve(p)
		}
		if err := n.waitWhole(n.ctx); err != nil {
			return err
		}
		n.publish()
	}
	for range grownBy {
		n.victim = n.anyOf(n.Nodes)
		if err := n.drainVictim(); err != nil {
			return err
		}
	}
	return nil
}
