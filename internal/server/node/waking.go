package node

import (
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/waking"
)

// Boards returns the process's way to the nodes that decide which lanes wake.
func (n *Node) Boards() waking.Cluster {
	return waking.Cluster{Peers: n.Peers, Nodes: n.Route.Addresses, Replicas: n.Route.Replicas, Hub: func() string {
		addr, _ := n.Route.Hub()
		return addr
	}}
}

// present returns about how many sessions are in a lane, and 0 if the node has no copy of it.
func (n *Node) present(id uint32, lane uint64) int {
	host := n.host.Load()
	if host == nil {
		return 0
	}
	machine, _ := host.Machine(id)
	if replica, has := machine.(*shard.Shard); has {
		return replica.Present(lane)
	}
	return 0
}
