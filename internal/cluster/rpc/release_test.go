package rpc

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
)

// clientOf returns a client that offers what the release of a cluster version does.
func clientOf(t *testing.T, version int) *Client {
	c := client(t, ClientConfig{})
	c.tls.NextProtos = protocols[len(protocols)-version:]
	return c
}

func TestAReleaseIsServedUntilTheClusterLeavesItBehind(t *testing.T) {
	if len(protocols) != placement.LatestClusterVersion {
		t.Fatalf("cluster version %d has no protocol name of its own", placement.LatestClusterVersion)
	}
	for cluster := 1; cluster <= len(protocols); cluster++ {
		for known := 1; known <= len(protocols); known++ {
			s := listen(t, oldSecret)
			s.RefuseClientsBefore(cluster)
			before := s.old.heardAt.Load()
			_, err := clientOf(t, known).Call(t.Context(), s.Addr(), "echo", nil)
			if served := known >= cluster; (err == nil) != served || !served && !strings.Contains(err.Error(), "upgrade this process") {
				t.Errorf("at version %d, a process that knows %d got: %v", cluster, known, err)
			}
			if holds := s.old.heardAt.Load() != before; holds != (known >= cluster && known < len(protocols)) {
				t.Errorf("at version %d, that a process which knows %d holds up the next is %v", cluster, known, holds)
			}
		}
	}
}
