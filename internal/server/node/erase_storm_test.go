package node_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/httpapi"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/internal/storage/objectstore"
	"example.com/freezeframe/report"
)

var erasureSeeds = flag.Uint64("erasure-seeds", 1, "how many seeds TestNothingErasedComesBack runs")

const (
	stormRooms, stormPeople = 15, 5
	// A backend or an agent makes so many calls at most, and an operator so many hasty ones. That bounds the work on a slow machine.
	stormCalls, hastyCalls = 40, 6
	// So many of the rooms are in the backup, and so is one more of each fate, which is erased last.
	earlyRooms = 9
	// In each room, the name of the listener with this number is erased, unless the room is.
	forgotten = 3
)

// What is erased of a room.
const (
	nameErased = iota
	personErased
	roomErased
	fates
)

// fatedRoom is a call whose names, and the track in its reports, occur nowhere else.
type fatedRoom struct {
	call
	fate   int
	people []report.Session
	track  string
	// next is the later meeting under the id of an erased room.
	next []report.Session

	mu     sync.Mutex
	joined int
	// links has the paths of issued verdicts, and the tokens of customers' links.
	links []string
}

// rare returns a word that no compression hides and no other has.
func rare(rng *rand.Rand) string {
	word := []byte{'Q'}
	for _, letter := range rng.Perm(26)[:11] {
		word = append(word, byte('a'+letter))
	}
	return string(word)
}

func newFatedRoom(rng *rand.Rand, number int) *fatedRoom {
	r := &fatedRoom{fate: number % fates, track: rare(rng)}
	r.call = call{id: fmt.Sprint("room-", rng.Uint32()), relay: "fra-3", opened: time.Now().Add(-time.Hour).UnixMilli(), people: stormPeople, hit: true, uplink: true}
	r.people = r.sessions()
	for i := range r.people {
		r.people[i].Name = rare(rng)
	}
	r.people[forgotten].Participant = "of-" + r.id
	return r
}

// erasedNames has the track's name too if the reports must go.
func (r *fatedRoom) erasedNames() (names []string) {
	for i, s := range r.people {
		if i == forgotten || r.fate == roomErased {
			names = append(names, s.Name)
		}
	}
	if r.fate == roomErased {
		names = append(names, r.track)
	}
	return names
}

func (r *fatedRoom) erasurePath() string {
	switch who := r.people[forgotten].Participant; r.fate {
	case nameErased:
		return "/v1/rooms/" + r.id + "/participants/" + who + "/name"
	case personErased:
		return "/v1/people/" + who + "/name"
	}
	return "/v1/rooms/" + r.id
}

func (r *fatedRoom) question() string {
	return fmt.Sprintf("?participant=%s&from=%d&to=%d", r.people[forgotten].Participant, r.span().From, r.span().To)
}

// desk is a process's HTTP API.
type desk struct {
	*node.Node
	api  http.Handler
	keys *auth.File
}

// faultless is an audit log that fails the test if a handler has panicked, which also breaks its connection.
type faultless struct{ t testing.TB }

func (f faultless) Write(entry []byte) (int, error) {
	if strings.Contains(string(entry), `"outcome":"internal"`) {
		f.t.Errorf("a request has failed: %s", entry)
	}
	return len(entry), nil
}

func (c *cluster) desk(n *node.Node, file *auth.File) desk {
	keys := auth.NewKeys(file)
	api := httpapi.New(httpapi.Config{
		Rooms: n.Rooms(), Eraser: n.Eraser, Cluster: n.Route, Ready: n.Ready, Keys: keys, SignIn: auth.NewConsole(keys, false), Page: http.NotFoundHandler(),
		Audit: audit.New(faultless{c.t}), Now: time.Now,
	})
	return desk{n, api, file}
}

func (d desk) request(ctx context.Context, method, path, secret string) (status int, body string) {
	r, w := httptest.NewRequestWithContext(ctx, method, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+secret)
	// An export breaks off when an erasure overtakes it. A server would end the connection, after what it had sent.
	defer func() {
		if cause := recover(); cause == any(http.ErrAbortHandler) && strings.Contains(path, "/recording") {
			status, body = http.StatusServiceUnavailable, w.Body.String()
		} else if cause != nil {
			panic(cause)
		}
	}()
	d.api.ServeHTTP(w, r)
	return w.Code, w.Body.String()
}

