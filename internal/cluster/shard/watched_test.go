package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

var errLost = apierr.New(apierr.Unavailable, "the call was lost")

// arrival is a registration or, with a report, that report, and when it reaches the cluster.
type arrival struct {
	at      int64
	room    string
	session *report.Session
	report  *report.Report
}

func inOrderOfArrival(all []arrival) []arrival {
	return slices.SortedStableFunc(slices.Values(all), func(a, b arrival) int { return int(a.at - b.at) })
}

// record returns the rooms as diagnose would have them.
func record(all []arrival) *offline.Rooms {
	rooms := offline.New(offline.Options{})
	for _, a := range all {
		a.addTo(rooms)
	}
	return rooms
}

func (a arrival) addTo(rooms *offline.Rooms) {
	if a.report == nil {
		must(0, rooms.AddSession(a.room, a.session))
	} else {
		must(0, rooms.AddReport(a.room, a.session.ID, a.report))
	}
}

// watched is a rig with two monitors and a webhook, on simulated time. Calls between them can be lost or delayed.
type watched struct {
	t  *testing.T
	mu sync.Mutex // guards all but duty
	*rig
	random *rand.Rand
	// lossPercent of the calls go wrong. The more do, the more often the monitors change places or overlap.
	lossPercent int
	duty        [2]atomic.Bool
	running     sync.WaitGroup

	addresses map[*report.Session]command.Address
	saved     []arrival
	heard     []incident.Event
	// fails, if set, says why a case cannot be judged.
	fails func(incident.Case) error
}

// warmUp has the process set up its codecs, whose channels must not belong to one bubble.
var warmUp = sync.OnceFunc(func() {
	r := newRig(1, 8192, start, 1000, 1<<32)
	defer r.close()
	opened := r.meet("room", "", 40, "u-0", "u-1")
	r.shards[0].WantSeal()
	r.runTo(r.now + 500)
	r.shards[0].WaitForSeal()
	r.restart(r.shards[0])
	must(r.service().Relay(context.Background(), "fra-3", clock.Span{From: opened, To: r.now}))
	must(r.service().Timeline(context.Background(), "room", query.View{}))
})

const watchedRetention = 3 * 3_600_000

// watch runs a test on a rig at the latest cluster version, whose first monitor is on duty.
func watch(t *testing.T, shards, laneSize int, now, lateness int64, seed uint64, test func(w *watched)) {
	t.Helper()
	warmUp()
	bubble.Test(t, func(t *testing.T) {
		w := &watched{
			t: t, rig: newRig(shards, laneSize, now, lateness, watchedRetention),
			random: rand.New(rand.NewPCG(seed, 3)), addresses: map[*report.Session]command.Address{},
		}
		defer w.close()
		defer w.running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		w.duty[0].Store(true)
		for i := range w.duty {
			w.running.Go(func() {
				monitor.Run(ctx, monitor.Config{
					Cluster: w, Judge: w.judge, VotesOf: w.votesOf, Deliver: w.deliver, Audience: incident.Audience{LeastRoom: 1}, OnDuty: w.duty[i].Load,
					Now: func() time.Time { defer w.lock()(); return w.clock() },
				})
			})
		}
		test(w)
	})
}

func (w *watched) lock() (unlock func()) {
	w.mu.Lock()
	return w.mu.Unlock
}

// unlucky runs under the lock.
func (w *watched) unlucky() bool { return w.random.IntN(100) < w.lossPercent }

func (w *watched) Pulse(_ context.Context, q *shard.PulseQuestion) []*shard.Pulse {
	defer w.lock()()
	all := make([]*shard.Pulse, len(w.shards))
	for id, s := range w.shards {
		if !w.unlucky() {
			all[id] = overTheWire(must(s.Pulse(q)))
		}
	}
	return all
}

