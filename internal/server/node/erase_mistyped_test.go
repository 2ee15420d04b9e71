package node_test

import (
	"net/http"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The log is kept for a copy that is away. Each has a cluster of its own, as one erasure's scrub would cover for another.
func TestANameThatIsGivenAsAnIdLeavesTheDisks(t *testing.T) {
	t.Parallel()
	const name = "Zqxj-Wvkp"
	for _, path := range []string{"/v1/people/" + name + "/name", "/v1/rooms/" + name, "/v1/rooms/7732/participants/" + name + "/name"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3, node.Config{SealEvery: 200 * time.Millisecond, DeadAfter: 3 * time.Second})
			must(c.nodes[0].Router.Registrar.Register(c.ctx, "7731", []report.Session{annaIn("a")}))
			c.staysOfAnna() // which waits for the index
			check(t, c.nodes[2].Close())
			c.nodes = c.nodes[:2]
			d := c.desk(c.nodes[0], auth.NewFile(time.Now()))
			c.eventually("the erasure finds nothing", func() bool {
				status, _ := d.request(c.ctx, http.MethodDelete, path, d.keys.Secret(auth.Operator))
				return status == http.StatusNotFound
			})
			c.eventually("the name has left the disks", func() bool { return !c.onDisk(name) })
		})
	}
}