// storm works on a cluster through processes whose links to it are cut again and again, so that commands arrive long after they were given up.
type storm struct {
	*cluster
	steady desk
	desks  []desk
	// calm mends the links, and returns once all that was sent has arrived.
	calm func()
}

func fork(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), 0)) }

func pause(rng *rand.Rand, most time.Duration) { time.Sleep(time.Duration(rng.Int64N(int64(most)))) }

func (c *cluster) storm(rng *rand.Rand, keys *auth.File) *storm {
	s := &storm{cluster: c, steady: c.desk(c.nodes[0], keys)}
	s.desks = append(s.desks, s.steady)
	ctx, mend := context.WithCancel(c.ctx)
	var cutting sync.WaitGroup
	for range 2 {
		links, rng := new(cutLinks), fork(rng)
		n := must(node.Connect(c.ctx, node.Config{Peers: c.configs[0].Peers, Secrets: c.configs[0].Secrets, Dial: links.dial}))
		c.t.Cleanup(func() { _ = n.Close() })
		s.desks = append(s.desks, c.desk(n, keys))
		cutting.Go(func() {
			for ctx.Err() == nil {
				pause(rng, 150*time.Millisecond)
				links.cut.Lock()
				pause(rng, 400*time.Millisecond)
				links.cut.Unlock()
			}
		})
	}
	s.calm = func() {
		mend()
		cutting.Wait()
		time.Sleep(time.Second)
	}
	return s
}

// try does something at any process, and may give up on it early.
func (s *storm) try(rng *rand.Rand, do func(context.Context, desk)) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Duration(20<<rng.IntN(9))*time.Millisecond)
	defer cancel()
	do(ctx, s.desks[rng.IntN(len(s.desks))])
	pause(rng, 60*time.Millisecond)
}

// open has the call take place.
func (s *storm) open(r *fatedRoom) {
	addresses := must(s.steady.Router.Registrar.Register(s.ctx, r.id, r.people))
	var all []batch
	for i := range addresses {
		reports := r.reports(i, 0, callSeconds)
		for _, one := range reports {
			for j := range one.Sent {
				one.Sent[j].Track = r.track
			}
			for j := range one.Received {
				one.Received[j].Track = r.track
			}
		}
		all = append(all, batch{i, reports})
	}
	(&cluster{t: s.t, ctx: s.ctx, nodes: []*node.Node{s.steady.Node}}).post(addresses, all) // the list of nodes may be growing
}

// register sends a session of the call that no erasure lets through with its name. Many are new, and so open lanes.
func (s *storm) register(rng *rand.Rand, r *fatedRoom) {
	session := r.people[forgotten]
	if r.fate == roomErased {
		session = r.people[rng.IntN(stormPeople)]
	}
	r.mu.Lock()
	if r.joined < 20 && rng.IntN(4) == 0 {
		r.joined++
		session.ID = fmt.Sprint("device-", r.joined)
	}
	r.mu.Unlock()
	if r.fate == roomErased || rng.IntN(2) == 0 {
		session.LeftAt = r.opened + callSeconds*1000
	}
	s.try(rng, func(ctx context.Context, d desk) {
		_, _ = d.Router.Registrar.Register(ctx, r.id, []report.Session{session})
	})
}

