package httpapi

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/server/auth"
)

func (b *rig) askTicket(status int) map[string]any {
	b.t.Helper()
	return b.want(status, ticketLine, b.as(auth.Agent), "").json
}

// expectOverturned adds a witness that is not marked as late, and so gives another final.
func (b *rig) expectOverturned(final map[string]any) {
	b.t.Helper()
	b.fillSession("u-5", "Di")
	got := b.askTicket(http.StatusOK)
	earlier, _ := got["earlier"].(map[string]any)
	if final["status"] != "final" || got["status"] != "revised" || !strings.Contains(fmt.Sprint(got["sentence"]), "(revised: ") ||
		got["digest"] == final["digest"] || earlier["digest"] != final["digest"] || earlier["sentence"] != final["sentence"] {
		b.t.Errorf("after %v\ncomes %v", final, got)
	}
}

func TestASecondFinalWithAnotherDigestIsRevised(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		final := b.askTicket(http.StatusOK)
		b.finals = newFinals(b.cluster) // as in another process
		b.expectOverturned(final)
	})
}

func TestAFinalWaitsOutTheLongestElection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.cluster.noWrites.Store(true)
		time.AfterFunc(1500*time.Millisecond, func() { b.cluster.noWrites.Store(false) })
		final := b.askTicket(http.StatusOK)
		b.cluster.noWrites.Store(true)
		b.expectOverturned(final)
	})
}

func TestAStoredFinalIsGivenWhileNothingCanBeStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		final := b.askTicket(http.StatusOK)
		b.cluster.noWrites.Store(true)
		if again := b.askTicket(http.StatusOK); again["status"] != "final" || again["digest"] != final["digest"] {
			t.Errorf("after %v\ncomes %v", final, again)
		}
	})
}

func TestAVerdictIsRefusedIfItsFinalCannotBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.askTicket(http.StatusOK)
		b.cluster.noNotes.Store(true)
		b.askTicket(http.StatusServiceUnavailable)
	})
}

func TestNoVerdictIsProvisionalAfterAFinal(t *testing.T) {
	f := newFinals(newFake())
	settle := func(status verdict.Status) error {
		v := &verdict.Verdict{Status: status, Watermark: 2, Waiting: &verdict.Waiting{Until: 1}, Reading: &verdict.Reading{Room: "7731"}}
		_, err := f.settle(t.Context(), v, time.Now())
		return err
	}
	if before, final := settle(verdict.Provisional), settle(verdict.Final); before != nil || final != nil {
		t.Fatal(before, final)
	}
	if err := settle(verdict.Provisional); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAProvisionalVerdictThatAFinalOvertookIsHeardAgain(t *testing.T) {
	f := newFinals(newFake())
	statuses := []verdict.Status{verdict.Final, verdict.Provisional, verdict.Final}
	hear := func(context.Context) (v *verdict.Verdict, _ error) {
		v, statuses = &verdict.Verdict{Status: statuses[0], Watermark: 2, Waiting: &verdict.Waiting{Until: 1}, Reading: &verdict.Reading{Room: "7731"}}, statuses[1:]
		return v, nil
	}
	for range 2 {
		if v, _, err := f.judge(t.Context(), hear, time.Now); err != nil || v.Status != verdict.Final {
			t.Fatal(v, err)
		}
	}
}

// Whatever is given as final while nothing can be stored dies with the process, so nothing may be.
func TestAFinalOutlivesAProcessThatDiesWhileNothingCanBeStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.cluster.noWrites.Store(true)
		began := time.Now()
		if refusal := b.askTicket(http.StatusServiceUnavailable); !strings.Contains(fmt.Sprint(refusal), "takes no writes") || time.Since(began) >= 2*time.Second {
			t.Errorf("after %v comes %v", time.Since(began), refusal)
		}
		b.cluster.noWrites.Store(false)
		final := b.askTicket(http.StatusOK)
		b.cluster.noWrites.Store(true)
		b.finals = newFinals(b.cluster)
		b.expectOverturned(final)
	})
}

// erasing refuses the first final's notes, as a shard does whose room has changed since it was read.
type erasing struct {
	*fake
	refusals atomic.Int32
}

func (e *erasing) KeepNote(ctx context.Context, room, key string, _, gist []byte) ([]fanout.Note, error) {
	if e.refusals.Add(1) == 1 {
		return nil, nil
	}
	return e.fake.KeepNote(ctx, room, key, nil, gist)
}

func TestAFinalThatAnErasureOvertookIsHeardAgain(t *testing.T) {
	f, hearings := newFinals(&erasing{fake: newFake()}), 0
	v, _, err := f.judge(t.Context(), func(context.Context) (*verdict.Verdict, error) {
		hearings++
		return &verdict.Verdict{Status: verdict.Final, Digest: fmt.Sprint(hearings), Reading: &verdict.Reading{Room: "7731"}}, nil
	}, time.Now)
	if err != nil {
		t.Fatal(err)
	}
	if stored, _, err := f.read(t.Context(), questionOf(v)); stored == nil || stored.Digest != v.Digest {
		t.Errorf("%+v was given, and %+v is stored: %v", v, stored, err)
	}
}

func TestAFinalThatHasLostItsSentenceIsGivenWhileNothingCanBeStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		final := b.askTicket(http.StatusOK)
		maps.DeleteFunc(b.cluster.notes, func(q question, _ []byte) bool { return !strings.HasSuffix(q.key, command.Nameless) })
		b.cluster.noWrites.Store(true)
		if again := b.askTicket(http.StatusOK); again["status"] != "final" || again["digest"] != final["digest"] {
			t.Errorf("after %v\ncomes %v", final, again)
		}
	})
}

func TestARevisedVerdictShowsTheFinalOfEarlierRules(t *testing.T) {
	f := newFinals(newFake())
	settle := func(rules int, status verdict.Status, culprit string) (*verdict.Verdict, *finalGist) {
		v := &verdict.Verdict{RulesVersion: rules, Status: status, Digest: fmt.Sprint(rules, culprit), Reading: &verdict.Reading{Room: "7731"}}
		v.Culprit = culprit
		earlier, err := f.settle(t.Context(), v, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		return v, earlier
	}
	settle(2, verdict.Final, "a")
	settle(3, verdict.Final, "b")
	if _, earlier := settle(5, verdict.Revised, "c"); earlier == nil || earlier.Digest != "3b" {
		t.Errorf("a revised verdict overturns %+v", earlier)
	}
	if _, earlier := settle(5, verdict.Revised, "b"); earlier != nil {
		t.Errorf("the same finding overturns %+v", earlier)
	}
	if v, earlier := settle(5, verdict.Final, "c"); v.Status != verdict.Final || earlier != nil {
		t.Errorf("the first final of new rules is %s, and overturns %+v", v.Status, earlier)
	}
	if _, earlier := settle(5, verdict.Revised, "d"); earlier == nil || earlier.Digest != "5c" {
		t.Errorf("after that, a revised verdict overturns %+v", earlier)
	}
}
