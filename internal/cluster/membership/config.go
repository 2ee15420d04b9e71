// Package membership runs all the Raft groups of one node. It founds or joins the
// cluster, keeps the copies that the map gives the node, and, while it leads the
// directory, plans the map.
package membership

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/cpuspeed"
)

// DefaultDeadAfter outlasts a reboot, which is much cheaper than copying a node's history.
const DefaultDeadAfter = 5 * time.Minute

// Machine is the state that a shard's log builds.
type Machine = multiraft.Machine

// Machines opens and restores the shards' machines.
type Machines = multiraft.Machines

// Config describes a node.
type Config struct {
	// Dir holds all of the node's state.
	Dir string
	// Server's advertised address is the node's identity. Peers should have it as its Local. The caller closes both after the Host.
	Server   *rpc.Server
	Peers    *rpc.Client
	Machines Machines
	// Seeds are peer addresses. A node without a map joins the cluster that they belong to.
	Seeds []string
	// BeforeJoin, if set, may refuse the first node that would join this one.
	BeforeJoin func(addr string) error
	// Founder, if set, can found a cluster of this node and its seeds.
	Founder *Founder
	// Shards is read only at founding. The default is placement.DefaultShards.
	Shards int
	// BeforeRestore is called before the node is given its shards of a backup, and may refuse them.
	BeforeRestore func(Needs) error
	// BeforeProposal, if set, may refuse a command on its way to a group. It must not wait.
	BeforeProposal func(group uint32, command []byte) error
	// BeforeVouch, if set, is called before a vouch that could give up commands, and may refuse it.
	// It is given the groups of which the node is known to have lost some.
	BeforeVouch func(ctx context.Context, lossy []uint32) error
	// Zone names the node's failure domain. A shard's copies spread over zones.
	Zone string
	// DeadAfter is how long a node may be silent before its copies are rebuilt elsewhere.
	// Until then the log is kept for it even if it holds what has been erased.
	DeadAfter time.Duration
	// Flags are the settings that the node was given. They count only toward the cluster's first.
	Flags placement.Settings
	// Describe, if set, adds what a shard's machine knows to the description of its copy. Without it no shards are added.
	Describe func(Machine, *dispatch.CopyDescription)
	// Chores is the node's work that belongs to no shard, with keys as in Faulty. Each says why it fails now, if it does.
	Chores map[string]func() error
	// NotReady, if set, says why the node does not serve yet though its copies could, if that is so.
	NotReady func() error
	// FirstCommand, if set, starts the log of each shard that is made. For one cluster version, it must be the same in every release.
	FirstCommand func(clusterVersion int) []byte
	// RetainBytes of each shard's log are kept for a copy that is away. The default is 512 MiB.
	RetainBytes int64
	// CopyRate bounds the bytes a second that are sent to copies that are catching up.
	CopyRate int
	// OldEdges, if set, names the edges that the cluster's version must wait for.
	OldEdges func() []string
	// Speed, if set, measures the node's. Without it the node is never called slow.
	Speed func() cpuspeed.Speed
	// Now is the wall clock. The default is time.Now.
	Now func() time.Time
	// FS holds the log and the directories. The default is the operating system's.
	FS vfs.FS
}
