package rig

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// vouch does what the runbook says for nodes that have the disks with which they stopped, and waits until they serve.
func (n *Nemesis) vouch(nodes ...*Process) error {
	n.start(nodes...)
	n.hold(2*time.Second, 5*time.Second)
	action := "vouch"
	if !slices.Contains(nodes, n.victim) { // whose power has been cut
		action += "?stopped=" + n.victim.peer
	}
	err := Eventually(n.ctx, func() (err error) {
		for _, p := range nodes {
			err = errors.Join(err, n.act(n.ctx, nodes[0], p, action))
		}
		return err
	})
	for _, p := range nodes {
		err = errors.Join(err, Eventually(n.ctx, func() error { return errors.Join(n.ready(n.ctx, p), n.led(n.ctx, p)) }))
	}
	if err != nil {
		return fmt.Errorf("after a vouch: %w", err)
	}
	n.hold(3*time.Second, 6*time.Second)
	return nil
}

// vouchBesideDead cuts one node's power soon after another has died. That one returns once the others have gone on without it.
func (n *Nemesis) vouchBesideDead() error {
	n.cutPower(n.victim)
	n.hold(0, 4*time.Second)
	p := n.anyOf(n.others(n.victim))
	n.cutPower(p)
	return n.vouch(p)
}

// vouchBlackout brings back only two nodes from a power cut of all, and the victim afterwards.
func (n *Nemesis) vouchBlackout() error {
	if err := n.powerAll(); err != nil {
		return err
	}
	return n.vouch(n.others(n.victim)...)
}

// vouchTwoLost empties two nodes at once. Clients are kept away until the third has all, or reports would be lost within the terms.
func (n *Nemesis) vouchTwoLost() error {
	if slices.Contains(n.Nodes, n.rotten) { // the one that is left must be whole
		n.victim = n.rotten
	}
	lost := []*Process{n.victim, n.anyOf(n.others(n.victim))}
	n.CutOffClients.Store(true)
	n.hold(3*time.Second, 3*time.Second)
	if err := n.waitWhole(n.ctx); err != nil {
		return err
	}
	kill(lost...)
	for _, p := range lost {
		n.must(os.RemoveAll(p.dir))
	}
	n.CutOffClients.Store(false)
	return n.vouch(lost...)
}