// Review may fail and yet be applied, some seconds later.
func (w *watched) Review(_ context.Context, id uint32, review *command.Review) error {
	defer w.lock()()
	entry := command.Encode(command.KindReview, review)
	if !w.unlucky() {
		w.shards[id].apply(entry)
		return nil
	}
	if delay := time.Duration(w.random.IntN(8000)-4000) * time.Millisecond; delay >= 0 {
		w.running.Go(func() {
			time.Sleep(delay)
			defer w.lock()()
			w.shards[id].apply(entry)
		})
	}
	return errLost
}

func (w *watched) ShardOfIncidents(_ context.Context, s incident.Subject) (uint32, error) {
	if s.Room == "" {
		return 0, nil
	}
	return w.shardOf(s.Room, 0).id, nil
}

// judge may answer late, with what it found before.
func (w *watched) judge(ctx context.Context, c incident.Case, mayClose bool) (query.Judgement, error) {
	var delay time.Duration
	defer func() { time.Sleep(delay) }()
	defer w.lock()()
	if w.unlucky() {
		return query.Judgement{}, errLost
	}
	if w.fails != nil {
		if err := w.fails(c); err != nil {
			return query.Judgement{}, err
		}
	}
	if w.unlucky() {
		delay = time.Duration(w.random.IntN(8000)) * time.Millisecond
	}
	judged, err := w.service().JudgeCase(ctx, c, mayClose)
	return *overTheWire(&judged), err
}

func (w *watched) votesOf(_ context.Context, id uint32, note votes.Change) ([]incident.Change, error) {
	defer w.lock()()
	if w.unlucky() {
		return nil, errLost
	}
	return w.shards[id].VotesOf(note)
}

func (w *watched) deliver(_ context.Context, e *incident.Event, _ func() bool) error {
	defer w.lock()()
	if w.unlucky() {
		return errLost
	}
	if !slices.ContainsFunc(w.heard, func(o incident.Event) bool { return o.ID == e.ID }) {
		w.heard = append(w.heard, *e)
	}
	return nil
}

// wait lets time pass for the shards and the monitors alike.
func (w *watched) wait(ms int64) {
	for ; ms >= 500; ms -= 500 {
		time.Sleep(500 * time.Millisecond)
		w.mu.Lock()
		w.runTo(w.now + 500)
		if w.random.IntN(1000) < w.lossPercent {
			turn := w.random.IntN(4)
			w.duty[0].Store(turn%2 == 0)
			w.duty[1].Store(turn != 0)
		}
		w.mu.Unlock()
	}
}

// loseCalls with 0 also leaves the first monitor on duty alone.
func (w *watched) loseCalls(percent int) {
	defer w.lock()()
	w.lossPercent = percent
	w.duty[0].Store(true)
	w.duty[1].Store(false)
}

// play saves each arrival at its time, or at once if that has passed.
func (w *watched) play(all []arrival) {
	for _, a := range inOrderOfArrival(all) {
		w.wait(a.at - w.now)
		w.mu.Lock()
		w.saved = append(w.saved, a)
		if a.report == nil {
			w.addresses[a.session] = w.register(a.room, *a.session)
		} else {
			w.send(w.addresses[a.session], a.report)
		}
		w.mu.Unlock()
	}
}

func (w *watched) has(room string) bool {
	return slices.ContainsFunc(w.saved, func(a arrival) bool { return a.room == room })
}

func (w *watched) eraseRoom(room string) {
	defer w.lock()()
	w.erase(room)
	w.saved = slices.DeleteFunc(w.saved, func(a arrival) bool { return a.room == room })
}

func (w *watched) sealAll() {
	for _, s := range w.shards {
		s.WantSeal()
	}
	w.wait(500)
	for _, s := range w.shards {
		s.WaitForSeal()
	}
}

var allIncidents = &incident.Filter{Span: clock.Always, Limit: 1000}

func (w *watched) listed() (all []incident.Incident) {
	defer w.lock()()
	for _, s := range w.shards {
		all = append(all, *must(s.Incidents(allIncidents))...)
	}
	return allIncidents.Page(all)
}

