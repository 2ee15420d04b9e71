package node

import (
	"slices"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/hub"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/waking"
	"example.com/freezeframe/internal/cluster/wayin"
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
	return group != placement.Directory && len(entry) >= 2 && slices.Contains(edgeCommands, command.Kind(entry[1]))
}
