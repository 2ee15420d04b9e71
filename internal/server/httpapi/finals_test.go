package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/knownbug"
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

func TestAFinalThatWasGivenDuringAnOutageIsShownWhenItIsOverturned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.cluster.noWrites.Store(true)
		final := b.askTicket(http.StatusOK)
		time.Sleep(time.Hour)
		b.cluster.noWrites.Store(false)
		b.expectOverturned(final)
	})
}

func TestAVerdictIsRefusedIfItsFinalCannotBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.cluster.noWrites.Store(true)
		b.askTicket(http.StatusOK)
		b.fillSession("u-5", "Di")
		b.askTicket(http.StatusServiceUnavailable)
		b.cluster.noWrites.Store(false)
		b.askTicket(http.StatusOK)
		b.cluster.noNotes.Store(true)
		b.askTicket(http.StatusServiceUnavailable)
	})
}

func TestAProcessThatStopsStoresTheFinalsThatItOwes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.cluster.noWrites.Store(true)
		final := b.askTicket(http.StatusOK)
		time.AfterFunc(time.Second, func() { b.cluster.noWrites.Store(false) })
		b.finals.close()
		b.finals = newFinals(b.cluster)
		b.expectOverturned(final)
	})
}

func TestNoVerdictIsProvisionalAfterAFinal(t *testing.T) {
	f := newFinals(newFake())
	defer f.close()
	settle := func(status verdict.Status) error {
		v := &verdict.Verdict{Status: status, Watermark: 2, Waiting: &verdict.Waiting{Until: 1}, Reading: &verdict.Reading{Room: "7731"}}
		_, err := f.settle(t.Context(), v, time.Now())
		return err
	}
	if before, final := settle(verdict.Provisional), settle(verdict.Final); before != nil || final != nil {
		t.Fatal(before, final)
	}
	f.writers.Wait()
	if err := settle(verdict.Provisional); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAProvisionalVerdictThatAFinalOvertookIsHeardAgain(t *testing.T) {
	f := newFinals(newFake())
	defer f.close()
	statuses := []verdict.Status{verdict.Final, verdict.Provisional, verdict.Final}
	hear := func(context.Context) (v *verdict.Verdict, _ error) {
		v, statuses = &verdict.Verdict{Status: statuses[0], Watermark: 2, Waiting: &verdict.Waiting{Until: 1}, Reading: &verdict.Reading{Room: "7731"}}, statuses[1:]
		return v, nil
	}
	for range 2 {
		if v, _, err := f.judge(t.Context(), hear, time.Now); err != nil || v.Status != verdict.Final {
			t.Fatal(v, err)
		}
		f.writers.Wait()
	}
}

func TestAFinalOutlivesAProcessThatDiesWhileNothingCanBeStored(t *testing.T) {
	if knownbug.Expect(t, "after map[") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.cluster.noWrites.Store(true)
		final := b.askTicket(http.StatusOK)
		b.finals.close()
		b.cluster.noWrites.Store(false)
		b.finals = newFinals(b.cluster)
		b.expectOverturned(final)
	})
}
