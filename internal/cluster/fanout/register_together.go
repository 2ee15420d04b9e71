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
	"example.com/freezeframe/report"
)

// Most backends register one session a request, and a command costs the cluster far more than a session does. So while a
// gateway has registrations under way, those that come next wait for a moment, and a room's then go as one command.
//
// Sharing must change no request's outcome. A shared command that is refused has stored nothing, and every registration is safe to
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
	// gone is set once its caller waits no more.
	gone atomic.Bool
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
func (r *Router) registerInTurn(ctx context.Context, room string, sessions []report.Session) ([]command.Address, error) {
	j := r.enterLobby(room, sessions)
	defer r.leaveLobby()
	select {
	case err := <-j.outcome:
		switch {
		case errors.Is(err, errAlone):
			return r.registerAlone(ctx, room, sessions)
		case err != nil:
			return nil, err
		}
		return j.addresses, nil
	case <-ctx.Done():
		j.gone.Store(true)
		return nil, apierr.New(apierr.Unavailable, "the room's shards did not take the registration in time")
	}
}

func (r *Router) enterLobby(room string, sessions []report.Session) *joining {
	j, l := &joining{sessions: slices.Clone(sessions), outcome: make(chan error, 1)}, &r.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	l.present++
	if l.present == 1 {
		j.end(errAlone)
		return j
	}
	if l.waiting == nil {
		l.waiting = map[string][]*joining{}
		time.AfterFunc(gatherFor, r.emptyLobby)
	}
	l.waiting[room] = append(l.waiting[room], j)
	return j
}

func (r *Router) leaveLobby() {
	r.lobby.mu.Lock()
	defer r.lobby.mu.Unlock()
	r.lobby.present--
}

// emptyLobby lets all go at once, so that even those of different rooms share their packets.
func (r *Router) emptyLobby() {
	r.lobby.mu.Lock()
	waiting := r.lobby.waiting
	r.lobby.waiting = nil
	r.lobby.mu.Unlock()
	for room, requests := range waiting {
		for _, party := range parties(requests) {
			if len(party) == 1 {
				party[0].end(errAlone)
			} else {
				go r.registerTogether(room, party)
			}
		}
	}
}

// parties splits a room's requests into commands. No session's id is in two requests of one, as nothing would check that they agree.
func parties(requests []*joining) (all [][]*joining) {
	if len(requests) == 1 {
		return [][]*joining{requests}
	}
	ids, first := map[string]bool{}, 0
	for i, j := range requests {
		if len(ids) >= mostTogether || slices.ContainsFunc(j.sessions, func(s report.Session) bool { return ids[s.ID] }) {
			all, first = append(all, requests[first:i]), i
			clear(ids)
		}
		for k := range j.sessions {
			ids[j.sessions[k].ID] = true
		}
	}
	return append(all, requests[first:])
}

func (r *Router) registerTogether(room string, party []*joining) {
	ctx, cancel := context.WithTimeout(context.Background(), sharedWait)
	defer cancel()
	// The time is read first. An erasure that begins after a caller has given up is then later than the command.
	c := &command.Assign{Room: room, Now: r.cluster.TrustedNow(), LaneSize: r.laneSize}
	type seat struct {
		request *joining
		index   int
	}
	var seats []seat
	for _, j := range slices.DeleteFunc(slices.Clone(party), func(j *joining) bool { return j.gone.Load() }) {
		c.Sessions, j.addresses = append(c.Sessions, j.sessions...), make([]command.Address, len(j.sessions))
		j.unplaced.Store(int32(len(j.sessions)))
		for i := range j.sessions {
			seats = append(seats, seat{j, i})
		}
	}
	// A request ends as soon as its own lanes have answered, so a shard that is down holds up no other.
	placed := func(i int, at command.Address, err error) {
		j := seats[i].request
		switch {
		case apierr.Is(err, apierr.Unavailable) && ctx.Err() == nil, apierr.Is(err, apierr.Overloaded):
			j.end(err)
		case err != nil:
			j.end(errAlone)
		default:
			j.addresses[seats[i].index] = at
			left := j.unplaced.Add(-1)
			if left == 0 {
				j.end(nil)
			}
		}
	}
	assigned, err := command.Result{}, errAlone
	if c.Now != 0 && len(seats) > 0 {
		assigned, err = r.assign(ctx, c)
	}
	if err == nil && assigned.ErasedAt == 0 {
		r.place(ctx, c, &assigned, placed)
		return
	}
	for i := range seats {
		placed(i, command.Address{}, cmp.Or(err, errAlone))
	}
}
