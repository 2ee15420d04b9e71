package fanout

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/report"
)

// clockDoubt, in ms, is more than two trusted clocks can differ by. Each agrees with a third to within the tolerance and the error of measuring.
const clockDoubt = int64(2 * (skew.Tolerance + skew.MaxRoundTrip) / time.Millisecond)

var errCallerGone = apierr.New(apierr.Unavailable, "the room's shards did not take the registration in time")

var errRemarkTooEarly = apierr.New(apierr.Unavailable,
	`left_reason and "measured": false cannot be kept until the upgrade to 5.0.0 is complete; send this again then, or now without them`)

// Registrar gives sessions their lanes: first at the room's home, and then in each lane.
type Registrar struct {
	router *Router
	// laneSize is for new rooms, until the cluster has its own setting.
	laneSize int
	lobby    lobby
}

// keepsRemarks reports whether every node runs a release that does. A shard learns of that a moment later, and says so if it has not.
func (g *Registrar) keepsRemarks() bool {
	m, _ := g.router.cluster.Map()
	return m != nil && m.ClusterVersion() >= placement.VersionOfRelease5
}

// newAssign returns the command for a registration whose caller has been seen waiting since the time was read.
// An erasure that begins once the caller has given up is then dated after its NotBefore, whichever clock dates it.
func (g *Registrar) newAssign(room string, sessions []report.Session, now int64) command.Assign {
	return command.Assign{Room: room, Sessions: sessions, Now: now, NotBefore: max(0, now-clockDoubt), LaneSize: g.laneSize, PanelFrom: g.router.SmallPanelFrom}
}

// Register adds valid sessions to a room, and returns where each one's reports go. It is safe to repeat.
func (g *Registrar) Register(ctx context.Context, room string, sessions []report.Session) ([]command.Address, error) {
	if len(sessions) == 0 {
		return nil, nil
	}
	if why := conflictWithin(sessions); why != nil {
		return nil, why
	}
	if slices.ContainsFunc(sessions, func(s report.Session) bool { return s.Tells() }) && !g.keepsRemarks() {
		return nil, errRemarkTooEarly
	}
	if reloadOf(ctx) == 0 && mayShare(sessions, g.router.now().UnixMilli()) {
		return g.registerInTurn(ctx, room, sessions)
	}
	return g.registerAlone(ctx, room, sessions)
}

func (g *Registrar) registerAlone(ctx context.Context, room string, sessions []report.Session) ([]command.Address, error) {
	now, err := g.registrationTime(ctx, sessions)
	if err != nil {
		return nil, err
	}
	addresses, err := g.registerAt(ctx, room, sessions, now)
	if now == 0 && apierr.Is(err, apierr.Unavailable) {
		// A shard that has had no tick yet needs the time from its proposer.
		now = g.router.awaitClock(ctx)
		if now != 0 {
			return g.registerAt(ctx, room, sessions, now)
		}
	}
	return addresses, err
}

func (g *Registrar) registerAt(ctx context.Context, room string, sessions []report.Session, now int64) ([]command.Address, error) {
	assign := new(g.newAssign(room, sessions, now))
	assign.Reload = reloadOf(ctx)
	assigned, err := g.assign(ctx, assign)
	for err == nil && assigned.ErasedAt != 0 {
		// If the caller still waits, the registration counts as made after the erasure, whatever the clocks say.
		assign.Now, assign.NotBefore = max(assign.Now, assigned.ErasedAt+1), assigned.ErasedAt
		assigned, err = g.assign(ctx, assign)
	}
	if err != nil {
		return nil, err
	}
	noteErasureTime(ctx, assigned.VoidedAt)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := make([]command.Address, len(sessions))
	var first sync.Once
	g.place(ctx, assign, &assigned, func(i int, at command.Address, failed error) {
		addresses[i] = at
		if failed != nil {
			first.Do(func() { err = failed })
			cancel()
		}
	})
	return addresses, err
}

