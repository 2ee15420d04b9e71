package rig

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/freezeframe/test/faults/hook"
	"example.com/freezeframe/test/faults/record"
)

// harms begin a fault of one node, and leave it to the nemesis to end. Any of them may come on top of any other.
var harms = []func(n *Nemesis, p *Process){
	func(_ *Nemesis, p *Process) { kill(p) },
	func(_ *Nemesis, p *Process) { signal(syscall.SIGSTOP, p) },
	func(n *Nemesis, p *Process) { n.cutPower(p) },
	func(n *Nemesis, p *Process) { n.part(p, n.rest(p)...) },
	func(n *Nemesis, p *Process) { n.cut([]*Process{p}, n.rest(p)) },
	func(n *Nemesis, p *Process) { n.cut(n.rest(p), []*Process{p}) },
	func(n *Nemesis, p *Process) { n.set(diskFull, p) },
	func(n *Nemesis, p *Process) { n.set(func(c *hook.Conditions) { c.Disk.SyncTakes = slowSync }, p) },
}

func (n *Nemesis) harm(p *Process) { harms[n.rng.IntN(len(harms))](n, p) }

func (n *Nemesis) anyOf(processes []*Process) *Process { return processes[n.rng.IntN(len(processes))] }

// relieve ends what harms have done to a node, but for what the others hold back from it.
func (n *Nemesis) relieve(p *Process) {
	n.set(func(c *hook.Conditions) { c.Disk, c.Mute, c.Deaf = healthyDisk, nil, nil }, p)
	signal(syscall.SIGCONT, p)
	n.start(p)
}

// overlap piles faults on any nodes, and ends some in between. Within the terms, one disk may be lost as well, or one clock be wrong.
func (n *Nemesis) overlap() error {
	switch n.rng.IntN(3) {
	case 0:
		n.empty(n.victim)
	case 1:
		n.set(func(c *hook.Conditions) { c.ClockAheadSeconds = n.clockError() }, n.victim)
	}
	for range 4 {
		n.hold(0, 1500*time.Millisecond)
		if n.coin() {
			n.relieve(n.anyOf(n.Nodes))
		}
		n.harm(n.anyOf(n.Nodes))
	}
	n.hold(time.Second, 2*time.Second)
	return nil
}

// relapse cuts the power again and again, to a node that is fetching its data or to one that is giving it.
func (n *Nemesis) relapse() error {
	n.empty(n.victim)
	for range 3 {
		n.start(n.Nodes...)
		n.hold(200*time.Millisecond, 1500*time.Millisecond)
		n.cutPower(n.anyOf([]*Process{n.victim, n.anyOf(n.Nodes)}))
	}
	return nil
}

// mute silences the victim while slow disks still owe it acks. So it learns of commits, and can tell its clients and no other node.
func (n *Nemesis) mute() error {
	for range 3 {
		n.set(func(c *hook.Conditions) { c.Disk.SyncTakes = slowSync }, n.Nodes...)
		n.hold(time.Second, 1500*time.Millisecond)
		n.cut([]*Process{n.victim}, n.others(n.victim))
		n.hold(time.Second, time.Second)
		n.set(healthy, n.all()...)
		if err := n.waitWhole(n.ctx); err != nil {
			return err
		}
		n.victim = n.anyOf(n.Nodes)
	}
	return nil
}

// troubledDrain harms a node while the copies of a draining one are on the move.
func (n *Nemesis) troubledDrain() error {
	if _, err := n.grow(); err != nil {
		return err
	}
	if err := n.member(n.ctx, n.victim, "drain"); err != nil {
		return err
	}
	n.hold(0, time.Second)
	n.harm(n.anyOf(n.Nodes))
	n.hold(time.Second, 3*time.Second)
	for _, p := range n.all() {
		n.relieve(p)
	}
	if err := n.emptied(false); err != nil {
		return err
	}
	return n.retire("remove")
}

// backUp takes a backup at another node, just as the victim comes to harm. It tries until one is whole. Every other one is thin.
func (n *Nemesis) backUp() error {
	at, taken := n.anyOf(n.others(n.victim)), make(chan error, 1)
	e := &record.Event{Kind: record.Backup, Thin: len(n.Backups)%2 == 0}
	go func() {
		taken <- Eventually(n.ctx, func() error {
			e.Start = record.Now()
			archive, err := n.call(n.ctx, backupWithin, http.MethodGet, at, fmt.Sprint("/v1/backup?thin=", e.Thin))
			e.End = record.Now()
			if err != nil {
				return err
			}
			e.Text = filepath.Join(n.Dir, time.Now().UTC().Format("backup-150405.000.zip"))
			return os.WriteFile(e.Text, archive, 0o600)
		})
	}()
	n.hold(0, 300*time.Millisecond)
	n.harm(n.victim)
	n.hold(2*time.Second, 3*time.Second)
	for _, p := range n.all() {
		n.relieve(p)
	}
	if err := <-taken; err != nil {
		return err
	}
	n.Record.Add(e)
	n.Backups = append(n.Backups, e)
	return nil
}
