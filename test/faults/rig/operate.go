package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"
)

const (
	// patience only keeps a cluster that never recovers from hanging the run.
	patience     = 2 * time.Minute
	askWithin    = 5 * time.Second
	backupWithin = time.Minute
	askEvery     = 100 * time.Millisecond
	copiesEach   = 3
)

// status is the part of GET /v1/status that says whether the cluster is whole.
type status struct {
	Nodes []struct {
		Addr   string
		Copies int
		Leads  int
		Slow   bool
		Speed  int `json:"speed_percent"`
		Load   int `json:"load_percent"`
	}
	Shards []struct {
		Shard    int
		Leader   string
		Replicas []string
		Current  int
		Moving   bool
		Applied  int
	}
}

// Call makes a request with the operator's key, and returns the body of a success.
func (r *Rig) Call(ctx context.Context, method string, p *Process, path string) ([]byte, error) {
	return r.call(ctx, askWithin, method, p, path)
}

func (r *Rig) call(ctx context.Context, within time.Duration, method string, p *Process, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, p.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.Keys["operator"])
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s%s: %d %s", p.Name, path, response.StatusCode, body)
	}
	return body, err
}

// run runs the command line, and returns what it prints.
func (r *Rig) run(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, r.Binary, arguments...)
	command.Env = append(os.Environ(), r.Env...)
	out, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", arguments[0], err, out)
	}
	return string(out), err
}

// Eventually repeats an attempt until it succeeds, or for a time that only a cluster which never recovers outlasts.
func Eventually(ctx context.Context, attempt func() error) error {
	return within(ctx, patience, attempt)
}

// within repeats an attempt until it succeeds, or for so long.
func within(ctx context.Context, patience time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(askEvery) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (r *Rig) statusAt(ctx context.Context, p *Process) (s status, err error) {
	body, err := r.Call(ctx, http.MethodGet, p, "/v1/status")
	err = errors.Join(err, json.Unmarshal(body, &s))
	return s, err
}

// placed says why the shards do not all have a leader and three current copies on these nodes, spread evenly.
func (r *Rig) placed(ctx context.Context, nodes []*Process) (s status, err error) {
	s, err = r.statusAt(ctx, nodes[0])
	if err != nil {
		return s, err
	}
	copies := map[string]int{}
	for _, shard := range s.Shards {
		if shard.Leader == "" || shard.Moving || shard.Current < copiesEach {
			return s, fmt.Errorf("a shard is not whole: %+v", shard)
		}
		for _, addr := range shard.Replicas {
			copies[addr]++
		}
	}
	share, total := len(s.Shards)*copiesEach/len(nodes), 0
	for _, n := range nodes {
		total += copies[n.peer]
		if copies[n.peer] < share || copies[n.peer] > share+1 {
			return s, fmt.Errorf("the copies are not even: %v", copies)
		}
	}
	if total != len(s.Shards)*copiesEach {
		return s, fmt.Errorf("some copies are on a node that is leaving: %v", copies)
	}
	return s, nil
}

// led says why, as far as a process can see, not every shard has a leader.
func (r *Rig) led(ctx context.Context, p *Process) error {
	s, err := r.statusAt(ctx, p)
	if err != nil {
		return err
	}
	for _, shard := range s.Shards {
		if shard.Leader == "" || shard.Current <= copiesEach/2 {
			return fmt.Errorf("a shard has no majority: %+v", shard)
		}
	}
	return nil
}

func (r *Rig) ready(ctx context.Context, p *Process) error {
	_, err := r.Call(ctx, http.MethodGet, p, "/readyz")
	return err
}

// waitWhole waits until every process is ready, and the members are the rig's nodes and hold their shares.
func (r *Rig) waitWhole(ctx context.Context) error {
	return Eventually(ctx, func() error {
		r.start(r.all()...) // also after a crash, which has been recorded
		for _, p := range r.all() {
			if err := r.ready(ctx, p); err != nil {
				return err
			}
		}
		s, err := r.placed(ctx, r.Nodes)
		if err == nil && len(s.Nodes) != len(r.Nodes) {
			err = fmt.Errorf("the members are %+v", s.Nodes)
		}
		return err
	})
}

// member asks another node to drain, remove or replace one.
func (r *Rig) member(ctx context.Context, p *Process, action string) error {
	return Eventually(ctx, func() error { return r.act(ctx, r.others(p)[0], p, action) })
}

// act gives one process an operator's command about a node.
func (r *Rig) act(ctx context.Context, at, p *Process, action string) error {
	_, err := r.Call(ctx, http.MethodPost, at, "/v1/nodes/"+p.peer+"/"+action)
	return err
}

func (r *Rig) others(p *Process) []*Process {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Process) bool { return n == p })
}
