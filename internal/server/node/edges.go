package node

import (
	"slices"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/hub"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/cluster/waking"
	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/cborenc"
)

// Edges face the internet. One that is taken over can do what a backend and an agent can, but cannot erase, back up, or steer the cluster.
var (
	hubMethods   = []string{hub.Method, waking.HubAlarmMethod, waking.HubCallsMethod}
	edgeMethods  = slices.Concat([]string{dispatch.MethodPoll, dispatch.MethodDescribe, wayin.Method, waking.AlarmMethod, waking.CallsMethod, methodWarn, methodOweSignOut}, hubMethods, fanout.AgentMethods)
	edgeCommands = []command.Kind{command.KindDelivery, command.KindHeartbeat, command.KindAwait, command.KindAssign, command.KindAssigns, command.KindRegister, command.KindNote, command.KindNotes, command.KindSignOut, command.KindStartRelays}
)

func edgeMay(method string, body []byte) bool {
	if method != dispatch.MethodPropose && method != dispatch.MethodProposeNow && method != dispatch.MethodCommit {
		return slices.Contains(edgeMethods, method)
	}
	group, entry := dispatch.Proposed(body)
	if group == placement.Directory || len(entry) < 2 {
		return false
	}
	kind := command.Kind(entry[1])
	return slices.Contains(edgeCommands, kind) || kind == command.KindErase && onlyBuries(entry[2:])
}

// onlyBuries reports whether a command.Erase removes nothing, and only leaves some sessions' tombstones.
// A registration sends one if an erasure has come between the room's home and a further lane.
func onlyBuries(body []byte) bool {
	var c command.Erase
	return cborenc.Unmarshal(body, &c) == nil && len(c.Sessions) > 0 && tombstone.AreSingle(c.Sessions)
}
