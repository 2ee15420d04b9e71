// Package rig runs a cluster of real processes on loopback, and does harm to it.
// It uses the command line and the API, as an operator would, and the hooks of a build with the tag "faults".
package rig

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	founders = 3
	// A rig claims a block of ports by holding the first. They lie below the ephemeral
	// range, so that no outgoing connection takes the port of a node that is down.
	DefaultPort, portBlocks, blockPorts = 30000, 10, 100
)

// Config describes a cluster.
type Config struct {
	Binary, Dir string
	// OldBinary, if set, is an earlier release, which founds the cluster and runs until the fault Upgrade.
	OldBinary string
	// FirstRelease says that the OldBinary is of release 1.0.0, which has no archive, webhook, settings or incidents.
	FirstRelease bool
	// Rolls says that the OldBinary is of release 5.0.0, which is upgraded with no stop.
	Rolls bool
	// Port is the first of the 1,000 ports among which the rig finds a free block. The default is DefaultPort.
	Port  int
	Edges int
	// Founders is the number of nodes, by default three. Most faults are written for so many.
	Founders int
	// RoundTrip, if set, spreads the founders and the edges over three zones that are so far apart.
	RoundTrip time.Duration
	// Env goes into every process's environment.
	EdgeFlags, NodeFlags, Env []string
	// InitFlags go to init, as for a restore.
	InitFlags []string
	// NewFlags are for nodes too, but unknown to release 1.0.0.
	NewFlags []string
	// Webhook, if set, is the URL to which nodes of later releases post their incidents.
	Webhook string
	// MemoryCapMiB, unless it is 0, is the memory beyond which a process is killed.
	MemoryCapMiB int
	// OnCrash hears of a process that ended without being told to.
	OnCrash func(p *Process, why string)
}

// Rig is a running cluster. Only URLs may be called concurrently.
type Rig struct {
	Config
	// inits says that the cluster began with release 4.0.0 or later, which is founded by init.
	inits        bool
	Keys         Keys
	Nodes, edges []*Process

	ports net.Listener
	made  int // processes so far
	// clusterKey names the one that the processes present.
	clusterKey     string
	changed        bool // the members are no longer the founders
	urls, edgeURLs atomic.Pointer[[]string]
	err            error // the harness's own failures
}

// Keys holds a secret of each role.
type Keys map[string]string

// ReadKeys reads a keys file.
func ReadKeys(path string) (Keys, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file struct {
		Keys []struct{ Role, Secret string }
	}
	err = json.Unmarshal(text, &file)
	keys := Keys{}
	for _, key := range file.Keys {
		keys[key.Role] = key.Secret
	}
	return keys, err
}

// IsFirstRelease reports whether a binary is of release 1.0.0. A build from source does not know its version, so this goes by its flags.
func IsFirstRelease(ctx context.Context, binary string) (bool, error) {
	archives, err := helpHas(ctx, binary, "--archive", "node")
	return !archives, err
}

// Rolls reports whether a binary is of release 5.0.0 or later. That brought the command erase repeat.
func Rolls(ctx context.Context, binary string) (bool, error) {
	return helpHas(ctx, binary, "\n  repeat ", "erase")
}

func helpHas(ctx context.Context, binary, text string, command ...string) (bool, error) {
	help, err := exec.CommandContext(ctx, binary, append(command, "--help")...).Output()
	return strings.Contains(string(help), text), err
}

