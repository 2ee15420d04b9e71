package cluster_test

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
)

// hold asks a room's ticket at one process, and returns once that holds it. Each of the test's waits ends long before its time is up.
func (r *room) hold(url, since string) (answer func() *verdict.Verdict) {
	const wait = 25 * time.Second
	var v *verdict.Verdict
	began, answered := time.Now(), make(chan error, 1)
	go func() {
		var err error
		v, err = r.at(url).Verdict(r.t.Context(), r.id, person(anna), r.span(), apiclient.Options{Wait: wait, Since: since})
		answered <- err
	}()
	eventually(r.t, "the ticket is held", func() error {
		metrics, err := r.Metrics(r.t.Context(), url)
		if !bytes.Contains(metrics, []byte(`freezeframe_http_admitted{work="held tickets"} 1`)) {
			return errors.Join(err, errors.New("it is not"))
		}
		return nil
	})
	return func() *verdict.Verdict {
		r.t.Helper()
		check(r.t, <-answered)
		if time.Since(began) >= wait {
			r.t.Error("it was held until its time was up")
		}
		return v
	}
}

func TestAHeldTicketFollowsItsVerdictAndOutlivesARestart(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3, Edges: 1, TLS: true, NodeFlags: []string{"--lateness=1h", "--shards=4", "--lane-size=2"}})
	r := c.openRoom("7731", 10)
	r.sendAll(freezeAt)
	first := r.verdictAt(c.Client)

	answer := r.hold(c.Nodes[2].URL, first.Digest)
	check(t, c.Signal(2, syscall.SIGTERM))
	if v := answer(); v.Digest != first.Digest || v.Status != verdict.Provisional {
		t.Errorf("a node that stops says: %s", v.Sentence)
	}

	answer = r.hold(c.Edges[0].URL, first.Digest)
	const pastTheSpan = freezeAt + 25 // and short of what the watermark has to pass
	r.send(anna, freezeAt, pastTheSpan)
	if v := answer(); v.Side != verdict.Viewer || v.Status != verdict.Provisional {
		t.Errorf("with her reports on the span: %s", v.Sentence)
	}

	answer = r.hold(c.Edges[0].URL, "")
	r.send(anna, pastTheSpan, roomSeconds)
	final := answer()
	if final.Status != verdict.Final {
		t.Errorf("with all: %s", final.Sentence)
	}
	if said := mustRun(t, "ask", "--data", c.Dir, "--tz", "UTC", "--wait", "1m", "--participant", person(anna), r.ticket()); !strings.Contains(said, "Status:   final") {
		t.Errorf("ask says: %s", said)
	}
}