// link has a verdict on the forgotten listener stored, with their name.
func (s *storm) link(rng *rand.Rand, r *fatedRoom) {
	route := "/v1/rooms/" + r.id + []string{"/issued", "/shared"}[rng.IntN(2)]
	s.try(rng, func(ctx context.Context, d desk) {
		var made struct {
			ID    string `json:"id"`
			Token string `json:"token"`
		}
		if status, body := d.request(ctx, http.MethodPost, route+r.question(), d.keys.Secret(auth.Agent)); status != http.StatusOK || json.Unmarshal([]byte(body), &made) != nil {
			return
		} else if made.ID != "" {
			made.Token = route + "/" + made.ID
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.links = append(r.links, made.Token)
	})
}

// erase has two operators erase the same, each until they succeed, beside a backend and an agent.
func (s *storm) erase(rng *rand.Rand, r *fatedRoom) {
	var others, operators sync.WaitGroup
	busy, stop := context.WithCancel(s.ctx)
	for _, work := range []func(*rand.Rand, *fatedRoom){s.register, s.register, s.link} {
		rng := fork(rng)
		others.Go(func() {
			for calls := 0; calls < stormCalls && busy.Err() == nil; calls++ {
				work(rng, r)
			}
		})
	}
	pause(rng, time.Second)
	for range 2 {
		rng := fork(rng)
		operators.Go(func() {
			status, body := 0, ""
			for calls := 0; status != http.StatusOK; calls++ {
				if status != 0 && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests || s.ctx.Err() != nil {
					s.t.Errorf("%s gives %d: %s", r.erasurePath(), status, body)
					return
				}
				s.try(rng, func(ctx context.Context, d desk) {
					if calls >= hastyCalls {
						ctx, d = s.ctx, s.steady
					}
					status, body = d.request(ctx, http.MethodDelete, r.erasurePath(), d.keys.Secret(auth.Operator))
				})
			}
			s.expectErased(r)
		})
	}
	operators.Wait()
	if r.fate == roomErased {
		r.next = []report.Session{{ID: "next", Participant: "u-next", Name: rare(rng), JoinedAt: time.Now().UnixMilli() + 1000}}
		s.meetAgain(r)
	}
	pause(rng, 500*time.Millisecond)
	stop()
	others.Wait()
}

func (s *storm) meetAgain(r *fatedRoom) {
	for _, err := s.steady.Router.Registrar.Register(s.ctx, r.id, r.next); err != nil && s.ctx.Err() == nil; {
		_, err = s.steady.Router.Registrar.Register(s.ctx, r.id, r.next)
	}
}

// served returns all that the routes and the notes give of a room.
func (s *storm) served(r *fatedRoom) (answers []string) {
	room, agent := "/v1/rooms/"+r.id, s.steady.keys.Secret(auth.Agent)
	paths := []string{room + "/recording", room + "/names", fmt.Sprint("/v1/incidents?from=", r.opened)}
	for _, route := range []string{"/verdict", "/timeline", "/person", "/episodes", "/witnesses.csv"} {
		paths = append(paths, room+route+r.question())
	}
	for _, session := range r.people {
		paths = append(paths, "/v1/people/"+session.Participant+"/sessions")
	}
	r.mu.Lock()
	paths = append(paths, r.links...)
	r.mu.Unlock()
	answers = make([]string, len(paths))
	var asking errgroup.Group
	asking.SetLimit(8)
	for i, path := range paths {
		secret := agent
		if !strings.HasPrefix(path, "/") {
			path, secret = "/v1/shared", path
		}
		asking.Go(func() error {
			_, body := s.steady.request(s.ctx, http.MethodGet, path, secret)
			answers[i] = path + " " + body
			return nil
		})
	}
	_ = asking.Wait()
	notes, _ := s.steady.Router.Notes(s.ctx, r.id, "")
	for _, note := range notes {
		answers = append(answers, fmt.Sprintf("note %q %s", note.Key, note.Value))
	}
	return answers
}

func (s *storm) expectErased(r *fatedRoom) {
	for _, line := range s.served(r) {
		for _, name := range r.erasedNames() {
			if at := strings.Index(line, name); at >= 0 {
				s.t.Errorf("after %s, %.80s... has %s", r.erasurePath(), line, line[max(0, at-150):at+len(name)])
			}
		}
	}
}

// expectGone checks, once nothing is on its way, that what was erased is gone and that nothing else is.
func (s *storm) expectGone(rooms []*fatedRoom, whole bool) {
	s.calm()
	var asking sync.WaitGroup
	for _, r := range rooms {
		asking.Go(func() { s.expectErased(r) })
	}
	asking.Wait()
	for _, r := range rooms {
		kept := r.next
		if r.fate != roomErased && whole {
			kept = r.people[:forgotten]
		}
		for _, session := range kept {
			s.eventually("a name that was not erased is served", func() bool {
				_, names := s.steady.request(s.ctx, http.MethodGet, "/v1/people/"+session.Participant+"/sessions", s.steady.keys.Secret(auth.Agent))
				return strings.Contains(names, session.Name)
			})
		}
	}
	for _, r := range rooms {
		for _, name := range r.erasedNames() {
			s.eventually("the name has left the disks after "+r.erasurePath(), func() bool {
				found := s.onDisk(name)
				if found {
					time.Sleep(time.Second) // the search is dear
				}
				return !found
			})
		}
	}
}

func inPacks(archive, text string) bool {
	packs, _ := filepath.Glob(archive + "/*/*/*.pack")
	return slices.ContainsFunc(packs, func(path string) bool {
		pack, _ := os.ReadFile(path) // it may be being replaced
		return bytes.Contains(pack, []byte(text))
	})
}

// Erasures run beside registrations, notes, links, growth, a backup, a node that is away and each other. Then that backup is restored,
// with the logs of a bare majority, among which are those of the node that was away and of the one that was added.
func TestNothingErasedComesBack(t *testing.T) {
	t.Parallel()
	for seed := range *erasureSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { eraseInAStorm(t, rand.New(rand.NewPCG(seed, 23))) })
	}
}

