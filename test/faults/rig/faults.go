package rig

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"example.com/freezeframe/test/faults/hook"
)

func (n *Nemesis) killOne() error {
	kill(n.victim)
	return n.holdAlone()
}

func (n *Nemesis) killEdge() error {
	n.victim = n.edges[0]
	return n.killOne()
}

func (n *Nemesis) killAll() error {
	kill(n.all()...)
	return nil
}

func (n *Nemesis) pause() error {
	signal(syscall.SIGSTOP, n.victim)
	return n.holdAlone()
}

// cut loses all that some processes send to some others, on the connections that either has dialled.
func (n *Nemesis) cut(from, to []*Process) {
	n.set(func(c *hook.Conditions) { c.Mute = append(c.Mute, peers(to)...) }, from...)
	n.set(func(c *hook.Conditions) { c.Deaf = append(c.Deaf, peers(from)...) }, to...)
}

func (n *Nemesis) part(one *Process, rest ...*Process) {
	n.cut([]*Process{one}, rest)
	n.cut(rest, []*Process{one})
}

func peers(processes []*Process) (addrs []string) {
	for _, p := range processes {
		addrs = append(addrs, p.peer)
	}
	return addrs
}

func (n *Nemesis) rest(p *Process) []*Process { return slices.Concat(n.others(p), n.edges) }

// isolate leaves the victim to its clients, who may go on asking it.
func (n *Nemesis) isolate() error {
	n.part(n.victim, n.rest(n.victim)...)
	return n.holdAlone()
}

func (n *Nemesis) oneWay() error {
	from, to := []*Process{n.victim}, n.rest(n.victim)
	if n.coin() {
		from, to = to, from
	}
	n.cut(from, to)
	return n.holdAlone()
}

// bridge parts two nodes that both still reach the third.
func (n *Nemesis) bridge() error {
	n.part(n.victim, n.others(n.victim)[0])
	n.hold(2*time.Second, 4*time.Second)
	return nil
}

// shiftClock sets one clock minutes off, under a running process or before it starts.
func (n *Nemesis) shiftClock() error {
	n.victim = n.all()[n.rng.IntN(len(n.all()))]
	seconds := n.clockError()
	if n.rng.IntN(3) == 0 {
		kill(n.victim)
	}
	n.set(func(c *hook.Conditions) { c.ClockAheadSeconds = seconds }, n.victim)
	n.start(n.victim)
	n.hold(3*time.Second, 6*time.Second)
	return nil
}

func (n *Nemesis) clockError() int64 {
	seconds := 60 + n.rng.Int64N(540)
	if n.coin() {
		return -seconds
	}
	return seconds
}

func (n *Nemesis) outageDown() error {
	kill(n.all()...)
	return n.holdOutage()
}

func (n *Nemesis) outagePaused() error {
	signal(syscall.SIGSTOP, n.all()...)
	return n.holdOutage()
}

// outageRefusing leaves every process up, and none with a majority.
func (n *Nemesis) outageRefusing() error {
	for _, p := range n.Nodes {
		n.part(p, n.others(p)...)
	}
	return n.holdOutage()
}

// outageCutOff leaves the cluster well, and out of the clients' reach.
func (n *Nemesis) outageCutOff() error {
	n.CutOffClients.Store(true)
	return n.holdOutage()
}

// grow adds a fourth node, and waits until it has its share.
func (n *Nemesis) grow() (*Process, error) {
	added := n.newProcess("node")
	n.Nodes, n.changed = append(n.Nodes, added), true
	err := n.waitWhole(n.ctx)
	n.publish()
	return added, err
}

// emptied waits until the other nodes hold all the copies, and until they have forgotten the victim if that is asked for.
func (n *Nemesis) emptied(forgotten bool) error {
	return Eventually(n.ctx, func() error {
		s, err := n.placed(n.ctx, n.others(n.victim))
		if err == nil && forgotten && len(s.Nodes) == len(n.Nodes) {
			return errors.New("the node is still a member")
		}
		return err
	})
}

// retire takes the victim out for good.
func (n *Nemesis) retire(action string) error {
	if err := n.member(n.ctx, n.victim, action); err != nil {
		return err
	}
	n.victim.doomed.Store(true) // a removed node may stop by itself
	if err := n.emptied(true); err != nil {
		return err
	}
	n.Nodes = n.others(n.victim)
	n.publish()
	kill(n.victim)
	n.lapsedBy = time.Now().Add(lapse)
	n.must(os.RemoveAll(n.victim.dir))
	return nil
}

func (n *Nemesis) drain() error {
	if _, err := n.grow(); err != nil {
		return err
	}
	return n.drainVictim()
}

func (n *Nemesis) drainVictim() error {
	if err := n.member(n.ctx, n.victim, "drain"); err != nil {
		return err
	}
	if err := n.emptied(false); err != nil {
		return err
	}
	return n.retire("remove")
}

func (n *Nemesis) replace() error {
	heir, err := n.grow()
	if err != nil {
		return err
	}
	if n.coin() {
		kill(n.victim)
	}
	return n.retire("replace?heir=" + heir.peer)
}

// DeadAfter is what to give as --dead-after.
const DeadAfter = 10 * time.Second

// stayDead has the cluster rebuild a dead node's copies unasked.
func (n *Nemesis) stayDead() error {
	if _, err := n.grow(); err != nil {
		return err
	}
	kill(n.victim)
	if err := n.emptied(false); err != nil {
		return err
	}
	return n.retire("remove")
}
