package multiraft

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
)

// An operator releases b from its anchor at c, and takes c for stopped while it is only cut off. c comes back, and all three work together for a long time.
// Later b loses its disk while a is down and c is behind. b must wait for a, as it does in a cluster that never had a vouch.
func TestAnAnchorThatAVouchOverruledIsNotHandedBackLater(t *testing.T) {
	for name, overrule := range map[string]func(s *simulation, b *host){
		"b was stranded": func(*simulation, *host) {},
		"b restarted":    func(s *simulation, b *host) { s.crash(b); s.start(b) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateLong(t, func(s *simulation) {
				a, b, c := s.strand()
				overrule(s, b)
				s.until("it asks for an operator", b.group().NeedsVouch)
				b.group().Vouch(c.group().id.Node()) // b has the disk that it always had
				s.run(100)
				s.heal()
				s.expectProgress()
				s.run(2 * anchorTicks) // two minutes with all three in touch
				s.expectProgress()

				s.isolate(c)
				before := len(s.acks)
				s.until("the two have gone on", func() bool { return len(s.acks) > before+5 })
				s.crash(a)
				s.crash(b)
				s.heal()
				acked := s.acks
				b.disk, s.forked = disk{vfs.NewCrashableMem(), s.layout}, true
				s.start(b)
				s.run(200)
				if len(s.acks) > len(acked) {
					s.t.Fatalf("the emptied copy went on without a, with no operator; it has all that was acknowledged: %v",
						b.group().apply.machine.(*list).hasAll(acked))
				}
			})
		})
	}
}

// One node has been dead for minutes. The other two are restarted in turn, and some seconds later the first of them crashes.
func TestACrashNeedsNoOperatorAfterARollingRestartWithAPeerLongDead(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		dead, b, c := s.cast()
		realTime := func(h *host) { h.node.config.anchorTicks = anchorTicks }
		realTime(b)
		realTime(c)
		s.crash(dead)
		s.run(2 * anchorTicks)
		for _, h := range []*host{b, c} {
			s.restartCleanly(h)
			realTime(h)
			s.expectProgress()
		}
		s.run(anchorTicks / 2)
		s.crash(b)
		s.start(b)
		s.run(600)
		if b.group().NeedsVouch() {
			s.t.Fatalf("the peer has been down for over two minutes: %v", b.group().Ready())
		}
		s.expectProgress()
	})
}

// One node has been dead for 63 s, in which the others were so busy that they missed every other tick. Then one of them crashes.
func TestABusyCopyAnchorsItselfAfterAMinuteOfRealTime(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		dead, b, c := s.cast()
		runWithGap := func(ticks int) {
			b.group().anchoring.noteGap(ticks)
			c.group().anchoring.noteGap(ticks)
			s.run(1)
		}
		b.node.config.anchorTicks, c.node.config.anchorTicks = anchorTicks, anchorTicks
		s.crash(dead)
		runWithGap(10 * anchorTicks)
		s.run(2 * retryTicks)
		if b.group().anchoring.peer != 0 {
			s.t.Fatal("the copy has taken its own pause for its peer's silence")
		}
		for range anchorTicks / 2 {
			runWithGap(2)
		}
		s.crash(b)
		s.start(b)
		s.expectProgress()
	})
}

// The link between a and b is broken for a while, so b anchors itself to c. While b is paused, c is drained. Then all is well again.
func TestACopyIsNotStrandedByAnAnchorAtACopyThatHasMoved(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		a, b, c := s.cast()
		s.cut[a.number][b.number], s.cut[b.number][a.number] = true, true
		s.until("b is anchored to c", func() bool { return b.group().anchoring.peer != 0 && b.group().anchoring.phase == held })
		b.pausedUntil = s.now + 10*anchorTicks
		s.isolate(b)
		s.change(placement.Change{Action: placement.Drain, Addr: addressOf(c.number)})
		s.until("the copy has moved", func() bool { return c.group() == nil })
		s.heal()
		b.pausedUntil = 0
		s.run(2 * anchorTicks)
		if b.group().Ready() != nil {
			s.t.Fatalf("every node has been up and in touch for two minutes: %v", b.group().Ready())
		}
	})
}

