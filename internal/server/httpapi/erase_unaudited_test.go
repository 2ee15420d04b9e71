package httpapi

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestAnErasureFailsWhoseAuditEntryIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		b.Audit = audit.New(fullDisk{})
		b.want(http.StatusOK, "GET /v1/rooms/7731/names", b.as(auth.Agent), "")
		for _, path := range []string{"/v1/people/u-1/name", "/v1/rooms/7731/participants/u-1/name", "/v1/rooms/7731"} {
			if got := b.want(http.StatusServiceUnavailable, "DELETE "+path, b.as(auth.Operator), ""); !strings.Contains(got.Body.String(), "audit log") {
				t.Errorf("%s gets %s", path, got.Body)
			}
		}
	})
}
