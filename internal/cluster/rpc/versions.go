package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

// protocols has the names of the protocol in the TLS handshake, the latest first.
// Their frames are the same: the name tells the latest cluster version that a process knows.
// Those that are no longer served stay in the list, so that each side can say why.
var protocols = func() (names []string) {
	for version := placement.LatestClusterVersion; version > 0; version-- {
		names = append(names, fmt.Sprint("freezeframe-peer/", version))
	}
	return names
}()

var (
	// ErrOldServer fails the calls to a process that the cluster has left behind, unless they are made as AnyRelease.
	ErrOldServer = errors.New("it runs an earlier release, which this cluster no longer admits")
	errOldClient = apierr.New(apierr.Unavailable, "a later release runs here, which no longer admits this one: upgrade this process. From a release before 5.0.0, that takes a stop of the whole cluster")
)

// knownVersion returns the latest cluster version that both ends of a connection know.
func knownVersion(state tls.ConnectionState) int {
	if i := slices.Index(protocols, state.NegotiatedProtocol); i >= 0 {
		return len(protocols) - i
	}
	return 1
}

// floor is the cluster version that the other end must know.
type floor struct{ version atomic.Int32 }

func (f *floor) admits(known int) bool {
	return known >= max(placement.LeastClusterVersion, int(f.version.Load()))
}

// oldClients is a server's dealings with processes of earlier releases.
type oldClients struct {
	floor floor
	// heardAt is when the last one sent a frame, or the server started.
	heardAt atomic.Pointer[time.Time]
	// exceptions has, by method, what picks the calls that are served to any release.
	exceptions sync.Map
}

func (o *oldClients) hear() { o.heardAt.Store(new(time.Now())) }

// admit notes a frame from a process that knows this cluster version, and reports whether to serve it.
// One that is refused has no say in when the version rises.
func (o *oldClients) admit(version int) bool {
	admitted := o.floor.admits(version)
	if admitted && version < len(protocols) {
		o.hear()
	}
	return admitted
}

func (o *oldClients) excepts(f frame) bool {
	picks, listed := o.exceptions.Load(f.method)
	return listed && f.kind == kindCall && picks.(func([]byte) bool)(f.body)
}

// ServeAnyRelease serves some calls of a method also to the releases that are refused. Its request and reply can then never change their form.
func (s *Server) ServeAnyRelease(method string, picks func(body []byte) bool) {
	s.old.exceptions.Store(method, picks)
}

// OldClientsSilentFor returns for how long the server has run without serving a process of an earlier release.
func (s *Server) OldClientsSilentFor() time.Duration { return time.Since(*s.old.heardAt.Load()) }

// RefuseClientsBefore fails all calls from releases that do not know this cluster version, and drops their messages.
func (s *Server) RefuseClientsBefore(version int) { s.old.floor.version.Store(int32(version)) }

// RefuseServersBefore makes no more connections to releases that do not know this cluster version.
func (c *Client) RefuseServersBefore(version int) { c.floor.version.Store(int32(version)) }

// KnownVersion returns the latest cluster version that both this process and the one at an address know.
func (c *Client) KnownVersion(ctx context.Context, addr string) (int, error) {
	made, err := c.dial(ctx, addr, direct)
	if err != nil {
		return 0, err
	}
	defer made.close()
	return knownVersion(made.tls.ConnectionState()), nil
}

// ConnectedVersion is KnownVersion without a wait. It is 0 unless this process is connected to that one just now.
func (c *Client) ConnectedVersion(addr string) int {
	if c.isLocal(addr) {
		return len(protocols)
	}
	via := c.wayTo(addr).via
	c.mu.RLock()
	defer c.mu.RUnlock()
	if l := c.links[linkKey{addr, via, Small}]; l != nil && l.ctx.Err() == nil {
		return int(l.version.Load())
	}
	return 0
}

// refuse tells a caller why it is not served.
func (in *inbound) refuse(f frame) {
	if f.kind == kindCall || f.kind == kindPatient {
		_ = in.out.add(0, kindFailure, f.id, "", bytesOf(encodeFailure(errOldClient))) // or else it times out
	}
}
