package multiraft

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/durable"
)

func TestWhatIsSetAsideExpiresThoughTheNodeRestarts(t *testing.T) {
	t.Parallel()
	const retention, run = 20 * time.Second, 5 * time.Second
	s := setting{founders: 3, hosts: 3, checkpoints: true}.found(t, 1)
	s.layout = s.layout.Next()
	s.layout.Settings.Retention = retention
	h := s.hosts[0]
	s.must(durable.MakeDir(h.disk.fs, "/aside/0-0-1/machine"))
	for served := run; served <= 2*retention; served += run {
		s.run(int(run / tick))
		if kept := len(h.node.SetAside()) > 0; !kept && served <= retention || kept && served == 2*retention {
			t.Fatalf("after %v, that it is kept is %v", served, kept)
		}
		s.crash(h)
		s.start(h)
	}
}
