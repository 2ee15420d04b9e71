package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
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

func TestOneNodeHearsACrowdsTicketsAndTheNextTakesOver(t *testing.T) {
	const perRequest, requests = 9000, 2
	c := start(t, launch.Config{Nodes: 3, NodeFlags: []string{"--shards=4", "--lane-size=5000"}})
	r := c.openRoom("crowd", 10)
	r.sendAll(roomSeconds)
	final := r.final()
	for n := range requests {
		latecomers := make([]report.Session, perRequest)
		for i := range latecomers {
			id := fmt.Sprint("late-", n, "-", i)
			latecomers[i] = report.Session{ID: id, Participant: id, Role: report.Viewer, JoinedAt: time.Now().UnixMilli()}
		}
		insist(t, func(ctx context.Context) ([]string, error) { return c.Register(ctx, r.id, latecomers) })
	}
	ticketsSentTo := func(node int) string {
		metrics := insist(t, func(ctx context.Context) ([]byte, error) { return c.Metrics(ctx, c.Nodes[node].URL) })
		return string(regexp.MustCompile(`method="ticket.v1".*`).Find(metrics))
	}
	judgeAmong := func(nodes []int) (judge int) {
		eventually(t, "one node is sent the tickets of the others", func() error {
			before := map[int]string{}
			for _, node := range nodes {
				before[node] = ticketsSentTo(node)
			}
			for _, node := range slices.Repeat(nodes, 4) {
				if v := r.verdictAt(c.at(c.Nodes[node].URL)); v.Digest != final.Digest || v.Status != verdict.Final {
					t.Fatalf("node %d says %+v, and the final verdict was %+v", node, v, final)
				}
			}
			judges := slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return ticketsSentTo(node) == before[node] })
			if len(judges) != 1 {
				return fmt.Errorf("they went to the nodes %v", judges)
			}
			judge = judges[0]
			return nil
		})
		return judge
	}
	first := judgeAmong([]int{0, 1, 2})
	check(t, c.Signal(first, syscall.SIGSTOP))
	defer func() { check(t, c.Signal(first, syscall.SIGCONT)) }()
	judgeAmong([]int{(first + 1) % 3, (first + 2) % 3})
}
