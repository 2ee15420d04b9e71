package rpc

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// protocols has the names of the protocol in the TLS handshake, the latest first.
// Their frames are the same: the name tells the latest cluster version that a process knows.
var protocols = []string{"freezeframe-peer/4", "freezeframe-peer/3", "freezeframe-peer/2", "freezeframe-peer/1"}

var (
	errOldServer = errors.New("it runs an earlier release, which this cluster no longer admits")
	errOldClient = apierr.New(apierr.Unavailable, "the cluster's version has risen, and it no longer admits this release: upgrade this process")
)

// knownVersion returns the latest cluster version that both ends of a connection know.
func knownVersion(state tls.ConnectionState) int {
	if i := slices.Index(protocols, state.NegotiatedProtocol); i >= 0 {
		return len(protocols) - i
	}
	return 1
}

// oldClients is a server's dealings with processes of earlier releases.
type oldClients struct {
	// floor is the cluster version that a process must know.
	floor atomic.Int32
	// heardAt is when the last one sent a frame, or the server started.
	heardAt atomic.Pointer[time.Time]
}

func (o *oldClients) hear() { o.heardAt.Store(new(time.Now())) }

// admit notes a frame from a process that knows this cluster version, and reports whether to serve it.
// One that is refused has no say in when the version rises.
func (o *oldClients) admit(version int) bool {
	admitted := version >= int(o.floor.Load())
	if admitted && version < len(protocols) {
		o.hear()
	}
	return admitted
}

// OldClientsSilentFor returns for how long the server has run without serving a process of an earlier release.
func (s *Server) OldClientsSilentFor() time.Duration { return time.Since(*s.old.heardAt.Load()) }

// RefuseClientsBefore fails all calls from releases that do not know this cluster version, and drops their messages.
func (s *Server) RefuseClientsBefore(version int) { s.old.floor.Store(int32(version)) }

// RefuseServersBefore makes no more connections to releases that do not know this cluster version.
func (c *Client) RefuseServersBefore(version int) { c.floor.Store(int32(version)) }

// Outdated reports whether the client is connected to a server of an earlier release at an address.
func (c *Client) Outdated(addr string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	l := c.links[linkKey{addr, Small}]
	return l != nil && l.outdated.Load()
}

// refuse tells a caller why it is not served.
func (in *inbound) refuse(f frame) {
	if f.kind == kindCall || f.kind == kindPatient {
		_ = in.out.add(0, kindFailure, f.id, "", bytesOf(encodeFailure(errOldClient))) // or else it times out
	}
}
