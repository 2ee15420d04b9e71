package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/freezeframe/test/faults/hook"
	"example.com/freezeframe/test/faults/lossy"
)

// syncTakes is a healthy disk's time for an fsync.
const syncTakes = 2 * time.Millisecond

// Process is a node or an edge, running or not.
type Process struct {
	Name, URL string
	// peer and dir are empty in an edge.
	peer, dir  string
	conditions hook.Conditions
	// zone is empty unless the rig has a RoundTrip.
	zone string
	// old says that it runs the rig's OldBinary.
	old bool
	// flags come after the rig's, and override them.
	flags []string
	// alone says that it names no other node in its --peers.
	alone bool

	cmd     *exec.Cmd
	gone    chan struct{}
	doomed  atomic.Bool
	peakMiB atomic.Int64
}

// PID returns the id of the running process.
func (p *Process) PID() int { return p.cmd.Process.Pid }

func (r *Rig) conditionsPath(p *Process) string { return filepath.Join(r.Dir, p.Name+".conditions") }

// set changes the conditions of some processes, and waits until they have seen that.
func (r *Rig) set(change func(*hook.Conditions), processes ...*Process) {
	for _, p := range processes {
		change(&p.conditions)
		r.must(writeJSON(r.conditionsPath(p), p.conditions))
	}
	time.Sleep(2 * hook.PollEvery)
}

var healthyDisk = lossy.Condition{SyncTakes: syncTakes}

// healthy ends every fault. The distance between zones is none, and stays.
func healthy(c *hook.Conditions) { *c = hook.Conditions{Far: c.Far, Delay: c.Delay, Disk: healthyDisk} }

func (r *Rig) arguments(p *Process) []string {
	// The founders all have the same list. Once the members have changed, each names the others, as a joiner does.
	var peers []string
	for _, n := range r.Nodes {
		if n != p || !r.changed {
			peers = append(peers, n.peer)
		}
	}
	if p.alone {
		peers = []string{p.peer}
	}
	keys := r.keysPath()
	// Release 1.0.0 has no file for edges, and with one 4.0.0 cuts off every export.
	if p.dir == "" && (!p.old || r.Rolls) {
		keys = r.edgeKeysPath()
	}
	shared := []string{
		"--keys", keys, "--listen", strings.TrimPrefix(p.URL, "http://"), "--peers", strings.Join(peers, ","), "--audit-log", filepath.Join(r.Dir, p.Name+".audit"),
	}
	if p.dir == "" {
		return slices.Concat([]string{"edge"}, shared, r.EdgeFlags, p.flags)
	}
	if p.zone != "" {
		shared = append(shared, "--zone", p.zone)
	}
	if !p.old || !r.FirstRelease {
		shared = append(shared, r.NewFlags...)
		if r.Webhook != "" {
			shared = append(shared, "--webhook", r.Webhook)
		}
	}
	return slices.Concat([]string{"node", "--data", p.dir, "--peer-address", p.peer}, shared, r.NodeFlags, p.flags)
}

// start starts those of the processes that are not running.
func (r *Rig) start(processes ...*Process) {
	for _, p := range processes {
		if p.running() {
			continue
		}
		logPath := filepath.Join(r.Dir, p.Name+".log")
		log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		r.must(err)
		binary := r.Binary
		if p.old {
			binary = r.OldBinary
		}
		cmd, gone := exec.Command(binary, r.arguments(p)...), make(chan struct{})
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, slices.Concat(os.Environ(), r.Env, r.memoryEnv(), []string{hook.Env + "=" + r.conditionsPath(p)})
		// A stopped process gets SIGHUP when its group is orphaned, as the caller's is if the shell that began it ends.
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		// If the power goes before it has begun its own journal, the last one's inodes may be other files by now.
		r.must(os.WriteFile(r.conditionsPath(p)+hook.JournalSuffix, nil, 0o600))
		p.doomed.Store(false)
		if err := cmd.Start(); err != nil {
			r.must(err)
			return
		}
		r.must(log.Close())
		p.cmd, p.gone = cmd, gone
		go r.capMemory(p, cmd.Process, gone)
		go func() {
			defer close(gone)
			if err := cmd.Wait(); !p.doomed.Load() || cmd.ProcessState.ExitCode() > 0 {
				r.OnCrash(p, fmt.Sprintf("%s ended by itself (%v): see %s", p.Name, err, logPath))
			}
		}()
	}
}

func (p *Process) running() bool {
	select {
	case <-p.gone:
		return false
	default:
		return p.cmd != nil
	}
}

func signal(s syscall.Signal, processes ...*Process) {
	for _, p := range processes {
		if p.running() {
			_ = p.cmd.Process.Signal(s) // it may have just crashed, which OnCrash hears of
		}
	}
}

// end sends all the processes a fatal signal at once, and waits until they are gone.
func end(s syscall.Signal, processes ...*Process) {
	for _, p := range processes {
		p.doomed.Store(true)
	}
	signal(s, processes...)
	for _, p := range processes {
		if p.cmd != nil {
			<-p.gone
		}
	}
}

func kill(processes ...*Process) { end(syscall.SIGKILL, processes...) }
