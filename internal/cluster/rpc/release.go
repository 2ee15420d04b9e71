package rpc

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// The names of the protocol in the TLS handshake. Their frames are the same: the name tells release 1.0.0 from later ones.
const (
	protocol    = "freezeframe-peer/2"
	oldProtocol = "freezeframe-peer/1"
)

var (
	errOldServer = errors.New("it runs release 1.0.0, which this cluster no longer admits")
	errOldClient = apierr.New(apierr.Unavailable, "the cluster is at version 2, and no longer admits release 1.0.0: upgrade this process")
)

func isOld(state tls.ConnectionState) bool { return state.NegotiatedProtocol != protocol }

// oldClients is a server's dealings with processes of release 1.0.0.
type oldClients struct {
	refused atomic.Bool
	// heardAt is when the last one sent a frame, or the server started.
	heardAt atomic.Pointer[time.Time]
}

func (o *oldClients) hear() { o.heardAt.Store(new(time.Now())) }

// admit notes a frame from one, and reports whether to serve it.
func (o *oldClients) admit() bool {
	o.hear()
	return !o.refused.Load()
}

// OldClientsSilentFor returns for how long the server has run without hearing from a process of release 1.0.0.
func (s *Server) OldClientsSilentFor() time.Duration { return time.Since(*s.old.heardAt.Load()) }

// RefuseOldClients fails all calls from release 1.0.0 from now on, and drops its messages.
func (s *Server) RefuseOldClients() { s.old.refused.Store(true) }

// RefuseOldServers makes no more connections to release 1.0.0.
func (c *Client) RefuseOldServers() { c.refusesOld.Store(true) }

// refuse tells a caller why it is not served.
func (in *inbound) refuse(f frame) {
	if f.kind == kindCall || f.kind == kindPatient {
		_ = in.out.add(0, kindFailure, f.id, "", bytesOf(encodeFailure(errOldClient))) // or else it times out
	}
}
