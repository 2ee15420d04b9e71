package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

func (s *Server) ready(w http.ResponseWriter, _ *call) error {
	if err := s.Ready(); err != nil {
		return apierr.New(apierr.Unavailable, "not ready: %v", err)
	}
	return writeJSON(w, map[string]bool{"ready": true})
}

func (s *Server) backup(w http.ResponseWriter, c *call) error {
	write := s.Rooms.Backup
	if c.param("thin") == "true" {
		write = s.Rooms.ThinBackup
	}
	return s.gates.upkeep.pass(c.Context(), "backup", func() error {
		return stream(w, "application/octet-stream", func(out io.Writer) error { return write(c.Context(), out) })
	})
}

// change makes one of an operator's changes.
func (s *Server) change(w http.ResponseWriter, c *call, do func(context.Context) error) error {
	gate, queue := s.gates.forChange(c)
	return gate.pass(c.Context(), queue, func() error {
		ctx, cancel := context.WithTimeout(c.Context(), writeWait)
		defer cancel()
		if err := do(ctx); err != nil {
			return err
		}
		return writeJSON(w, map[string]bool{"done": true})
	})
}

// changeMap makes a change of settings or membership, unless a later one has overtaken it.
func (s *Server) changeMap(w http.ResponseWriter, c *call, change placement.Change) (err error) {
	change.Seen, err = strconv.ParseUint(cmp.Or(c.param("map_version"), "0"), 10, 64)
	if err != nil {
		return apierr.New(apierr.Invalid, "map_version must be the number that /v1/status gave")
	}
	return s.change(w, c, func(ctx context.Context) error { return s.Cluster.Change(ctx, change) })
}

func (s *Server) status(w http.ResponseWriter, c *call) error {
	ctx, cancel := context.WithTimeout(c.Context(), longWait)
	defer cancel()
	status, err := s.Cluster.Status(ctx)
	if err != nil {
		return err
	}
	return writeJSON(w, struct {
		Release string `json:"release"`
		*dispatch.Status
	}{s.Version, status})
}

// vouch is an action beside placement's: it concerns a node's disk, not the map.
const vouch = "vouch"

func (s *Server) changeNode(w http.ResponseWriter, c *call) error {
	change := placement.Change{Action: placement.Action(c.PathValue("action")), Addr: c.PathValue("node"), Heir: c.param("heir")}
	switch change.Action {
	case placement.Drain, placement.Resume, placement.Remove, placement.Replace, vouch:
	default:
		return apierr.New(apierr.NotFound, "the actions are drain, resume, remove, replace and vouch")
	}
	c.subject.Detail = string(change.Action) + " " + change.Addr
	// Vouching dials the address, so it must be one that the cluster knows.
	if !slices.ContainsFunc(s.Cluster.Nodes(), func(n dispatch.Node) bool { return n.Addr == change.Addr }) {
		return apierr.New(apierr.NotFound, "no node of the cluster has the peer address %.128q", change.Addr)
	}
	if change.Action != vouch {
		return s.changeMap(w, c, change)
	}
	var stopped []string
	if list := c.param("stopped"); list != "" {
		stopped = slices.Compact(slices.Sorted(strings.SplitSeq(list, ",")))
		c.subject.Detail += fmt.Sprintf(", with %.512s stopped", list)
	}
	return s.change(w, c, func(ctx context.Context) error {
		give := s.Cluster.Vouch
		if c.param("accept_loss") == "true" {
			give = s.Cluster.AcceptLoss
		}
		_, err := give(ctx, change.Addr, stopped...)
		return err
	})
}
