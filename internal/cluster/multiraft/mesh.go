package multiraft

import (
	"encoding/binary"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/varint"
)

const (
	methodMessages = "raft.messages"
	// parcelBytes of entries close a parcel. With the largest command it stays under the limit of a frame.
	parcelBytes = 4 << 20
)

// outbox holds the messages for one connection until the work that is making them
// is done. So a tick's heartbeats, or an fsync's acks, share a packet for all groups.
type outbox struct {
	node  placement.NodeID
	class rpc.Class

	mu       sync.Mutex
	messages []message
}

// extend adds an append to the group's last one, if it follows on. The follower then steps and acks
// once for all that came between two fsyncs, and there is one commit to announce. inflightBytes bounds the size.
func (box *outbox) extend(m *message) bool {
	for i := len(box.messages) - 1; i >= 0 && m.kind == pb.MsgApp; i-- {
		last := &box.messages[i]
		if last.group != m.group {
			continue
		}
		follows := last.term == m.term && last.to == m.to && last.index+uint64(len(last.entries)) == m.index
		if follows {
			last.entries, last.commit, last.hint = append(slices.Clip(last.entries), m.entries...), m.commit, max(last.hint, m.hint)
		}
		return follows
	}
	return false
}

type outboxKey struct {
	node  placement.NodeID
	class rpc.Class
}

// haste says when a message leaves.
type haste int

const (
	// prompt messages leave when the event that made them is over.
	prompt haste = iota
	// New entries leave when the node starts to write them itself. That costs
	// no timer, and a node then sends as often as it syncs, however many entries it takes.
	withSync
	// rushed entries leave promptly, and ask their receiver to write them at once.
	rushed
)

type mesh struct {
	mu       sync.Mutex
	outboxes map[outboxKey]*outbox
	due      [2][]*outbox // by haste
}

func (n *Node) post(m message, when haste) {
	key := outboxKey{m.to.Node(), rpc.Small}
	if m.kind == pb.MsgApp { // also the empty ones, which must not overtake those that they follow
		key.class = rpc.Bulk
		if when == rushed {
			m.hint = uint64(Own)
		}
	}
	if when == rushed {
		when = prompt
	}
	n.mesh.mu.Lock()
	box := n.mesh.outboxes[key]
	if box == nil {
		box = &outbox{node: key.node, class: key.class}
		n.mesh.outboxes[key] = box
	}
	n.mesh.mu.Unlock()

	box.mu.Lock()
	if !box.extend(&m) {
		box.messages = append(box.messages, m)
	}
	box.mu.Unlock()

	n.mesh.mu.Lock()
	defer n.mesh.mu.Unlock()
	if !slices.Contains(n.mesh.due[when], box) {
		n.mesh.due[when] = append(n.mesh.due[when], box)
	}
}

func (n *Node) flush(when haste) {
	n.mesh.mu.Lock()
	due := n.mesh.due[when]
	n.mesh.due[when] = nil
	n.mesh.mu.Unlock()
	for _, box := range due {
		n.send(box)
	}
}

func (n *Node) send(box *outbox) {
	box.mu.Lock()
	defer box.mu.Unlock()
	layout := n.view.Load().layout
	to, rest := layout.Node(box.node), box.messages
	for to != nil && len(rest) > 0 {
		err := n.config.send(box.class, to.Addr, methodMessages, func(dst []byte) []byte {
			start := len(dst)
			for dst = binary.AppendUvarint(dst, layout.Cluster); len(rest) > 0 && len(dst)-start < parcelBytes; rest = rest[1:] {
				dst = rest[0].append(dst)
			}
			return dst
		})
		if err != nil {
			break // Raft sends again what matters
		}
	}
	clear(box.messages)
	box.messages = box.messages[:0]
}

func (n *Node) receive(parcel []byte) {
	view, in := n.view.Load(), varint.NewReader(parcel)
	if view.layout == nil || in.Uint() != view.layout.Cluster {
		return
	}
	for in.More() {
		m := readMessage(in)
		if g := view.groups[m.group]; in.Err() == nil && g != nil && g.id == m.to {
			g.do(func() { g.receive(m) })
		}
	}
	n.flush(prompt)
}