// Start founds a cluster, and waits until it is whole. The caller must Stop it.
func Start(ctx context.Context, config Config) (r *Rig, err error) {
	r = &Rig{Config: config, clusterKey: "first"}
	if r.inits, err = helpHas(ctx, cmp.Or(r.OldBinary, r.Binary), "\n  init "); err != nil {
		return nil, err
	}
	if out, err := exec.CommandContext(ctx, cmp.Or(r.OldBinary, r.Binary), "keys", "init", "--keys", r.keysPath()).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("keys init: %w: %s", err, out)
	}
	if r.FirstRelease { // which writes no file for edges
		if _, err := r.run(ctx, "keys", "edge", "--keys", r.keysPath()); err != nil {
			return nil, err
		}
	}
	r.Keys, err = ReadKeys(r.keysPath())
	if err != nil {
		return nil, err
	}
	for block := 0; r.ports == nil; block++ {
		r.ports, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", cmp.Or(r.Port, DefaultPort)+block*blockPorts))
		if err != nil && block == portBlocks-1 {
			return nil, err
		}
	}
	for range config.Edges {
		r.edges = append(r.edges, r.newProcess("edge"))
	}
	for range cmp.Or(config.Founders, founders) {
		r.Nodes = append(r.Nodes, r.newProcess("node"))
	}
	for _, p := range r.all() {
		p.old = r.OldBinary != ""
	}
	if r.RoundTrip > 0 {
		r.spreadOverZones()
	}
	r.start(r.all()...)
	r.publish()
	if r.inits { // or the nodes found it by themselves
		r.must(r.init(ctx, r.Nodes[0], r.InitFlags...))
	}
	if err := errors.Join(r.err, r.waitWhole(ctx)); err != nil {
		return nil, errors.Join(err, r.Stop())
	}
	return r, nil
}

// init founds a cluster of a node and its peers, once they all answer.
func (r *Rig) init(ctx context.Context, at *Process, flags ...string) error {
	return Eventually(ctx, func() error { return r.initOnce(ctx, at, flags...) })
}

func (r *Rig) initOnce(ctx context.Context, at *Process, flags ...string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := r.run(ctx, append([]string{"init", "--url", at.URL, "--keys", r.keysPath()}, flags...)...)
	return err
}

func (r *Rig) keysPath() string { return filepath.Join(r.Dir, "keys.json") }

// edgeKeysPath is the file that "keys" writes beside that one. With it, an edge may make only an edge's calls.
func (r *Rig) edgeKeysPath() string { return filepath.Join(r.Dir, "keys.edge.json") }

// WebhookSecret returns what the posts to the Webhook are signed with.
func (r *Rig) WebhookSecret(ctx context.Context) (string, error) {
	secret, err := exec.CommandContext(ctx, r.Binary, "keys", "webhook-secret", r.Webhook, "--keys", r.keysPath()).Output()
	return strings.TrimSpace(string(secret)), err
}

func (r *Rig) newProcess(kind string) *Process {
	p := &Process{Name: fmt.Sprint(kind, r.made)}
	port := 0
	for slot := r.made; port == 0 || slices.ContainsFunc(r.all(), func(other *Process) bool { return other.URL == p.URL }); slot++ {
		port = r.ports.Addr().(*net.TCPAddr).Port + 1 + 2*(slot%(blockPorts/2-1))
		p.URL = fmt.Sprint("http://127.0.0.1:", port)
	}
	r.made++
	if kind == "node" {
		p.peer, p.dir = fmt.Sprint("127.0.0.1:", port+1), filepath.Join(r.Dir, p.Name)
	}
	r.set(healthy, p)
	return p
}

func (r *Rig) all() []*Process { return slices.Concat(r.Nodes, r.edges) }

// publish tells clients of the present processes.
func (r *Rig) publish() {
	var urls []string
	for _, p := range r.all() {
		urls = append(urls, p.URL)
	}
	r.edgeURLs.Store(new(urls[len(r.Nodes):]))
	r.urls.Store(&urls)
}

// URLs returns where clients may connect, whether or not a process is up there.
func (r *Rig) URLs() []string { return *r.urls.Load() }

// EdgeURLs returns those of URLs that are edges'.
func (r *Rig) EdgeURLs() []string { return *r.edgeURLs.Load() }

// EdgeURL returns where the first edge is.
func (r *Rig) EdgeURL() string { return r.edges[0].URL }

func (r *Rig) must(err error) { r.err = errors.Join(r.err, err) }

// Stop kills every process, and returns any failure of the harness itself.
func (r *Rig) Stop() error {
	kill(r.all()...)
	return errors.Join(r.err, r.ports.Close())
}
