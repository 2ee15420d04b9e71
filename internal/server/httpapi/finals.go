package httpapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

const (
	// finalsQueue and finalsWriters keep up with 20,000 tickets a minute at one process, through an election.
	finalsQueue   = 2048
	finalsWriters = 16
	// finalsRemembered saves writing a final again when the console or a second agent repeats the question.
	finalsRemembered = 16384
	// earlierWait bounds what looking for an earlier final adds to a ticket.
	earlierWait = 300 * time.Millisecond
)

// finding is the gist of a final verdict.
type finding struct {
	Version  int    `json:"v"`
	IssuedAt int64  `json:"issued_at"`
	Sentence string `json:"sentence"`
	verdict.Blame
	Start    int64  `json:"start,omitzero"`
	End      int64  `json:"end,omitzero"`
	Affected int    `json:"affected"`
	Compared int    `json:"compared"`
	Digest   string `json:"digest"`
}

// finals keeps the final verdicts that were given, so that a revision can show what it overturns.
// No ticket waits for that, and none fails by it: a final that cannot be kept is only counted.
type finals struct {
	rooms   Rooms
	queue   chan keptFinal
	kept    *lru.Cache[question, string] // to the digest
	stop    context.CancelFunc
	writers sync.WaitGroup
}

type question struct{ room, key string }

type keptFinal struct {
	question
	finding
}

func questionOf(v *verdict.Verdict) question {
	r := v.Reading
	return question{r.Room, fmt.Sprintf("final/%d/%d/%d/%s", v.RulesVersion, r.From, r.To, r.Participant)}
}

func newFinals(rooms Rooms) *finals {
	kept, _ := lru.New[question, string](finalsRemembered) // fails only for a size of zero
	ctx, stop := context.WithCancel(context.Background())
	f := &finals{rooms: rooms, queue: make(chan keptFinal, finalsQueue), kept: kept, stop: stop}
	for range finalsWriters {
		f.writers.Go(func() {
			for {
				select {
				case final := <-f.queue:
					f.write(ctx, final)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	return f
}

func (f *finals) close() {
	f.stop()
	f.writers.Wait()
}

func (f *finals) keep(v *verdict.Verdict, now time.Time) {
	q := questionOf(v)
	if digest, _ := f.kept.Get(q); digest == v.Digest {
		return
	}
	f.kept.Add(q, v.Digest)
	select {
	case f.queue <- keptFinal{q, finding{noteVersion, now.UnixMilli(), v.Sentence, v.Blame, v.Start, v.End, v.Affected, v.Compared, v.Digest}}:
	default:
		f.lose(q)
	}
}

func (f *finals) write(ctx context.Context, final keptFinal) {
	ctx, cancel := context.WithTimeout(ctx, writeWait)
	defer cancel()
	text, err := json.Marshal(final.finding)
	if err != nil || f.rooms.PutNote(ctx, final.room, final.key, text) != nil {
		f.lose(final.question)
	}
}

func (f *finals) lose(q question) {
	f.kept.Remove(q)
	finalsUnrecorded.Inc()
}

// overturnedBy returns the final that was given on the same question, if its finding was another.
func (f *finals) overturnedBy(ctx context.Context, v *verdict.Verdict) *finding {
	ctx, cancel := context.WithTimeout(ctx, earlierWait)
	defer cancel()
	q := questionOf(v)
	text, err := readNote(ctx, f.rooms, q.room, q.key)
	var earlier finding
	if err != nil || json.Unmarshal(text, &earlier) != nil || earlier.Digest == v.Digest {
		return nil
	}
	return &earlier
}
