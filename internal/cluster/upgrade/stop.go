package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/durable"
)

const (
	methodStage = "upgrade.stage"
	// lookEvery is the pause between two looks at the other nodes, and remindEvery that between two reminders in the log.
	lookEvery   = 250 * time.Millisecond
	remindEvery = 30 * time.Second
)

// Node is a node that is starting, and has written nothing yet.
type Node struct {
	Dir   string
	Seeds []string
	// Server's advertised address is the node's name.
	Server *rpc.Server
	Peers  *rpc.Client
}

// identity is what every release has in the file of that name. An earlier release does not start on a Format above its own.
type identity struct {
	Format int
	Addr   string
	Map    *placement.Map
}

func (id *identity) marked() bool { return id.Format >= placement.LeastClusterVersion }

// stage is how far a node has got.
type stage struct {
	// Old says that it runs an earlier release. Such a node does not answer, but its handshake tells.
	Old bool `cbor:"-"`
	// Begun says that it has marked its directory, so that there is no way back for its cluster.
	Begun bool
	// Obstacle is why its log cannot be converted.
	Obstacle string
}

// AwaitStop returns once the node may write to its directory. On the directory of a release from which no upgrade rolls, that is
// when no node runs such a release and most run this one, or when some node has found that before. So a node that is started
// beside the old cluster, or cut off from it, can still go back.
func AwaitStop(ctx context.Context, n Node) error {
	id, err := n.identity()
	if err != nil {
		return err
	}
	var own stage
	if !id.marked() && id.Map != nil {
		own.Obstacle = n.obstacle()
	}
	n.Server.Handle(methodStage, rpc.Answer(func(context.Context, *struct{}) (stage, error) {
		id, err := n.identity()
		return stage{Begun: id.marked(), Obstacle: own.Obstacle}, err
	}))
	if id.marked() || id.Map != nil && id.Addr != n.Server.Addr() { // the start goes on to refuse another node's directory
		return nil
	}
	var members []string
	if id.Map != nil {
		for _, member := range id.Map.Nodes {
			members = append(members, member.Addr)
		}
	}
	if err := n.awaitOthers(ctx, members, own); err != nil || id.Map == nil {
		return err
	}
	slog.Info("the earlier release has stopped: this node's directory is converted, and no earlier release opens it again", "dir", n.Dir)
	return n.mark()
}

func (n Node) awaitOthers(ctx context.Context, members []string, own stage) error {
	self := n.Server.Addr()
	others := slices.DeleteFunc(slices.Concat(members, n.Seeds), func(addr string) bool { return addr == self })
	others = slices.Compact(slices.Sorted(slices.Values(others)))
	var told string
	var toldAt time.Time
	for {
		stages := askEach(ctx, others, n.stageOf)
		stages[self] = own
		why := againstConverting(stages, members)
		if ctx.Err() != nil {
			return ctx.Err() // some answers were not waited for
		}
		if why == "" {
			return nil
		}
		if why != told || time.Since(toldAt) > remindEvery {
			slog.Warn("this node waits, and has changed nothing on its disk: "+why, "node", self)
			told, toldAt = why, time.Now()
		}
		sleep.For(ctx, lookEvery)
	}
}

func (n Node) stageOf(ctx context.Context, addr string) (stage, error) {
	known, err := n.Peers.KnownVersion(ctx, addr)
	if err != nil || known < placement.LeastClusterVersion {
		return stage{Old: true}, err
	}
	answer, err := rpc.Ask[stage](ctx, n.Peers, addr, methodStage, struct{}{})
	if err != nil {
		return stage{}, err
	}
	// Release 5.0.0 says that it has begun while it rolls from 4.0.0, which then still serves.
	answer.Begun = answer.Begun && known == placement.LatestClusterVersion
	return *answer, nil
}

// againstConverting returns why a node must wait and what the operator can do, or "".
func againstConverting(stages map[string]stage, members []string) string {
	var old, obstacles []string
	for _, addr := range slices.Sorted(maps.Keys(stages)) {
		switch s := stages[addr]; {
		case s.Begun:
			return ""
		case s.Old:
			old = append(old, addr)
		case s.Obstacle != "":
			obstacles = append(obstacles, "node "+addr+" cannot convert its log: "+s.Obstacle)
		}
	}
	absent := slices.DeleteFunc(slices.Clone(members), func(addr string) bool {
		_, answered := stages[addr]
		return answered
	})
	switch {
	case len(old) > 0:
		return "a release before 5.0.0 runs on " + strings.Join(old, ", ") + ". This upgrade does not roll: stop every node and edge, " +
			"and start them all with this release. To put the upgrade off, start this node with its earlier release"
	case len(obstacles) > 0:
		return obstacles[0]
	case len(absent) > 0 && 2*len(absent) >= len(members):
		return "its directory is of an earlier release, and is converted once most nodes run this one. Start it on " + strings.Join(absent, ", ")
	}
	return ""
}

func (n Node) identityPath() string { return filepath.Join(n.Dir, "identity") }

// identity takes a damaged file for a missing one, as the start does.
func (n Node) identity() (id identity, _ error) {
	data, err := durable.ReadFile(vfs.Default, n.identityPath())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return id, nil
	}
	if err == nil {
		err = cborenc.Unmarshal(data, &id)
	}
	return id, err
}

// mark raises the identity's Format, and keeps the rest of it byte for byte. It removes the one file that nothing reads any more.
func (n Node) mark() error {
	lock, err := vfs.Default.Lock(filepath.Join(n.Dir, "lock"))
	if err != nil {
		return fmt.Errorf("another process is using %s: %w", n.Dir, err)
	}
	defer lock.Close()
	data, err := durable.ReadFile(vfs.Default, n.identityPath())
	if err != nil {
		return err
	}
	var fields map[string]cbor.RawMessage
	if err := cborenc.Unmarshal(data, &fields); err != nil {
		return err
	}
	if err := vfs.Default.RemoveAll(filepath.Join(n.Dir, "edges.dates")); err != nil {
		return err
	}
	fields["Format"] = cborenc.Marshal(placement.LeastClusterVersion)
	return durable.WriteFile(vfs.Default, n.identityPath(), cborenc.Marshal(fields))
}
