package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/auth"
)

func (*fake) RelaysNow(context.Context) (*query.RelayList, error) {
	return query.ListRelays(relayvote.Seconds{First: 1, Next: 2}, map[string][]relayvote.Result{"fra-3": {{Rooms: 2, Compared: 5}}}), nil
}

func (f *fake) ListIncidents(ctx context.Context, filter *incident.Filter, partial bool) (incident.List, error) {
	if partial {
		return incident.List{MissingShards: []uint32{0, 7}}, nil
	}
	found, err := f.Incidents(ctx, filter)
	return incident.List{Incidents: found, ExpiredBefore: 1000}, err
}

func TestAListOfIncidentsSaysWhatHasExpired(t *testing.T) {
	b := newRig(t)
	if got := b.do("GET /v1/incidents", b.as(auth.Agent), ""); !strings.Contains(got.Body.String(), `"expired_before":1000`) {
		t.Errorf("it gives %d: %s", got.Code, got.Body)
	}
}

func TestOnlyAPartialListOfIncidentsHasAGap(t *testing.T) {
	b := newRig(t)
	for query, gap := range map[string]bool{"": false, "?partial=false": false, "?partial=true": true} {
		got := b.do("GET /v1/incidents"+query, b.as(auth.Agent), "")
		if body := got.Body.String(); got.Code != http.StatusOK || strings.Contains(body, `"gap":{"shards":[0,7]`) != gap {
			t.Errorf("%q gives %d: %s", query, got.Code, body)
		}
	}
	if got := b.do("GET /v1/incidents?partial=1", b.as(auth.Agent), ""); got.Code != http.StatusBadRequest {
		t.Errorf("an unknown value gives %d", got.Code)
	}
}
