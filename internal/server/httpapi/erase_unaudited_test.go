package httpapi

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/knownbug"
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

func TestAnErasureOfSomebodyWhoHasExpiredCanBeRepeated(t *testing.T) {
	if knownbug.Expect(t, "leaves nothing to repeat") {
		return
	}
	b := newRig(t)
	b.want(http.StatusNotFound, "DELETE /v1/people/u-1/name", b.as(auth.Operator), "")
	b.Audit.Drain(time.Minute)
	var e audit.Entry
	if err := json.Unmarshal(b.log.Bytes(), &e); err != nil || !e.Erased() {
		t.Errorf("the entry %s leaves nothing to repeat: %v", &b.log, err)
	}
}
