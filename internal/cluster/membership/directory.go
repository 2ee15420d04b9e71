package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/durable"
)

const (
	// formatVersion is that of the directory's file.
	formatVersion = 1
	// The directory's leader looks at the cluster this often: until a new one has its settings, while copies are moving, and otherwise.
	directStarting = 50 * time.Millisecond
	directBusy     = 200 * time.Millisecond
	directIdle     = time.Second
	// liveWithin is how recently a node must have answered to be given a copy.
	liveWithin = 3 * time.Second
	// changePatience bounds the wait for the directory to commit a map.
	changePatience = 2 * time.Second
)

// directoryState is the directory's whole state, and its snapshot.
type directoryState struct {
	Format int
	Index  uint64
	Map    *placement.Map // nil until the map of the founding is first changed
}

// directories makes the machine of the group that replicates the map.
type directories struct{ host *Host }

// directory takes a map, as its command, only if it is later than the one that it has. Each is made from
// its predecessor, so it can skip versions only where the directory has lost some to a mistaken vouch.
type directory struct {
	host  *Host
	dir   string
	state atomic.Pointer[directoryState]
}

func (d directories) path(dir string) string { return d.host.config.FS.PathJoin(dir, "map") }

func (d directories) Open(_ uint32, dir string) (Machine, error) {
	e := &directoryState{Format: formatVersion}
	data, err := durable.ReadFile(d.host.config.FS, d.path(dir))
	if err == nil {
		err = cborenc.Unmarshal(data, e)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if e.Format != formatVersion {
		return nil, fmt.Errorf("%s has format %d, and this release reads %d", d.path(dir), e.Format, formatVersion)
	}
	machine := &directory{host: d.host, dir: dir}
	machine.publish(e)
	return machine, nil
}

func (d directories) Restore(dir string, stream io.Reader) error {
	data, err := io.ReadAll(stream)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.host.config.FS, d.path(dir), data)
}

func (d *directory) publish(e *directoryState) {
	d.state.Store(e)
	d.host.route.Learn(e.Map)
}

// Apply's result is not empty if the map was taken.
func (d *directory) Apply(index uint64, command []byte) (taken []byte, err error) {
	next, version := *d.state.Load(), uint64(1)
	next.Index = index
	if next.Map != nil {
		version = next.Map.Version
	}
	if m := new(placement.Map); cborenc.Unmarshal(command, m) == nil && m.Version > version {
		next.Map, taken = m, []byte{1}
	}
	err = durable.WriteFile(d.host.config.FS, directories{d.host}.path(d.dir), cborenc.Marshal(next))
	if err == nil {
		d.publish(&next)
	}
	return taken, err
}

func (d *directory) Durable() uint64 { return d.state.Load().Index }

func (*directory) Erased() uint64 { return 0 }

func (d *directory) Snapshot() (uint64, io.ReadCloser, error) {
	e := d.state.Load()
	return e.Index, io.NopCloser(bytes.NewReader(cborenc.Marshal(e))), nil
}

func (d *directory) Close() error { return nil }

// revise commits the map that edit makes of the latest one, if it makes one.
func (h *Host) revise(ctx context.Context, edit func(*placement.Map) (*placement.Map, error)) (*placement.Map, error) {
	h.changing.Lock()
	defer h.changing.Unlock()
	m, _ := h.route.Map()
	next, err := edit(m)
	if next == nil || err != nil {
		return m, err
	}
	ctx, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	if taken, err := h.Propose(ctx, placement.Directory, cborenc.Marshal(next)); err != nil {
		return nil, err
	} else if len(taken) == 0 {
		return nil, apierr.New(apierr.Unavailable, "the map changed meanwhile")
	}
	h.pollAll(next) // which tells the nodes that there is a newer map
	return next, nil
}

func (h *Host) change(ctx context.Context, change *placement.Change) (*placement.Map, error) {
	if change.Cluster != h.route.Cluster() {
		return nil, h.route.Admit(change.Cluster)
	}
	// A refusal must not come from an old map.
	if _, _, err := h.Barrier(ctx, placement.Directory); err != nil {
		return nil, err
	}
	m, err := h.revise(ctx, func(m *placement.Map) (*placement.Map, error) {
		if change.Action == placement.Join && len(m.Nodes) == 1 && h.config.BeforeJoin != nil {
			if err := h.config.BeforeJoin(change.Addr); err != nil {
				return nil, err
			}
		}
		change.Now = h.config.Now().UnixMilli()
		return m.Apply(*change)
	})
	if err == nil {
		slog.Info("the cluster was changed", "action", change.Action, "node", change.Addr, "map", m.Version)
	}
	return m, err
}

func (h *Host) pollAll(m *placement.Map) {
	for _, n := range m.Nodes {
		h.route.Refresh(n.Addr)
	}
}

// direct plans the moves of copies, whenever this node leads the directory.
func (h *Host) direct(ctx context.Context) {
	// watchedSince keeps a node from being given up for a silence that no one was listening to.
	watchedSince := map[placement.NodeID]time.Time{}
	var surveyed survey
	for pause := directStarting; ; {
		if !sleep.For(ctx, pause) {
			return
		}
		pause = directIdle
		m, _ := h.route.Map()
		if m.Unsettled() {
			pause = directStarting
		}
		if g, err := h.group(placement.Directory); err != nil || !g.State().Leads {
			clear(watchedSince)
			surveyed = survey{speeds: surveyed.speeds}
			surveyed.speeds.StandBy(m, time.Now())
			continue
		}
		surveyed.refresh(ctx, h.route, h.config.Peers.Farthest() > 0)
		m, err := h.revise(ctx, func(m *placement.Map) (*placement.Map, error) {
			facts := h.observe(m, watchedSince)
			surveyed.inform(&facts, m)
			next := m.Plan(facts)
			if next == nil && (m.Unsettled() || m.ClusterVersion() < placement.LatestClusterVersion) {
				next = h.settle(ctx, m)
			}
			return next, nil
		})
		if err != nil {
			continue // leadership has moved, or will
		}
		h.pollAll(m)
		if m.Moving() || m.Growing() {
			pause = directBusy
		}
	}
}

func (h *Host) observe(m *placement.Map, watchedSince map[placement.NodeID]time.Time) placement.Facts {
	facts := placement.Facts{Live: map[placement.NodeID]bool{}, Dead: map[placement.NodeID]bool{}, Settled: map[uint32]uint64{}, Led: map[uint32]uint64{}}
	facts.MayGrow = h.config.Describe != nil && m.Settings != placement.Settings{}
	for _, n := range m.Nodes {
		if watchedSince[n.ID].IsZero() {
			watchedSince[n.ID] = time.Now()
		}
		health, heardAt := h.route.Heard(n.Addr)
		silence := min(time.Since(heardAt), time.Since(watchedSince[n.ID]))
		facts.Dead[n.ID] = silence > max(h.config.DeadAfter, 2*directIdle)
		facts.Live[n.ID] = time.Since(heardAt) < liveWithin && !facts.Dead[n.ID]
		if health != nil {
			for _, c := range health.Copies {
				facts.Settled[c.Group] = max(facts.Settled[c.Group], c.Settled)
				if c.Leads {
					facts.Led[c.Group] = max(facts.Led[c.Group], c.Settled)
				}
			}
		}
	}
	return facts
}
