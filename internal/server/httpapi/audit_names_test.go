package httpapi

import (
	"context"
	"net/url"
	"regexp"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/auth"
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