// assign has a room's home give sessions their lanes, and make the room if it is new. If the result has ErasedAt, it has done nothing.
func (g *Registrar) assign(ctx context.Context, c *command.Assign) (result command.Result, err error) {
	for home, settled := g.router.likelyHome(c.Room); ; settled = false {
		if !settled {
			home, err = g.router.locate(ctx, c.Room)
			if err != nil {
				return result, err
			}
		}
		if !caller.Waits(ctx) {
			return result, errCallerGone
		}
		result, err = g.router.proposeThawed(ctx, home, command.KindAssign, c)
		if err != nil || !result.Later {
			return result, err
		}
	}
}

// place takes assigned sessions to their lanes, all at once, and tells of each by its index as its lane answers.
func (g *Registrar) place(ctx context.Context, c *command.Assign, assigned *command.Result, placed func(i int, at command.Address, err error)) {
	if huge(&assigned.Room) {
		g.router.large.Add(c.Room, *g.router.placed(c.Room, assigned.Room)) // so that a storm's first tickets already know it
	}
	sessions := slices.Clone(c.Sessions)
	for _, i := range assigned.Nameless {
		sessions[i].Unname()
	}
	byLane := map[int][]int{}
	for i, place := range assigned.Places {
		if !assigned.Room.MayHavePanel(place.Number) && panel.OnStage(sessions[i].Role) {
			// The home first heard of it as a viewer. That must stand, even if only a repeat with another role reaches the lane.
			sessions[i].Role = report.Viewer
		}
		switch {
		case assigned.RemarksDropped && sessions[i].Tells():
			placed(i, command.Address{}, errRemarkTooEarly)
		case place.Number == 0:
			placed(i, place.Address, nil)
		default:
			byLane[place.Number] = append(byLane[place.Number], i)
		}
	}
	var lanes sync.WaitGroup
	for number, indexes := range byLane {
		lanes.Go(func() {
			share := make([]report.Session, len(indexes))
			for j, i := range indexes {
				share[j] = sessions[i]
			}
			result, err := g.register(ctx, c.Room, assigned.Room, number, command.Register{Sessions: share, Now: c.Now, NotBefore: c.NotBefore, Until: assigned.Until})
			if err != nil {
				result.Places = make([]command.Place, len(indexes))
			}
			for j, place := range result.Places {
				if result.RemarksDropped && share[j].Tells() {
					placed(indexes[j], command.Address{}, errRemarkTooEarly)
				} else {
					placed(indexes[j], place.Address, err)
				}
			}
		})
	}
	lanes.Wait()
}

// conflictWithin refuses a registration that gives one session id to two stays.
func conflictWithin(sessions []report.Session) *apierr.Error {
	first := make(map[string]*report.Session, len(sessions))
	for i := range sessions {
		earlier, found := first[sessions[i].ID]
		if !found {
			first[sessions[i].ID] = &sessions[i]
		} else if why := shard.Conflict(earlier, &sessions[i]); why != nil {
			return why
		}
	}
	return nil
}

// registrationTime insists on a trusted clock if a session joins "now". A shard's
// own time would not do: after an outage it is that of the last tick before it.
func (g *Registrar) registrationTime(ctx context.Context, sessions []report.Session) (int64, error) {
	if !slices.ContainsFunc(sessions, func(s report.Session) bool { return s.JoinedAt == 0 }) {
		return g.router.cluster.TrustedNow(), nil
	}
	if now := g.router.awaitClock(ctx); now != 0 {
		return now, nil
	}
	return 0, apierr.New(apierr.Unavailable, "this node's clock is not confirmed by the others; give joined_at, or ask another node")
}

func (g *Registrar) register(ctx context.Context, room string, info command.Room, number int, c command.Register) (command.Result, error) {
	c.Lane, c.Floor = info.Lane(room, number), info.Watermark
	result, err := g.router.propose(ctx, g.router.laneShard(room, info, number), command.KindRegister, &c)
	if err == nil {
		// An erasure came between the home and the lane, so it has not met these sessions.
		err = g.router.Erasures.bury(ctx, g.router.laneShard(room, info, 0), room, result.Erased)
	}
	return result, err
}
