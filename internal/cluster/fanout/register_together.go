package fanout

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/report"
)

// Most backends register one session a request, and a command costs the cluster far more than a session does. So while a
// gateway has registrations under way, those that come next wait for a moment, and then go to each home shard as one command.
// In it, the requests of a room are one Assign.
//
// Sharing must change no request's outcome. An Assign that is refused has stored nothing, and every registration is safe to
// repeat. So whenever the answer could be one request's own, as a conflict or an erasure is, each of them is made again alone.

const (
	// gatherFor is the longest that a registration waits for others. It is about half of the wait for the log's beat.
	gatherFor = 20 * time.Millisecond
	// A request of aloneFrom sessions gains nothing by waiting. mostTogether keeps a shared command within the size of one request's.
	aloneFrom, mostTogether = 256, 1024
	// sharedWait is how long a shared command is tried for. Callers who wait for longer go on alone.
	sharedWait = 5 * time.Second
)

var errAlone = errors.New("the registration must be made alone")

// joining is one request that waits to be registered with others.
type joining struct {
	sessions []report.Session
	// waits reports whether its caller still does.
	waits func() bool
	// outcome gets one value. With nil, addresses is filled.
	outcome   chan error
	addresses []command.Address
	unplaced  atomic.Int32
	ended     atomic.Bool
}

func (j *joining) end(err error) {
	already := j.ended.Swap(true)
	if !already {
		j.outcome <- err
	}
}

// lobby is the registrations of one gateway.
type lobby struct {
	mu sync.Mutex
	// present counts those that wait or are under way, and waiting has the former by room.
	present int
	waiting map[string][]*joining
}

// mayShare leaves out the requests that a home may refuse for being wholly of the past. It judges that of a whole command.
func mayShare(sessions []report.Session, now int64) bool {
	current := func(s report.Session) bool { return s.JoinedAt == 0 || max(s.JoinedAt, s.LeftAt) > now-watermark.Grace }
	return len(sessions) < aloneFrom && (len(sessions) == 1 && sessions[0].LeftAt == 0 || slices.ContainsFunc(sessions, current))
}

// registerInTurn is registerAlone for a request that may share its commands.
func (g *Registrar) registerInTurn(ctx context.Context, room string, sessions []report.Session) ([]command.Address, error) {
	j := g.enterLobby(ctx, room, sessions)
	defer g.leaveLobby()
	select {
	case err := <-j.outcome:
		switch {
		case errors.Is(err, errAlone):
			return g.registerAlone(ctx, room, sessions)
		case err != nil:
			return nil, err
		}
		return j.addresses, nil
	case <-ctx.Done():
		return nil, errCallerGone
	}
}

func (g *Registrar) enterLobby(ctx context.Context, room string, sessions []report.Session) *joining {
	j, l := &joining{sessions: slices.Clone(sessions), addresses: make([]command.Address, len(sessions)), outcome: make(chan error, 1)}, &g.lobby
	j.waits = func() bool { return caller.Waits(ctx) }
	j.unplaced.Store(int32(len(sessions)))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.present++
	if l.present == 1 {
		j.end(errAlone)
		return j
	}
	if l.waiting == nil {
		l.waiting = map[string][]*joining{}
		time.AfterFunc(gatherFor, g.emptyLobby)
	}
	l.waiting[room] = append(l.waiting[room], j)
	return j
}

func (g *Registrar) leaveLobby() {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.lobby.present--
}

func (g *Registrar) emptyLobby() {
	g.lobby.mu.Lock()
	waiting := g.lobby.waiting
	g.lobby.waiting = nil
	g.lobby.mu.Unlock()
	// The time is read before it is known who still waits. An erasure that begins after a caller has given up is then later than the command.
	now, commands := g.router.cluster.TrustedNow(), map[uint32]*sharedCommand{}
	for room, requests := range waiting {
		home, settled := g.router.likelyHome(room)
		// Nothing would check that two requests in one Assign agree on a session.
		ids := map[string]bool{}
		for _, j := range requests {
			if now == 0 || !settled || !j.waits() || slices.ContainsFunc(j.sessions, func(s report.Session) bool { return ids[s.ID] }) {
				j.end(errAlone)
				continue
			}
			for i := range j.sessions {
				ids[j.sessions[i].ID] = true
			}
			c := cmp.Or(commands[home], new(sharedCommand))
			c.add(g.newAssign(room, nil, now), j)
			commands[home] = c
			if c.sessions >= mostTogether {
				delete(commands, home)
				go g.registerTogether(home, c)
			}
		}
	}
	for home, c := range commands {
		go g.registerTogether(home, c)
	}
}

// sharedCommand is several requests on their way to one home shard.
type sharedCommand struct {
	assigns command.Assigns
	// seats has, for each session of each Assign, its place in its request.
	seats    [][]seat
	sessions int
}

type seat struct {
	request *joining
	index   int
}

// add begins an Assign, unless the last is of the same room.
func (c *sharedCommand) add(empty command.Assign, j *joining) {
	if len(c.assigns) == 0 || c.assigns[len(c.assigns)-1].Room != empty.Room {
		c.assigns, c.seats = append(c.assigns, empty), append(c.seats, nil)
	}
	last := len(c.assigns) - 1
	c.assigns[last].Sessions = append(c.assigns[last].Sessions, j.sessions...)
	for i := range j.sessions {
		c.seats[last] = append(c.seats[last], seat{j, i})
	}
	c.sessions += len(j.sessions)
}

// placed ends a request as soon as its own lanes have answered, so a shard that is down holds up no other.
func (s seat) placed(ctx context.Context, at command.Address, err error) {
	switch j := s.request; {
	case apierr.Is(err, apierr.Unavailable) && ctx.Err() == nil, apierr.Is(err, apierr.Overloaded):
		j.end(err)
	case err != nil, at.Lane == 0: // which is the place of an erased room's session
		j.end(errAlone)
	default:
		j.addresses[s.index] = at
		left := j.unplaced.Add(-1)
		if left == 0 {
			j.end(nil)
		}
	}
}

func (g *Registrar) registerTogether(home uint32, c *sharedCommand) {
	ctx, cancel := context.WithTimeout(context.Background(), sharedWait)
	defer cancel()
	all, err := g.router.propose(ctx, home, command.KindAssigns, c.assigns)
	var rooms sync.WaitGroup
	for i, seats := range c.seats {
		// An Assign that has done nothing gives no places.
		if err != nil || len(all.Each[i].Places) == 0 {
			for _, s := range seats {
				s.placed(ctx, command.Address{}, cmp.Or(err, errAlone))
			}
			continue
		}
		place := func() {
			g.place(ctx, &c.assigns[i], &all.Each[i], func(k int, at command.Address, err error) { seats[k].placed(ctx, at, err) })
		}
		if all.Each[i].Room.Lanes > 1 {
			rooms.Go(place)
		} else {
			place() // which has nothing to wait for
		}
	}
	rooms.Wait()
}