func eraseInAStorm(t *testing.T, rng *rand.Rand) {
	archive, keys := t.TempDir(), auth.NewFile(time.Now())
	config := node.Config{LaneSize: 3, Lateness: time.Second, SealEvery: 500 * time.Millisecond, DeadAfter: 5 * time.Second, Archive: "file://" + archive, KeepLocal: time.Second}
	s := start(t, 3, config).storm(rng, keys)
	var rooms []*fatedRoom
	for number := range stormRooms + fates {
		rooms = append(rooms, newFatedRoom(rng, number))
	}
	early := slices.Concat(rooms[:earlyRooms], rooms[stormRooms:])
	for _, r := range early {
		s.open(r)
	}
	for _, r := range early {
		s.eventually("the search of the archive finds what is there", func() bool { return inPacks(archive, r.track) })
		s.eventually("the search of the disks finds what is there", func() bool { return s.onDisk(r.people[forgotten].Name) })
	}

	var backup bytes.Buffer
	var all sync.WaitGroup
	backedUp, away := make(chan struct{}), make(chan struct{})
	for i, r := range rooms {
		rng := fork(rng)
		all.Go(func() {
			if i >= earlyRooms && i < stormRooms {
				<-backedUp
				s.open(r)
			}
			if i >= stormRooms {
				<-away
			}
			s.erase(rng, r)
		})
	}
	pause(rng, time.Second)
	s.eventually("a backup is made", func() bool {
		backup.Reset()
		return s.steady.Router.Backups.Backup(s.ctx, &backup) == nil
	})
	close(backedUp)
	s.join(config)
	s.grow(4, 6)
	// The rooms that are left are erased while a node is away, with their names on its disk.
	check(t, s.nodes[2].Close())
	s.nodes[2] = nil
	close(away)
	all.Wait()
	s.nodes[2] = must(node.Start(s.ctx, s.configs[2]))
	s.expectGone(rooms, true)
	for _, r := range early {
		s.eventually("the archive has the reports of the rooms that were not erased, and no others", func() bool { return inPacks(archive, r.track) == (r.fate != roomErased) })
	}
	folder := s.steady.Route.Cluster()
	s.down()

	from := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(from, backup.Bytes(), 0o600))
	s = restore(t, from, must(owedTo(from, s.auditLogs[1:]...)), 1, config).storm(rng, keys)
	for _, r := range rooms {
		s.expectErased(r)
	}
	// The backends and the agents know of no erasure, also in the rooms that the backup lacks.
	for _, r := range rooms {
		for _, work := range []func(*rand.Rand, *fatedRoom){s.register, s.register, s.link} {
			rng := fork(rng)
			all.Go(func() {
				for range 10 {
					work(rng, r)
				}
			})
		}
		if r.next != nil {
			rng := fork(rng)
			all.Go(func() {
				pause(rng, time.Second)
				s.meetAgain(r)
			})
		}
	}
	all.Wait()
	s.expectGone(rooms, false)
	must(history.HandOver(s.ctx, must(objectstore.Open(config.Archive, os.Getenv)), folder, s.steady.Route.Cluster(), 6, time.Now().Add(time.Hour)))
	for _, r := range rooms {
		s.eventually("no pack of either cluster has an erased room's reports", func() bool { return r.fate != roomErased || !inPacks(archive, r.track) })
	}
}