// One node is dead, and its copy is being rebuilt on a spare. Another node gets SIGTERM at some moment of that, and is started again.
func TestAPlannedRestartNeedsNoOperatorWhileADeadPeerIsReplaced(t *testing.T) {
	simulate(t, func(s *simulation) {
		dead, b, _ := s.cast()
		s.crash(dead)
		s.run(4 * simulatedAnchorTicks)
		s.change(placement.Change{Action: placement.Remove, Addr: addressOf(dead.number)})
		s.run(s.random.IntN(20))
		s.restartCleanly(b)
		s.run(600)
		if g := b.group(); g.NeedsVouch() {
			s.t.Fatalf("30 s after a clean restart, with %d voters: %v", len(g.members.voters), g.Ready())
		}
		s.expectProgress()
	})
}

// The same, with a crash.
func TestACrashNeedsNoOperatorWhileALongDeadPeerIsReplaced(t *testing.T) {
	simulate(t, func(s *simulation) {
		dead, b, _ := s.cast()
		s.crash(dead)
		s.run(4 * simulatedAnchorTicks)
		s.change(placement.Change{Action: placement.Remove, Addr: addressOf(dead.number)})
		s.run(s.random.IntN(40))
		s.crash(b)
		s.start(b)
		s.expectProgress()
	})
}

// The peer that has most testifies, and dies before it has passed anything on.
func TestAFloorThatADeadPeerSetCanBeVouchedAway(t *testing.T) {
	simulate(t, func(s *simulation) {
		a := s.leader()
		b, c := s.hosts[(a.number+1)%placement.Copies], s.hosts[(a.number+2)%placement.Copies]
		s.isolate(a)
		s.run(2)
		s.crash(b)
		a.fullUntil = s.now + anchorTicks // so that it cannot lead
		s.run(2 * quorumTicks)
		s.heal()
		s.start(b)
		s.until("it has heard both", func() bool { return b.group().raft != nil })
		s.crash(a)
		s.until("it asks for an operator", b.group().NeedsVouch)
		if c.group().NeedsVouch() || !strings.Contains(b.group().Ready().Error(), "member vouch") {
			s.t.Fatalf("the two say %v and %v", b.group().Ready(), c.group().Ready())
		}
		b.group().Vouch()
		s.expectProgress()
	})
}

// A follower stops anchored to the leader, and comes back. The leader dies at the moment that it is ready.
// The two followers have no other reason to talk, so it must have sought its release by then.
func TestAnyPeerMayDieOnceARestartedCopyIsReady(t *testing.T) {
	for name, meet := range map[string]func(s *simulation, holder, restarted, third *host){
		"the third testifies first": func(s *simulation, holder, restarted, third *host) {
			s.cut[holder.number][restarted.number] = true
			s.until("the third has testified", func() bool {
				_, ok := restarted.group().recovery.testimony[third.group().id]
				return ok
			})
			s.cut[holder.number][restarted.number], s.cut[third.number][restarted.number] = false, true
			s.until("it has heard both", func() bool { return restarted.group().raft != nil })
			s.until("it asks no more", func() bool { return restarted.group().hearsLeader() })
		},
		"the third's first answers are lost": func(s *simulation, _, restarted, third *host) {
			s.cut[third.number][restarted.number] = true
			for end := s.now + 2*retryTicks; s.now < end && restarted.group().Ready() != nil; {
				s.run(1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *simulation) {
				holder := s.leader()
				restarted, third := s.hosts[(holder.number+1)%placement.Copies], s.hosts[(holder.number+2)%placement.Copies]
				holder.node.config.anchorTicks, third.node.config.anchorTicks = anchorTicks, anchorTicks
				s.cut[third.number][restarted.number] = true // so that it takes the leader's offer
				s.stop(restarted)
				s.until("it has stopped", func() bool { return restarted.node == nil })
				s.run(2)
				s.heal()
				s.start(restarted)
				restarted.node.config.anchorTicks = anchorTicks
				meet(s, holder, restarted, third)
				s.heal()
				s.until("it is ready", func() bool { return restarted.group().Ready() == nil })
				s.crash(holder)
				s.expectProgress()
			})
		})
	}
}
