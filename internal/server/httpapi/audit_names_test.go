package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/erasure"
)

// docs/deployment.md: "Entries hold participants' ids, never their names or a ticket's text."
func TestATicketThatIsAskedBackLeavesNoNameInTheAuditLog(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	for _, ticket := range []string{
		"Anna Kowalska",
		"Kowalska, around 20:12",
		"Anna Kowalska, yesterday evening",
		"Hi, it froze at 09:14 during my chemotherapy consultation. Thanks, Anna Kowalska",
	} {
		b.do("GET /v1/verdict?q="+url.QueryEscape(ticket), b.as(auth.Agent), "")
	}
	for _, target := range []string{
		"/v1/verdict?room=Anna+Kowalska&q=froze&tz=Nowhere",
		"/v1/rooms/Anna%20Kowalska/verdict?participant=u-1",
		"/v1/rooms/7731/verdict?participant=Anna+Kowalska&" + span,
		"/v1/incidents?room=Anna+Kowalska",
		"/v1/rooms/7731/episodes?participant=Anna+Kowalska",
		"/v1/rooms/7731/timeline?participant=Anna+Kowalska",
	} {
		b.do("GET "+target, b.as(auth.Agent), "")
	}
	b.cluster.onOpen = func(context.Context) error { return context.DeadlineExceeded }
	b.do("GET /v1/rooms/7731/verdict?participant=Anna+Kowalska&"+span, b.as(auth.Agent), "")
	b.do("GET /v1/verdict?q=Anna+Kowalska,+around+20:12", b.as(auth.Agent), "")
	b.Audit.Drain(time.Minute)
	for _, entry := range regexp.MustCompile(`(?i).*(anna|kowalska|chemotherapy).*`).FindAllString(b.log.String(), -1) {
		t.Errorf("the audit log has %s", entry)
	}
}

// shardDown fails every erasure, as a sweep does that cannot reach one shard.
type shardDown struct{ Eraser }

func (shardDown) Erase(context.Context, erasure.Request) (erasure.Erasure, error) {
	return erasure.Erasure{}, apierr.New(apierr.Unavailable, "a shard is out of reach")
}

func TestAnErasureThatFailsLeavesNoNameInTheAuditLog(t *testing.T) {
	for _, path := range []string{"/v1/people/Kowalska/name", "/v1/rooms/7731/participants/Kowalska/name", "/v1/rooms/Kowalska"} {
		b := newRig(t)
		b.Eraser = shardDown{}
		b.want(http.StatusServiceUnavailable, "DELETE "+path, b.as(auth.Operator), "")
		b.Audit.Drain(time.Minute)
		var e audit.Entry
		err := json.Unmarshal(b.log.Bytes(), &e)
		if err != nil || strings.Contains(b.log.String(), "Kowalska") || !strings.Contains(e.Detail, eraser.HashOf("Kowalska").String()) || e.RoomHash+e.ParticipantHash != "" {
			t.Errorf("%s leaves %s: %v", path, &b.log, err)
		}
	}
}

// A script of an earlier release that repeats erasures by hand must not erase the next meeting.
func TestARepeatByRouteIsRefused(t *testing.T) {
	b := newRig(t)
	for _, path := range []string{"/v1/people/u-1/name", "/v1/rooms/7731/participants/u-1/name", "/v1/rooms/7731"} {
		b.want(http.StatusBadRequest, "DELETE "+path+"?repeats=1", b.as(auth.Operator), "")
	}
	if len(b.cluster.changes) > 0 {
		t.Errorf("the cluster got %q", b.cluster.changes)
	}
}
