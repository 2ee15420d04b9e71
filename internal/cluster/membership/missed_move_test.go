package membership_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

// afterAMissedMove has the first node away while a fourth replaces the third. Then all lose power, and the heir loses its disk.
func afterAMissedMove(t *testing.T) *cluster {
	c := newCluster(t, 3, 1, nil)
	survivor, replaced := c.nodes[0], c.nodes[2]
	c.write(4 * checkpointEvery)
	c.verify()
	c.kill(survivor)
	heir := c.newNode()
	c.start(heir)
	c.ready(heir)
	c.eventually(func() error {
		return c.route.Change(c.ctx(patience), placement.Change{Action: placement.Drain, Addr: replaced.name})
	})
	c.eventually(func() error {
		m, _ := replaced.host.Route().Map()
		if machine, _ := replaced.host.Machine(0); machine != nil || m.MustMove(0) || m.MustMove(placement.Directory) {
			return errors.New("the node is not drained yet")
		}
		if machine, _ := replaced.host.Machine(placement.Directory); machine != nil {
			return errors.New("the node has not saved its last map yet")
		}
		return nil
	})
	c.kill(c.nodes...)
	heir.disk = vfs.NewCrashableMem()
	return c
}

// The second node stays away.
func TestAVouchBringsBackAGroupWhoseSurvivorMissedAMove(t *testing.T) {
	t.Parallel()
	for _, survivorFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("survivor first: ", survivorFirst), func(t *testing.T) {
			t.Parallel()
			c := afterAMissedMove(t)
			survivor, away, replaced, heir := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
			c.start(survivor, replaced, heir)

			c.eventually(func() error {
				if !c.needsVouch(heir).LostData {
					return errors.New("status does not say that the heir has lost data")
				}
				return nil
			})
			if survivorFirst {
				c.vouch(survivor)
			}
			c.eventually(func() error {
				_, err := c.route.AcceptLoss(c.ctx(patience), heir.name)
				c.vouch(survivor)
				if status := c.status(); status.DirectoryLeaderless || status.Shards[0].Leader == "" {
					return errors.Join(err, errors.New("a group has no leader"))
				}
				return nil
			})
			c.write(1)
			c.start(away)
			c.ready(c.nodes...)
			c.verify()

			// The copies agree on their members, so that those can still be changed.
			c.eventually(func() error {
				return errors.Join(c.route.Change(c.ctx(patience), placement.Change{Action: placement.Resume, Addr: replaced.name}),
					c.route.Change(c.ctx(patience), placement.Change{Action: placement.Drain, Addr: survivor.name}))
			})
			c.even(away, replaced, heir)
			c.write(1)
			c.verify()
		})
	}
}

// The heir takes the survivor's map, which lacks it, and asks to join. Nobody can grant that, as the directory needs the heir.
func TestAnEmptiedNodeThatFirstSawAMapFromBeforeItJoinedFindsItsPlace(t *testing.T) {
	t.Parallel()
	c := afterAMissedMove(t)
	survivor, replaced, heir := c.nodes[0], c.nodes[2], c.nodes[3]
	// A node polls others only once it has a map.
	var hasMap atomic.Bool
	standIn := must(rpc.Listen(rpc.ServerConfig{Listener: must(c.net.listen(replaced.name)), Advertise: replaced.name, Secrets: secrets}))
	standIn.Handle(dispatch.MethodPoll, rpc.Answer(func(_ context.Context, poll *dispatch.Poll) (*dispatch.Health, error) {
		if poll.From == heir.name {
			hasMap.Store(true)
		}
		return nil, apierr.New(apierr.Unavailable, "not started")
	}))
	c.start(survivor, heir)
	c.eventually(func() error {
		if !hasMap.Load() {
			return errors.New("the heir has no map yet")
		}
		return nil
	})
	c.net.unplug(replaced.name)
	_ = standIn.Close()
	c.start(replaced)
	c.eventually(func() error {
		if !c.needsVouch(heir).LostData {
			return errors.New("status does not say that the heir has lost data")
		}
		return nil
	})
}
