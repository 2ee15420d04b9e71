package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// A vouch that gives data up may lose what was acknowledged while a copy lagged, which the checker would not forgive.
// So these rooms stay out of the record, and only what is found in them goes there.

const (
	// With rollbackRooms of each kind, every shard is nearly always the home of each.
	rollbackRooms = 18
	// rollbackPatience outlasts the repeat of the erasures.
	rollbackPatience = 2 * time.Minute
)

// The seqs that each client sends.
const seqOnJoining, seqAfterVouch = 0, 1

// straddler is a room that is in use on both sides of a vouch.
type straddler struct {
	*Workload
	id     string
	rng    *rand.Rand
	joined int
	guests []*straddlingGuest
	erased []report.Session
}

type straddlingGuest struct {
	session report.Session
	token   string
	// inDoubt says that it joined while a copy lagged. owed lists the seqs that the recording must have.
	inDoubt bool
	owed    []int64
}

// StraddleRollback fills rooms of several lanes before a copy lags, while it does, and after the vouch that goes on from it.
// Some begin during the lag, and some are erased then and used again.
func (w *Workload) StraddleRollback(lag, vouch func() error) error {
	rooms := make([]*straddler, 4*rollbackRooms)
	for i := range rooms {
		rooms[i] = &straddler{Workload: w, id: fmt.Sprintf("faults-%d-straddler-%d-%d", w.Seed, i, record.Now()), rng: rand.New(rand.NewPCG(w.Seed, uint64(i)))}
	}
	inEach := func(do func(kind int, r *straddler) error) {
		var playing sync.WaitGroup
		for i, r := range rooms {
			playing.Go(func() { w.Record.Look(record.Agreed, r.id, do(i%4, r)) })
		}
		playing.Wait()
	}
	const beginsEarly, isErased = 1, 2
	inEach(func(kind int, r *straddler) error {
		if kind&beginsEarly == 0 {
			return nil
		}
		return r.join(false)
	})
	if err := lag(); err != nil {
		return err
	}
	inEach(func(kind int, r *straddler) error {
		if kind&isErased == 0 {
			return r.join(true)
		}
		return errors.Join(r.join(true), r.erase(), r.join(true))
	})
	if err := vouch(); err != nil {
		return err
	}
	inEach(func(_ int, r *straddler) error {
		return errors.Join(r.join(false), r.reportAfterVouch(), r.audit(), r.renewAll(), r.reportAfterVouch(), r.audit())
	})
	return nil
}

// settle repeats a call, at one process after another, while it is refused for now or gets no answer.
func (r *straddler) settle(kind record.Kind, key, path string, body any, read func([]byte) error) (e *record.Event) {
	for began := time.Now(); ; sleep(r.ctx, retryPause) {
		e = &record.Event{Kind: kind, Node: r.node(r.rng.IntN(1000))}
		r.call(r.ctx, e, exportPatience, key, path, body, read)
		passing := e.Status == 0 || e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTooManyRequests
		if !passing || r.ctx.Err() != nil || time.Since(began) > rollbackPatience {
			return e
		}
	}
}

func failure(what string, e *record.Event) error {
	if e.OK() {
		return nil
	}
	return fmt.Errorf("%s gets %d %s", what, e.Status, e.Error)
}

func ignore([]byte) error { return nil }

// enrol registers some guests and gives them their tokens, and repeats some other sessions with them.
func (r *straddler) enrol(guests []*straddlingGuest, others ...report.Session) error {
	var sessions []report.Session
	for _, g := range guests {
		sessions = append(sessions, g.session)
	}
	var answer struct{ Sessions []struct{ Token string } }
	e := r.settle(record.Register, r.BackendKey, "/v1/rooms/"+r.id+"/sessions", map[string]any{"sessions": append(sessions, others...)}, into(&answer))
	for i := 0; e.OK() && i < len(guests); i++ {
		guests[i].token = answer.Sessions[i].Token
	}
	return failure("a registration", e)
}

