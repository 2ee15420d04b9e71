package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
)

const (
	// sentenceWait is how long a ticket waits to store again a sentence that an erasure has taken.
	sentenceWait = 200 * time.Millisecond
	storeAgain   = 100 * time.Millisecond

	erasedSentence = "Its sentence went when a name in the room was erased."
)

var (
	errNotStored = apierr.New(apierr.Unavailable, "a final verdict is stored before it is given, and the room's shard takes no writes just now; try again")
	errOvertaken = apierr.New(apierr.Unavailable, "something in the room was erased while this ticket was judged; try again")
	errWasFinal  = apierr.New(apierr.Unavailable, "this verdict has been final, and not all the evidence on it is in reach just now")
)

// finalGist is the gist of a final verdict.
type finalGist struct {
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
// A final is stored as two notes, in one entry. Its gist, which has no sentence, decides, as it outlasts the erasure of a name.
// No final is given before its gist is stored: were the process to die, nothing could tell later answers of it.
type finals struct{ rooms Rooms }

type question struct{ room, key string }

func questionOf(v *verdict.Verdict) question { return questionUnder(v.RulesVersion, v.Reading) }

func questionUnder(rulesVersion int, r *verdict.Reading) question {
	key := fmt.Sprintf("final/%d/%d/%d/%s", rulesVersion, r.From, r.To, r.Participant)
	if r.Culprit != "" {
		key = fmt.Sprintf("culprit/%x/%s", r.Culprit, key)
	}
	return question{r.Room, key}
}

func newFinals(rooms Rooms) *finals { return &finals{rooms: rooms} }

// judge hears a ticket, and settles its verdict. One that another ticket's final or an erasure has overtaken is heard once more.
func (f *finals) judge(ctx context.Context, hear func(context.Context) (*verdict.Verdict, error), now func() time.Time) (v *verdict.Verdict, earlier *finalGist, err error) {
	for hearing := range 2 {
		if hearing == 0 {
			v, err = hear(query.AssumingNoFinal(ctx))
		} else {
			ctx = f.rooms.AsOfNow(ctx)
			v, err = hear(ctx)
		}
		if err != nil {
			return nil, nil, err
		}
		earlier, err = f.settle(ctx, v, now())
		if !errors.Is(err, errWasFinal) && !errors.Is(err, errOvertaken) {
			break
		}
	}
	return v, earlier, err
}

func roomIsOpen(v *verdict.Verdict) bool {
	return v.Status == verdict.Provisional && (v.Waiting == nil || v.Watermark < v.Waiting.Until)
}

// keepRevised keeps a verdict that was revised, but never final, from turning provisional when more late reports make it
// read a relay that is still open, or a shard fails. It stores an empty finding as a mark, and fails a provisional verdict that finds one.
func (f *finals) keepRevised(ctx context.Context, v *verdict.Verdict) error {
	if v.Status == verdict.Final {
		return nil
	}
	q := questionOf(v)
	q.key = "revised/" + q.key
	mark, _, err := f.read(ctx, q)
	switch {
	case err != nil:
	case mark == nil && v.Status == verdict.Revised:
		_, err = f.keep(ctx, q, finalGist{Version: noteVersion})
	case mark != nil && v.Status == verdict.Provisional:
		err = errWasFinal
	}
	return err
}

// settle returns the final that a verdict overturns, if any. A second final with another digest becomes revised.
// The verdict must have been judged under ctx, and ctx come from fanout.WithSources.
func (f *finals) settle(ctx context.Context, v *verdict.Verdict, now time.Time) (*finalGist, error) {
	if roomIsOpen(v) {
		return nil, nil // the room's own watermark shows that there has been no final
	}
	q := questionOf(v)
	given, has, err := f.read(ctx, q)
	final := finalGist{noteVersion, now.UnixMilli(), v.Sentence, v.Blame, v.Start, v.End, v.Affected, v.Compared, v.Digest}
	switch {
	case err != nil, v.Status != verdict.Final, given != nil && given.Digest != v.Digest:
	case !has.gist:
		given, err = f.keep(ctx, q, final)
	case !has.sentence:
		briefly, cancel := context.WithTimeout(ctx, sentenceWait)
		_, _ = f.keep(briefly, q, final) // or else the next ticket on the question does
		cancel()
	}
	if err == nil && given == nil {
		err = f.keepRevised(ctx, v)
	}
	if err == nil && given == nil && v.Status == verdict.Revised {
		given, err = f.underEarlierRules(ctx, v)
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

// underEarlierRules returns the last final that an earlier release gave on a verdict's question, if it found something else.
// Its digest differs in any case.
func (f *finals) underEarlierRules(ctx context.Context, v *verdict.Verdict) (*finalGist, error) {
	given := make([]*finalGist, v.RulesVersion)
	var reads errgroup.Group
	for version := 1; version < v.RulesVersion; version++ {
		reads.Go(func() (err error) {
			given[version], _, err = f.read(ctx, questionUnder(version, v.Reading))
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	slices.Reverse(given)
	last := cmp.Or(given...)
	if last == nil || last.Blame == v.Blame && last.Start == v.Start && last.End == v.End && last.Affected == v.Affected && last.Compared == v.Compared {
		return nil, nil
	}
	return last, nil
}

// parts says which notes of a final are stored.
type parts struct{ gist, sentence bool }

// read returns the final that is stored on a question, or nil.
func (f *finals) read(ctx context.Context, q question) (_ *finalGist, has parts, _ error) {
	notes, err := f.rooms.Notes(ctx, q.room, q.key)
	if err != nil {
		return nil, has, err
	}
	return finalIn(notes, q)
}

func finalIn(notes []fanout.Note, q question) (_ *finalGist, has parts, err error) {
	var worded, gist *finalGist
	for _, note := range notes {
		switch {
		case note.Value == nil:
		case note.Key == q.key:
			err = errors.Join(err, json.Unmarshal(note.Value, &worded))
		case note.Key == q.key+command.Nameless:
			err = errors.Join(err, json.Unmarshal(note.Value, &gist))
		}
	}
	has = (parts{gist != nil, worded != nil})
	switch {
	case err != nil:
		return nil, has, fmt.Errorf("the stored final verdict: %w", err)
	case gist == nil:
		return worded, has, nil
	case worded != nil && worded.Digest == gist.Digest:
		gist.Sentence = worded.Sentence
	default:
		gist.Sentence = erasedSentence
	}
	return gist, has, nil
}

// keep tries until a final is stored, and returns the one that stands: another process may have been first.
func (f *finals) keep(ctx context.Context, q question, final finalGist) (*finalGist, error) {
	worded, badWorded := json.Marshal(final, encoding)
	final.Sentence = ""
	gist, badGist := json.Marshal(final, encoding)
	if err := errors.Join(badWorded, badGist); err != nil {
		return nil, err
	}
	endTurn(ctx)
	var refusal error = errNotStored
	for {
		notes, err := f.rooms.KeepNote(ctx, q.room, q.key, worded, gist)
		switch {
		case err == nil:
			given, _, err := finalIn(notes, q)
			if given == nil && err == nil {
				return nil, errOvertaken
			}
			return given, err
		case apierr.Is(err, apierr.UnknownRoom):
			return nil, errOvertaken
		case ctx.Err() != nil: // The time may have gone on an election, whatever the last step says.
		case apierr.Is(err, apierr.Overloaded):
			refusal = err
		default:
			refusal = errNotStored
		}
		if !sleep.For(ctx, storeAgain) {
			return nil, refusal
		}
	}
}
