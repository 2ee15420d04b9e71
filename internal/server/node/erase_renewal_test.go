package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The backend loads the room again, with a session that had ended. Only the erased name must stay out.
func TestAnErasedNameOutlastsTheErasureOfItsRoom(t *testing.T) {
	t.Parallel()
	for _, laneSize := range []int{1, 8} {
		c := start(t, 1, node.Config{LaneSize: laneSize})
		router := c.nodes[0].Router
		for i, one := range []struct {
			joinedAt int64
			erasures []string
		}{
			{time.Now().Add(-time.Hour).UnixMilli(), []string{"u-1", ""}},
			{time.Now().Add(-time.Hour).UnixMilli(), []string{"", "u-1"}},
			{time.Now().Add(time.Hour).UnixMilli(), []string{"u-1", ""}},
			{0, []string{"u-1", ""}},
			{0, []string{"u-1", "", ""}},
		} {
			room := fmt.Sprint("room-", i)
			sessions := []report.Session{{ID: "b", Participant: "u-2", Name: "Ben Okri", JoinedAt: one.joinedAt}, annaIn("a")}
			sessions[1].JoinedAt = one.joinedAt
			ended := sessions[0]
			ended.LeftAt = time.Now().Add(2 * time.Hour).UnixMilli()
			must(router.Registrar.Register(c.ctx, room, []report.Session{ended, sessions[1]}))
			for _, participant := range one.erasures {
				if participant != "" {
					check(t, c.erase(room, participant, 0))
				} else {
					check(t, router.Erasures.EraseRoom(c.ctx, room))
					if len(one.erasures) > 2 { // so that the next erasure has a room to remove
						c.load(room, sessions[0])
						must(router.Registrar.Register(c.ctx, room, []report.Session{ended}))
					}
				}
			}
			c.load(room, append(sessions, report.Session{ID: "rejoined", Participant: "u-1", Name: "Anna Anew"})...)
			lines := must(c.export(room))
			if all := strings.Join(lines, ""); len(lines) != 3 || strings.Contains(all, "Kowalska") || !strings.Contains(all, "Okri") || !strings.Contains(all, "Anew") {
				t.Errorf("with lanes of %d and %+v, the room has:\n%s", laneSize, one, all)
			}
		}
	}
}
