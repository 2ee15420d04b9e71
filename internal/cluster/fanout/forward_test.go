package fanout

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/sleep"
)

func hearingFor(took time.Duration, answer string, err error) Hearing {
	return func(ctx context.Context) ([]byte, error) {
		if !sleep.For(ctx, took) {
			return nil, ctx.Err()
		}
		return []byte(answer), err
	}
}

func TestAGatewayHearsATicketItselfOnlyIfItsJudgeFailsOrIsSilent(t *testing.T) {
	const ms, silence = time.Millisecond, 250 * time.Millisecond
	for name, c := range map[string]struct {
		judge Hearing
		// answersOthers has the judge answer another ticket every 100 ms.
		answersOthers bool
		want          string
		refusal       apierr.Code
		took          time.Duration
		passedOver    bool
	}{
		"a quick judge":         {judge: hearingFor(10*ms, "there", nil), want: "there", took: 10 * ms},
		"a busy one":            {judge: hearingFor(900*ms, "there", nil), answersOthers: true, want: "there", took: 900 * ms},
		"an overloaded one":     {judge: hearingFor(ms, "", apierr.New(apierr.Overloaded, "")), refusal: apierr.Overloaded, took: ms},
		"a ticket at fault":     {judge: hearingFor(ms, "", apierr.New(apierr.Ambiguous, "")), refusal: apierr.Ambiguous, took: ms},
		"a dead one":            {judge: hearingFor(ms, "", apierr.New(apierr.Unavailable, "")), want: "here", took: 101 * ms, passedOver: true},
		"a paused one":          {judge: hearingFor(time.Hour, "there", nil), want: "here", took: 350 * ms, passedOver: true},
		"one that is just late": {judge: hearingFor(300*ms, "there", nil), want: "there", took: 300 * ms},
	} {
		bubble.Test(t, func(t *testing.T) {
			var j judges
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			here := hearingFor(100*ms, "here", nil)
			go func() {
				for c.answersOthers && ctx.Err() == nil {
					_, _ = j.hear(ctx, "node", silence, hearingFor(100*ms, "", nil), here)
				}
			}()
			began := time.Now()
			got, err := j.hear(ctx, "node", silence, c.judge, here)
			if string(got) != c.want || (err != nil || c.refusal != "") && !apierr.Is(err, c.refusal) || time.Since(began) != c.took {
				t.Errorf("%s: got %q, %v after %v", name, got, err, time.Since(began))
			}
			if passedOver := j.choose([]string{"node"}) == ""; passedOver != c.passedOver {
				t.Errorf("%s: passed over is %v", name, passedOver)
			}
			time.Sleep(passOverFor + ms)
			if j.choose([]string{"node"}) == "" {
				t.Errorf("%s: it is passed over for good", name)
			}
		})
	}
}

func TestTheJudgeWithTheFewestTicketsGetsTheNext(t *testing.T) {
	j := judges{nodes: map[string]judgeState{"a": {pending: 9}, "b": {pending: 2}, "c": {failed: time.Now().Add(time.Hour)}}}
	if chosen := j.choose([]string{"a", "b", "c"}); chosen != "b" {
		t.Errorf("%q was chosen", chosen)
	}
}
