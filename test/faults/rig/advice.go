package rig

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// advice finds a plain vouch in what status prints. This operator never accepts a loss.
var advice = regexp.MustCompile(`(?m)^\s*freezeframe (member vouch(?: --stopped [\d.:,]+)?(?: [\d.:]+)+)\s*$`)

// command runs the command line against one process, and returns what it prints, whether or not it succeeds.
func (n *Nemesis) command(at *Process, arguments ...string) string {
	ctx, cancel := context.WithTimeout(n.ctx, 2*askWithin)
	defer cancel()
	out, _ := n.run(ctx, append(arguments, "--url", at.URL, "--keys", n.keysPath())...)
	return out
}

// heed runs status at each of some nodes, and then any vouch that it prints. Every node must have the disk that it stopped with.
func (n *Nemesis) heed(nodes ...*Process) {
	for _, p := range nodes {
		if found := advice.FindStringSubmatch(n.command(p, "status")); found != nil {
			n.command(p, strings.Fields(found[1])...)
		}
	}
}

// adviceAfterCrash cuts the power of two nodes or all, and keeps the victim away. Doing just what status says must bring the others back.
func (n *Nemesis) adviceAfterCrash() error {
	back := n.others(n.victim)
	n.cutPower(n.victim)
	n.hold(0, 2*time.Second)
	n.cutPower(back[:1+n.rng.IntN(len(back))]...)
	n.start(back...)
	n.hold(2*time.Second, 5*time.Second)
	if err := Eventually(n.ctx, func() (err error) {
		n.heed(back...)
		for _, p := range back {
			err = errors.Join(err, n.ready(n.ctx, p), n.led(n.ctx, p))
		}
		return err
	}); err != nil {
		return fmt.Errorf("after doing what status says: %w", err)
	}
	n.hold(3*time.Second, 6*time.Second)
	return nil
}

// adviceOnDamage has an operator do what status says while the victim's log is damaged. Either the victim is cut off from two that serve,
// or the only other node with the latest reports is down. One copy is damaged and none is lost, so no report may be.
func (n *Nemesis) adviceOnDamage() error {
	keeper, laggard := n.others(n.victim)[0], n.others(n.victim)[1]
	up := n.Nodes
	if n.coin() {
		kill(n.victim)
		n.cut([]*Process{n.victim}, n.others(n.victim))
		if n.coin() {
			n.cut(n.others(n.victim), []*Process{n.victim})
		}
	} else {
		n.part(laggard, n.rest(laggard)...)
		n.hold(4*time.Second, 5*time.Second)
		kill(keeper, n.victim, laggard)
		n.set(healthy, n.all()...)
		up = []*Process{n.victim, laggard}
	}
	n.damage(filepath.Join(n.victim.dir, "log"))
	n.start(up...)
	for range 3 {
		n.hold(3*time.Second, 4*time.Second)
		n.heed(up...)
	}
	return nil
}
