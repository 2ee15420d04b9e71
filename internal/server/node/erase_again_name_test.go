package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// A later registration of a session of the erased name that had joined by then is stored without the name.
func TestARepeatedErasureHoldsForAPersonWhoJoinedAfterTheBackup(t *testing.T) {
	source := start(t, 1, node.Config{})
	must(source.nodes[0].Router.Register(source.ctx, "7731", []report.Session{{ID: "a", Participant: "u-2"}}))
	var backup bytes.Buffer
	check(t, source.nodes[0].Router.Backup(source.ctx, &backup))
	path := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(path, backup.Bytes(), 0o600))
	anna := report.Session{ID: "b", Participant: "u-1", Name: "Anna Kowalska", JoinedAt: time.Now().UnixMilli()}
	must(source.nodes[0].Router.Register(source.ctx, "7731", []report.Session{anna}))
	check(t, source.nodes[0].Router.EraseName(source.ctx, "7731", "u-1"))
	erasedAt := time.Now().UnixMilli()
	source.down()

	restored := start(t, 1, node.Config{Restore: path})
	err := restored.nodes[0].Router.EraseAgain(restored.ctx, "7731", "u-1", erasedAt) // the command counts a 404 as done
	anna.LeftAt = time.Now().UnixMilli()
	must(restored.nodes[0].Router.Register(restored.ctx, "7731", []report.Session{anna}))
	if lines := strings.Join(must(restored.export("7731")), ""); strings.Contains(lines, anna.Name) {
		t.Errorf("the repeat gave %q, and the backend's left_at has brought the name back:\n%s", err, lines)
	}
}