func (r *straddler) post(g *straddlingGuest, seq int64) *record.Event {
	one := report.Report{Seq: seq, T: g.session.JoinedAt + 1000*(seq+1), Dur: report.N(1000), Relay: "relay-of-" + r.id, RTT: report.N(30)}
	return r.settle(record.Post, g.token, "/v1/reports", batch{Reports: []report.Report{one}}, ignore)
}

// join adds up to three lanes of people, who each send a report.
func (r *straddler) join(inDoubt bool) error {
	guests := make([]*straddlingGuest, 1+r.rng.IntN(3*NarrowLane))
	for i := range guests {
		r.joined++
		session := report.Session{ID: fmt.Sprint("s-", r.joined), Participant: fmt.Sprint(r.id, "-", r.joined), Name: name(r.joined), JoinedAt: record.Now()}
		guests[i] = &straddlingGuest{session: session, inDoubt: inDoubt, owed: []int64{seqOnJoining}}
	}
	err := r.enrol(guests)
	for i := 0; err == nil && i < len(guests); i++ {
		err = failure("a first report", r.post(guests[i], seqOnJoining))
	}
	r.guests = append(r.guests, guests...)
	return err
}

func (r *straddler) erase() error {
	for _, g := range r.guests {
		r.erased = append(r.erased, g.session)
	}
	r.guests = nil
	defer sleep(r.ctx, 10*time.Millisecond) // so that the next to join is later than the erasure
	return failure("the erasure", r.settle(record.Erase, r.OperatorKey, "/v1/rooms/"+r.id, nil, ignore))
}

// reportAfterVouch renews a token after a 401, as the clients do. Only such a session can have lost its first report.
func (r *straddler) reportAfterVouch() (err error) {
	for _, g := range r.guests {
		e := r.post(g, seqAfterVouch)
		if e.Status == http.StatusUnauthorized && g.inDoubt {
			err, g.owed = errors.Join(err, r.enrol([]*straddlingGuest{g})), nil
			e = r.post(g, seqAfterVouch)
		}
		err, g.inDoubt, g.owed = errors.Join(err, failure("a report of "+g.session.ID, e)), false, append(g.owed, seqAfterVouch)
	}
	return err
}

// renewAll registers everybody again in another order, the erased too.
func (r *straddler) renewAll() error {
	slices.Reverse(r.guests)
	return r.enrol(r.guests, r.erased...)
}

// audit wants each guest and each report that is owed once in the recording, and no erased session anywhere.
func (r *straddler) audit() error {
	seen, sessions := map[record.Line]int{}, 0
	err := failure("the export", r.settle(record.Export, r.AgentKey, "/v1/rooms/"+r.id+"/recording", nil, func(body []byte) (err error) {
		for text := range bytes.Lines(body) {
			line := struct {
				Session string
				Seq     int64
			}{Seq: record.NoSeq}
			err = errors.Join(err, json.Unmarshal(text, &line))
			seen[record.Line{Session: line.Session, Seq: line.Seq}]++
			if line.Seq == record.NoSeq {
				sessions++
			}
		}
		return err
	}))
	if sessions != len(r.guests) {
		err = errors.Join(err, fmt.Errorf("it has %d sessions, and not %d", sessions, len(r.guests)))
	}
	for _, g := range r.guests {
		for _, seq := range append([]int64{record.NoSeq}, g.owed...) {
			if line := (record.Line{Session: g.session.ID, Seq: seq}); seen[line] != 1 {
				err = errors.Join(err, fmt.Errorf("it has seq %d of %s %d times", seq, line.Session, seen[line]))
			}
		}
	}
	for _, s := range r.erased {
		if e := r.settle(record.Export, r.AgentKey, "/v1/people/"+s.Participant+"/sessions", nil, ignore); e.Status != http.StatusNotFound {
			err = errors.Join(err, fmt.Errorf("the search for the erased %s gets %d", s.ID, e.Status))
		}
	}
	return err
}
