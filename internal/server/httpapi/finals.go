package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// storeWait is how long a ticket waits for its final to be stored. It outlasts an election.
	storeWait = 700 * time.Millisecond
	// finalsOwed may be waiting to be stored at one process: those of two minutes at the peak.
	finalsOwed = 10_000
	storeAgain = 100 * time.Millisecond

	erasedSentence = "Its sentence went when a name in the room was erased."
)

var (
	errFinalsOwed = apierr.New(apierr.Overloaded, "final verdicts cannot be stored as fast as they are asked for; try again, or at another node")
	errFinalOwed  = apierr.New(apierr.Unavailable, "the final verdict that was given on this question is not stored yet; try again")
	errWasFinal   = apierr.New(apierr.Unavailable, "this verdict has been final, and not all the evidence on it is in reach just now")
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

// finals holds every answer to the first final verdict that was given on its question.
//
// A final is stored as two notes. The one without the sentence decides, as it outlasts the erasure of a name.
// If a shard answers questions and takes no writes, its finals are given all the same, and stored once it does.
type finals struct {
	rooms   Rooms
	closing context.Context
	stop    context.CancelFunc
	writers sync.WaitGroup

	mu   sync.Mutex
	owed map[question]*owedFinal
}

type question struct{ room, key string }

type owedFinal struct {
	digest string
	done   chan struct{}
}

func questionOf(v *verdict.Verdict) question {
	r := v.Reading
	return question{r.Room, fmt.Sprintf("final/%d/%d/%d/%s", v.RulesVersion, r.From, r.To, r.Participant)}
}

func newFinals(rooms Rooms) *finals {
	f := &finals{rooms: rooms, owed: map[question]*owedFinal{}}
	f.closing, f.stop = context.WithCancel(context.Background())
	return f
}

// close gives the finals that are owed a last chance.
func (f *finals) close() {
	defer f.stop()
	defer time.AfterFunc(writeWait, f.stop).Stop()
	f.writers.Wait()
}

// judge hears a ticket, and settles its verdict. One that was provisional may have been overtaken by another ticket's final, and is heard once more.
func (f *finals) judge(ctx context.Context, hear func(context.Context) (*verdict.Verdict, error), now func() time.Time) (v *verdict.Verdict, earlier *finding, err error) {
	for range 2 {
		if v, err = hear(ctx); err != nil {
			return nil, nil, err
		}
		if earlier, err = f.settle(ctx, v, now()); !errors.Is(err, errWasFinal) {
			break
		}
	}
	return v, earlier, err
}

// settle returns the final that a verdict overturns, if any. A second final with another digest becomes revised.
// The verdict must have been judged under ctx, and ctx come from fanout.WithSources.
func (f *finals) settle(ctx context.Context, v *verdict.Verdict, now time.Time) (*finding, error) {
	if v.Status == verdict.Provisional && (v.Waiting == nil || v.Watermark < v.Waiting.Until) {
		return nil, nil // the room's own watermark shows that there has been no final
	}
	q := questionOf(v)
	if owed := f.owedOn(q); owed != nil && owed.digest != v.Digest && !owed.await(ctx) {
		return nil, errFinalOwed
	}
	given, err := f.read(ctx, q)
	if err == nil && v.Status == verdict.Final && (given == nil || given.Digest == v.Digest && given.Sentence == erasedSentence) {
		given, err = f.keep(ctx, q, finding{noteVersion, now.UnixMilli(), v.Sentence, v.Blame, v.Start, v.End, v.Affected, v.Compared, v.Digest})
	}
	switch {
	case given == nil || err != nil:
		return nil, err
	case v.Status == verdict.Provisional:
		return nil, errWasFinal
	case given.Digest == v.Digest:
		return nil, nil
	case v.Status == verdict.Final:
		slog.Warn("a final verdict has changed with no late evidence, and is given as revised", "room", q.room, "was", given.Digest, "is", v.Digest)
		v.Sentence = strings.TrimSuffix(v.Sentence, ".") + " (revised: the evidence has changed since it was final)."
		v.SetStatus(verdict.Revised)
	}
	if given.Culprit != "" {
		fanout.Quote(ctx, q.room, given.Culprit)
	}
	return given, nil
}

// read returns the final that is stored on a question, or nil.
func (f *finals) read(ctx context.Context, q question) (*finding, error) {
	notes, err := f.rooms.Notes(ctx, q.room, q.key)
	if err != nil {
		return nil, err
	}
	var worded, nameless *finding
	for _, note := range notes {
		switch {
		case note.Value == nil:
		case note.Key == q.key:
			err = errors.Join(err, json.Unmarshal(note.Value, &worded))
		case note.Key == q.key+command.Nameless:
			err = errors.Join(err, json.Unmarshal(note.Value, &nameless))
		}
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the stored final verdict: %w", err)
	case nameless == nil:
		return worded, nil
	case worded != nil && worded.Digest == nameless.Digest:
		nameless.Sentence = worded.Sentence
	default:
		nameless.Sentence = erasedSentence
	}
	return nameless, nil
}

// keep stores a final, and returns the one that stands: another process may have been first.
func (f *finals) keep(ctx context.Context, q question, final finding) (*finding, error) {
	owed, err := f.owe(ctx, q, final)
	if err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	if !owed.await(brief) {
		return nil, nil
	}
	return f.read(ctx, q)
}

func (o *owedFinal) await(ctx context.Context) bool {
	select {
	case <-o.done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *finals) owedOn(q question) *owedFinal {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.owed[q]
}

// owe starts to store a final, unless that is under way.
func (f *finals) owe(ctx context.Context, q question, final finding) (*owedFinal, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch owed := f.owed[q]; {
	case owed != nil && owed.digest != final.Digest:
		return nil, errFinalOwed
	case owed != nil:
		return owed, nil
	case len(f.owed) >= finalsOwed:
		return nil, errFinalsOwed
	}
	owed := &owedFinal{final.Digest, make(chan struct{})}
	f.owed[q] = owed
	f.writers.Go(func() {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(f.closing, cancel)()
		nameless := final
		nameless.Sentence = ""
		var both errgroup.Group
		both.Go(func() error { return f.write(ctx, q.room, q.key, final) })
		both.Go(func() error { return f.write(ctx, q.room, q.key+command.Nameless, nameless) })
		if err := both.Wait(); err != nil {
			finalsUnrecorded.Inc()
			slog.Error("a final verdict was given and could not be stored", "room", q.room, "error", err)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.owed, q)
		close(owed.done)
	})
	return owed, nil
}

// write tries until a note is stored, or an erasure has made that needless.
func (f *finals) write(ctx context.Context, room, key string, final finding) error {
	text, err := json.Marshal(final, encoding)
	if err != nil {
		return err
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, writeWait)
		err := f.rooms.PutNote(attempt, room, key, text)
		cancel()
		if err == nil || errors.Is(err, fanout.ErrErasedSince) || apierr.Is(err, apierr.UnknownRoom) {
			return nil
		} else if !sleep.For(ctx, storeAgain) {
			return err
		}
	}
}
