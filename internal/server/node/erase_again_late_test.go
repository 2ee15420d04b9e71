package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/node"
)

func TestALateRepeatOfAnErasureSparesTheNextMeeting(t *testing.T) {
	old := simulate(41, 4, time.Minute, time.Hour)
	source := start(t, 1, node.Config{})
	source.play(old)
	var backup bytes.Buffer
	check(t, source.backUp(0, &backup))
	path := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(path, backup.Bytes(), 0o600))
	check(t, source.nodes[0].Router.EraseRoom(source.ctx, old.room))
	erasedAt := time.Now().UnixMilli()
	source.down()

	// The room's id is used for another meeting before the operator has found the audit logs.
	restored := start(t, 1, node.Config{Restore: path})
	next := simulate(42, 4, 20*time.Second, -25*time.Second)
	next.room = old.room
	for i := range next.sessions {
		if next.sessions[i].ID, next.sessions[i].LeftAt = "next-"+next.sessions[i].ID, 0; next.sessions[i].JoinedAt <= erasedAt {
			t.Fatal("the next meeting must begin after the erasure")
		}
	}
	restored.play(next)
	ofNext := func() int {
		lines, _ := restored.export(old.room)
		return strings.Count(strings.Join(lines, ""), `"session":"next-`)
	}
	before := ofNext()
	err := restored.nodes[0].Router.EraseAgain(restored.ctx, old.room, "", erasedAt)
	if after := ofNext(); before == 0 || after != before {
		t.Errorf("the repeat gave %v, and %d of the %d acknowledged sessions and reports of the later meeting are left", err, after, before)
	}
	if !apierr.Is(err, apierr.Conflict) {
		t.Errorf("the earlier meeting's reports are still there, and the repeat gave %v", err)
	}
	for _, line := range must(restored.export(old.room)) {
		if strings.Contains(line, `"type":"session"`) && strings.Contains(line, `"name"`) != strings.Contains(line, `"session":"next-`) {
			t.Errorf("the wrong names were erased: %s", line)
		}
	}
}