// workLeft describes the notes and events that wait on the shards, if any do.
func (w *watched) workLeft() (left string) {
	defer w.lock()()
	for _, s := range w.shards {
		if p := must(s.Pulse(&shard.PulseQuestion{Work: true})); len(p.Suspects)+len(p.Changes)+len(p.Events) > 0 {
			left += fmt.Sprintf("%+v %+v %+v\n", p.Suspects, p.Changes, p.Events)
		}
	}
	return left
}

// settle waits until the monitors have nothing left to do, and holds what they found against diagnose and the webhook.
// It returns the culprits.
func (w *watched) settle() (culprits []string) {
	w.t.Helper()
	for deadline := w.now + 900_000; w.workLeft() != ""; w.wait(5000) {
		if w.now > deadline {
			w.t.Fatalf("work is left: %s", w.workLeft())
		}
	}
	// diagnose has no clock, and so also judges the times that only stray timestamps name.
	kept := &incident.Filter{Span: clock.Span{From: w.now - watchedRetention, To: w.now}, Limit: allIncidents.Limit}
	got, want := w.listed(), must(record(w.saved).Incidents(w.t.Context(), kept))
	for at, i := range got {
		if i.Status == verdict.Revised {
			got[at].Status = verdict.Final
		}
		twin := func(o incident.Incident) bool {
			renewed := o.Start == i.End && i.End-i.Start > (incident.RenewalSlices-1)*incident.SliceMs
			return !renewed && o.Culprit == i.Culprit && o.Room == i.Room && o.Span().Widen(incident.LullMs, incident.LullMs).Overlaps(i.Span())
		}
		culprits = append(culprits, i.Culprit)
		if slices.ContainsFunc(got[:at], twin) {
			w.t.Errorf("one fault has two incidents: %+v", got)
		}
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("the shards have\n%+v\nand diagnose has\n%+v", got, want)
	}
	last := map[string]incident.EventType{}
	for _, e := range w.heard {
		last[e.Incident.ID] = e.Type
	}
	for _, i := range got {
		if last[i.ID] != incident.Ended {
			w.t.Errorf("the last that the webhook heard of the listed incident %s is %q", i.ID, last[i.ID])
		}
		delete(last, i.ID)
	}
	for id, kind := range last {
		// An erasure withdraws only those that are open.
		ofErased := slices.ContainsFunc(w.heard, func(e incident.Event) bool {
			return e.Incident.ID == id && e.Incident.Room != "" && !w.has(e.Incident.Room)
		})
		if kind == incident.Opened || kind == incident.Ended && !ofErased {
			w.t.Errorf("the last that the webhook heard of %s, which is not listed, is %q", id, kind)
		}
	}
	return culprits
}

func (w *watched) expect(when string, culprits ...string) {
	w.t.Helper()
	if got := w.settle(); !slices.Equal(got, culprits) {
		w.t.Errorf("%s: the incidents blame %q, want %q", when, got, culprits)
	}
}

// lecture is a room in which u-0 speaks. Each report arrives as it is made.
type lecture struct {
	room, relay     string
	opened          int64
	people, seconds int
	// lost gives the packets, of 50, that somebody's report on a second has as lost.
	lost func(person, second int) int
}

func lostDuring(from, to int, bySpeaker bool) func(person, second int) int {
	return func(person, second int) int {
		if second >= from && second < to && (person > 0 || bySpeaker) {
			return 18
		}
		return 0
	}
}

func (l lecture) arrivals() (all []arrival) {
	for i := range l.people {
		s := &report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Role: report.Viewer, JoinedAt: l.opened}
		all = append(all, arrival{at: l.opened - 1000, room: l.room, session: s})
		for seq := range l.seconds {
			r := spoken(l.opened, seq, i == 0, l.lost(i, seq))
			r.Relay, r.Last = l.relay, report.FlagIf(seq == l.seconds-1)
			all = append(all, arrival{r.T, l.room, s, r})
		}
	}
	return all
}
