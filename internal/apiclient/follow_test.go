package apiclient

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestFollowingAVerdict(t *testing.T) {
	const s = time.Second
	unknown := &Error{Status: http.StatusNotFound, Refusal: apierr.New(apierr.UnknownRoom, "no such room")}
	for name, c := range map[string]struct {
		// holds says that the node heeds a wait. From finalAt on it gives the final verdict, and until then the refusal, if any.
		holds          bool
		finalAt, limit time.Duration
		refusal        error
		waits          []time.Duration
		took           time.Duration
		err            error
	}{
		"a node that holds it":   {holds: true, finalAt: 30 * s, limit: 60 * s, waits: []time.Duration{25 * s, 25 * s}, took: 30 * s},
		"to the limit":           {holds: true, finalAt: 90 * s, limit: 40 * s, waits: []time.Duration{25 * s, 15 * s}, took: 40 * s},
		"a node that ignores it": {finalAt: 90 * s, limit: 5 * s, waits: []time.Duration{5 * s, 3 * s, s, 0}, took: 5 * s},
		"with no limit":          {finalAt: 90 * s, waits: []time.Duration{0}},
		"a node that is away":    {finalAt: 3 * s, limit: 9 * s, refusal: errors.New("no route"), waits: []time.Duration{9 * s, 7 * s, 5 * s}, took: 4 * s},
		"an unknown room":        {finalAt: 3 * s, limit: 9 * s, refusal: unknown, waits: []time.Duration{9 * s}, err: unknown},
	} {
		bubble.Test(t, func(t *testing.T) {
			var waits []time.Duration
			began := time.Now()
			err := Follow(t.Context(), c.limit, func(wait time.Duration) (verdict.Status, error) {
				waits = append(waits, wait)
				if c.holds {
					time.Sleep(min(wait, c.finalAt-time.Since(began)))
				}
				if time.Since(began) >= c.finalAt {
					return verdict.Final, nil
				}
				return verdict.Provisional, c.refusal
			})
			if took := time.Since(began); !errors.Is(err, c.err) || took != c.took || !slices.Equal(waits, c.waits) {
				t.Errorf("%s: %v after %s, with waits of %v", name, err, took, waits)
			}
		})
	}
}
