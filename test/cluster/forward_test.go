package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/tools/launch"
)

func TestAnEdgeSendsALargeRoomsTicketsToNodesAndNeedsNoneOfThem(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3, Edges: 1, NodeFlags: []string{"--shards=4", "--lane-size=2"}})
	r, edge := c.openRoom("large", 10), c.at(c.Edges[0].URL)
	r.sendAll(roomSeconds)
	final := r.final()
	ask := func() {
		t.Helper()
		if v := r.verdictAt(edge); v.Digest != final.Digest || v.Status != verdict.Final || v.Sentence != final.Sentence {
			t.Fatalf("the edge says %+v, and the final verdict was %+v", v, final)
		}
	}
	eventually(t, "the first node hears a ticket for the edge", func() error {
		ask()
		metrics, err := c.Metrics(t.Context(), c.Nodes[0].URL)
		if !bytes.Contains(metrics, []byte(`method="ticket.v1"`)) {
			return errors.Join(err, errors.New("it has been sent none"))
		}
		return nil
	})

	typed := insist(t, func(ctx context.Context) (*verdict.Verdict, error) {
		return edge.Ask(ctx, r.ticket(), "UTC", apiclient.Options{Participant: person(9)})
	})
	eventually(t, "the edge's audit log says whom the free text was about", func() error {
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "edge0.audit.jsonl"))
		if typed.Reading.Participant != person(9) || !bytes.Contains(log, []byte(`"participant":"`+person(9)+`"`)) {
			return errors.Join(err, errors.New(string(log)))
		}
		return nil
	})
	eventually(t, "a judge's refusal is passed on", func() error {
		_, err := edge.Verdict(t.Context(), r.id, "nobody", r.span(), apiclient.Options{})
		return refusedAs(apierr.UnknownParticipant, err)
	})

	check(t, c.Signal(0, syscall.SIGSTOP))
	defer func() { check(t, c.Signal(0, syscall.SIGCONT)) }()
	for range 12 {
		ask()
	}
}
