package rpc

import (
	"errors"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

// clientOf returns a client that offers what the release of a cluster version does.
func clientOf(t *testing.T, version int) *Client {
	c := client(t, ClientConfig{})
	c.tls.NextProtos = protocols[len(protocols)-version:]
	return c
}

// callAs returns the answer that such a client gets. It leaves out the client's own check of the server's release.
func callAs(t *testing.T, version int, addr string) (answer frame) {
	c, err := clientOf(t, version).dial(t.Context(), addr, direct)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	for err = c.write(appendFrame(nil, kindCall, 1, "echo", bytesOf(nil))); err == nil && answer.id == 0; {
		answer, err = readFrame(c.tls)
	}
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestAServerOfAReleaseThatIsLeftBehindIsKnownButNotCalled(t *testing.T) {
	s, earlier := listen(t, oldSecret), placement.LeastClusterVersion-1
	c := clientOf(t, earlier) // the handshake ends as it does with such a server
	if known, err := c.KnownVersion(t.Context(), s.Addr()); known != earlier {
		t.Errorf("the two know version %d: %v", known, err)
	}
	if _, err := c.Call(t.Context(), s.Addr(), "echo", nil); err == nil || !strings.Contains(err.Error(), ErrOldServer.Error()) {
		t.Errorf("the call got: %v", err)
	}
}

func TestAReleaseIsServedUntilTheClusterLeavesItBehind(t *testing.T) {
	for cluster := 1; cluster <= len(protocols); cluster++ {
		for known := 1; known <= len(protocols); known++ {
			s, least := listen(t, oldSecret), max(cluster, placement.LeastClusterVersion)
			s.RefuseClientsBefore(cluster)
			before := s.old.heardAt.Load()
			answer := callAs(t, known, s.Addr())
			if served := known >= least; (answer.kind == kindReply) != served || !served && !strings.Contains(string(answer.body), "upgrade this process") {
				t.Errorf("at version %d, a process that knows %d got: %s", cluster, known, answer.body)
			}
			if holds := s.old.heardAt.Load() != before; holds != (known >= least && known < len(protocols)) {
				t.Errorf("at version %d, that a process which knows %d holds up the next is %v", cluster, known, holds)
			}
		}
	}
}

func TestSomeCallsPassBetweenAnyReleases(t *testing.T) {
	s := listen(t, oldSecret)
	s.RefuseClientsBefore(placement.LatestClusterVersion)
	s.ServeAnyRelease("echo", func(body []byte) bool { return string(body) == "excepted" })
	c := clientOf(t, placement.LeastClusterVersion-1) // so each end takes the other for a release that is left behind
	if _, err := c.Call(t.Context(), s.Addr(), "echo", []byte("excepted")); !errors.Is(err, ErrOldServer) || !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("a plain call got: %v", err)
	}
	before := s.old.heardAt.Load()
	for body, served := range map[string]bool{"excepted": true, "other": false} {
		if _, err := c.CallAs(t.Context(), AnyRelease, s.Addr(), "echo", []byte(body)); (err == nil) != served {
			t.Errorf("%q got: %v", body, err)
		}
	}
	if s.old.heardAt.Load() != before {
		t.Error("such a call holds up the cluster's version")
	}
}
