package rig

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
)

// backWithin is how soon after its start an upgraded cluster must be whole.
const backWithin = time.Minute

// TrustOldWebhook passes on the secret that the OldBinary signs its posts with, which is not today's.
func (r *Rig) TrustOldWebhook(ctx context.Context, trust func(secret string) error) error {
	if r.FirstRelease || r.inits {
		return nil
	}
	secret, err := exec.CommandContext(ctx, r.OldBinary, "keys", "webhook-secret", "--keys", r.keysPath()).Output()
	return errors.Join(err, trust(strings.TrimSpace(string(secret))))
}

func (n *Nemesis) upgrade() error {
	n.event.Fault.Incidents = !n.FirstRelease
	replace, refusal := n.stopAndUpgrade, "unknown format version"
	if n.inits {
		refusal = "this release reads"
	}
	if n.Rolls {
		replace = n.rollUpgrade
	}
	if err := replace(); err != nil {
		return err
	}
	for _, p := range n.all() {
		if err := Eventually(n.ctx, func() error { return n.upgraded(p) }); err != nil {
			return err
		}
	}
	return n.goBackByMistake(n.anyOf(n.Nodes), refusal)
}

// rollUpgrade replaces the nodes and then the edges, and lets each mix of releases apply and seal the log for a while.
// The first node goes back once, and one crashes while the last still runs the old release.
func (n *Nemesis) rollUpgrade() error {
	rollTo := func(p *Process, old bool) error {
		err := n.roll(p, func() { p.old = old })
		n.hold(n.Lateness, 2*n.Lateness)
		return err
	}
	if err := errors.Join(rollTo(n.Nodes[0], false), rollTo(n.Nodes[0], true)); err != nil {
		return err
	}
	for _, p := range n.all() {
		if lastNode := p == n.Nodes[len(n.Nodes)-1]; lastNode {
			kill(n.victim)
			n.hold(3*time.Second, 7*time.Second)
			if err := n.waitWhole(n.ctx); err != nil {
				return err
			}
		}
		if err := rollTo(p, false); err != nil {
			return err
		}
	}
	return nil
}

// stopAndUpgrade stops the whole cluster, and starts it with the new binary. An operator has first tried to roll it.
func (n *Nemesis) stopAndUpgrade() error {
	if err := n.rollByMistake(n.anyOf(n.Nodes)); err != nil {
		return err
	}
	// The victim misses some seals, so its checkpoints are not the others'.
	kill(n.victim)
	n.hold(3*time.Second, 7*time.Second)
	if n.coin() {
		kill(n.all()...)
	} else {
		end(syscall.SIGTERM, n.all()...)
	}
	if err := n.holdOutage(); err != nil {
		return err
	}
	for _, p := range n.all() {
		p.old = false
	}
	began := time.Now()
	// Nodes crash at any point of the conversion.
	for range 3 {
		n.start(n.all()...)
		n.hold(0, time.Second)
		kill(n.anyOf(n.Nodes))
	}
	if err := n.waitWhole(n.ctx); err != nil {
		return err
	}
	if took := time.Since(began); took > backWithin {
		return fmt.Errorf("the cluster was whole only %s after its start", took)
	}
	return nil
}

// rollByMistake starts the new binary beside the old cluster. It must say what to do, and leave its directory to the old release.
func (n *Nemesis) rollByMistake(p *Process) error {
	end(syscall.SIGTERM, p)
	err := n.leavesDiskAlone(p, func() error {
		p.old = false
		n.start(p)
		defer end(syscall.SIGTERM, p)
		return Eventually(n.ctx, func() error {
			log, err := os.ReadFile(filepath.Join(n.Dir, p.Name+".log"))
			if err == nil && !strings.Contains(string(log), "stop every node and edge") {
				return fmt.Errorf("%s runs beside the old release, and does not say what to do", p.Name)
			}
			return err
		})
	})
	p.old = true
	return errors.Join(err, n.waitWhole(n.ctx))
}

// goBackByMistake starts the old binary on a converted directory, which it must refuse.
func (n *Nemesis) goBackByMistake(p *Process, refusal string) error {
	end(syscall.SIGTERM, p)
	return n.leavesDiskAlone(p, func() error {
		ctx, cancel := context.WithTimeout(n.ctx, patience)
		defer cancel()
		p.old = true
		defer func() { p.old = false }()
		old := exec.CommandContext(ctx, n.OldBinary, n.arguments(p)...)
		old.Env = append(os.Environ(), n.Env...)
		if out, _ := old.CombinedOutput(); !strings.Contains(string(out), refusal) {
			return fmt.Errorf("the old release does not refuse a converted directory, and says: %.500s", out)
		}
		return nil
	})
}

func (n *Nemesis) leavesDiskAlone(p *Process, attempt func() error) error {
	before, err := hashFiles(p.dir)
	err = errors.Join(err, attempt())
	after, failed := hashFiles(p.dir)
	if !maps.Equal(before, after) {
		err = errors.Join(err, fmt.Errorf("a start that was refused has changed the directory of %s", p.Name))
	}
	return errors.Join(err, failed)
}

func hashFiles(dir string) (map[string][sha256.Size]byte, error) {
	files, hashes := os.DirFS(dir), map[string][sha256.Size]byte{}
	return hashes, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		hashes[name] = sha256.Sum256(content)
		return err
	})
}

func (n *Nemesis) upgraded(p *Process) error {
	var s struct {
		Version int `json:"cluster_version"`
	}
	body, err := n.Call(n.ctx, http.MethodGet, p, "/v1/status")
	err = errors.Join(err, json.Unmarshal(body, &s))
	if err == nil && s.Version < placement.LatestClusterVersion {
		return fmt.Errorf("the cluster's version is still %d at %s", s.Version, p.Name)
	}
	return err
}
