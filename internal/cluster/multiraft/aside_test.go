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

// The copy that is behind has missed an election, and the others' logs have been cut. Every vouch is right.
func TestACopyThatIsOnlyBehindIsNotSetAside(t *testing.T) {
	cut := func(s *simulation, hosts ...*host) {
		for _, h := range hosts {
			h.node.config.RetainBytes = 1
			last := h.group().last().index
			s.until("the log is cut", func() bool { return h.group().state.Base > last })
		}
	}
	keptAll := func(s *simulation) {
		s.expectProgress()
		for _, h := range s.hosts {
			if h.node != nil && len(h.node.SetAside()) > 0 {
				s.t.Errorf("n%d has been set aside", h.number)
			}
		}
	}
	t.Run("it is vouched for", func(t *testing.T) {
		eachSeed(t, func(t *testing.T, seed uint64) {
			s := setting{founders: 3, hosts: 3, checkpoints: true}.found(t, seed)
			a, b, behind := s.cast()
			s.crash(behind)
			s.run(20)
			s.restartCleanly(s.leader())
			s.expectProgress()
			cut(s, a, b)
			s.run(1)
			s.crash(a)
			s.crash(b)
			s.start(b)
			s.start(behind)
			s.vouchForAll((*Group).Vouch)
			keptAll(s)
		})
	})
	t.Run("it returns later", func(t *testing.T) {
		eachSeed(t, func(t *testing.T, seed uint64) {
			s := setting{founders: 3, hosts: 3, checkpoints: true}.found(t, seed)
			a, b, behind := s.cast()
			for _, h := range s.hosts {
				s.crash(h)
			}
			s.start(a)
			s.start(b)
			s.vouchForAll((*Group).Vouch)
			s.expectProgress()
			cut(s, a, b)
			s.start(behind)
			keptAll(s)
		})
	})
}
