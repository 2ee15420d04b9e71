package httpapi

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/shard"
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

func TestAnErasureOfSomebodyWhoHasExpiredCanBeRepeated(t *testing.T) {
	b := newRig(t)
	b.want(http.StatusNotFound, "DELETE /v1/people/u-1/name", b.as(auth.Operator), "")
	b.Audit.Drain(time.Minute)
	var e audit.Entry
	if err := json.Unmarshal(b.log.Bytes(), &e); err != nil || !e.Erased() {
		t.Errorf("the entry %s leaves nothing to repeat: %v", &b.log, err)
	}
	if strings.Contains(b.log.String(), "u-1") {
		t.Errorf("the entry %s has what may be a name", &b.log)
	}
	b.Audit = audit.New(fullDisk{})
	b.want(http.StatusServiceUnavailable, "DELETE /v1/people/u-1/name", b.as(auth.Operator), "")
}

// With no time or no hash, a repeat could take a room that has begun since, or a room in place of a name.
func TestARepeatByHashNeedsItsTimeAndWholeHashes(t *testing.T) {
	b := newRig(t)
	hash := shard.HashOf("7731").String()
	for _, query := range []string{"repeats=1", "room_hash=" + hash, "repeats=1&room_hash=" + hash[2:], "repeats=1&room_hash=" + hash + "&participant_hash=u-1",
		"repeats=1&room_hash=" + hash + "&participant_hash=" + strings.Repeat("0", len(hash))} {
		b.want(http.StatusBadRequest, "DELETE /v1/hashed?"+query, b.as(auth.Operator), "")
	}
	b.want(http.StatusNotFound, "DELETE /v1/hashed?repeats=1&room_hash="+hash, b.as(auth.Operator), "")
}
