package node_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/server/node"
)

// A host is in two rooms from the same scheduled time, with the same session id. They were made after the backup,
// and the backend registers them again in the other order.
func TestATokenFromBeforeARestoreReportsToNoOtherRoom(t *testing.T) {
	t.Parallel()
	source := start(t, 1, node.Config{})
	var archive bytes.Buffer
	check(t, source.backUp(0, &archive))
	path := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(path, archive.Bytes(), 0o600))
	stage := call{id: "stage", relay: "fra-3", opened: time.Now().Add(-5 * time.Minute).UnixMilli(), people: 1}
	backstage := stage
	for i := 0; backstage == stage || placement.FoundingShard(backstage.id, 4) != placement.FoundingShard(stage.id, 4); i++ {
		backstage.id = fmt.Sprint("backstage-", i)
	}
	token := must(source.nodes[0].Router.Registrar.Register(source.ctx, stage.id, stage.sessions()))[0]

	c := restore(t, path, nil, 1, node.Config{})
	must(c.nodes[0].Router.Registrar.Register(c.ctx, backstage.id, backstage.sessions()))
	must(c.nodes[0].Router.Registrar.Register(c.ctx, stage.id, stage.sessions()))
	batcher := c.batcher(0)
	defer batcher.Close()
	saved, _, _ := ingesttest.Save(c.ctx, batcher, token, stage.reports(0, 0, 10))
	if own, other := len(must(c.export(stage.id)))-1, len(must(c.export(backstage.id)))-1; own != saved || other != 0 {
		t.Errorf("%d reports of %s were acknowledged: it has %d, and %s has %d", saved, stage.id, own, backstage.id, other)
	}
}
