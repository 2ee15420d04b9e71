package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/sleep"
)

// An edge that has lost the nodes should let its clients go only if another gateway could serve them. So it asks some
// others, at their public ports. Whatever keeps it from finding out leaves the clients free to go.

const (
	// cutOffHeader is on the answers to readyPath of a gateway that has lost most nodes.
	cutOffHeader = "Freezeframe-Cut-Off"
	readyPath    = "/readyz"

	surveyEvery, surveyWithin = 5 * time.Second, 3 * time.Second
	// sharedFor outlasts the end of a cut, when some edges have found the nodes again and others have yet to.
	sharedFor = 30 * time.Second
)

// contact is a wayin.Contact.
type contact interface {
	CutOff() bool
	Others() (others []wayin.Other, known bool)
}

// joining is the contact of a process that has yet to join. An edge that cannot join soon is cut off, but a node may only be reading its disk.
type joining struct {
	edge  bool
	since time.Time
}

const joinsWithin = 3 * time.Second

func (j joining) CutOff() bool                  { return j.edge && time.Since(j.since) >= joinsWithin }
func (j joining) Others() ([]wayin.Other, bool) { return nil, false }

// cut is what a gateway knows and tells of a cut between it and the nodes.
type cut struct {
	gateway  string
	contact  contact
	sharedAt atomic.Pointer[time.Time]
}

// shared reports whether the other gateways have lately been no better off.
func (c *cut) shared() bool {
	at := c.sharedAt.Load()
	return at != nil && time.Since(*at) < sharedFor
}

// tell adds cutOffHeader to a handler's answers.
func (c *cut) tell(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == readyPath && c.contact.CutOff() {
			w.Header().Set(cutOffHeader, markOf(c.gateway))
		}
		next.ServeHTTP(w, r)
	})
}

// markOf tells one gateway's answer from another's: a loopback address leads each machine to itself.
func markOf(gateway string) string {
	sum := sha256.Sum256([]byte(gateway))
	return hex.EncodeToString(sum[:8])
}

// watch surveys the others while this edge is cut off, until ctx ends.
func (c *cut) watch(ctx context.Context) {
	for sleep.For(ctx, surveyEvery) {
		if c.contact.CutOff() {
			c.survey(ctx)
		}
	}
}

// survey takes the cut for shared if no gateway is ready, and most are cut off. One that does not answer may be on the nodes' side.
func (c *cut) survey(ctx context.Context) {
	others, known := c.contact.Others()
	var ready, cutOff atomic.Int32
	var asking sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, surveyWithin)
	defer cancel()
	for _, other := range others {
		asking.Go(func() {
			switch mark, status := askReady(ctx, other.URL); {
			case mark == markOf(other.Gateway):
				cutOff.Add(1)
			case mark == "" && status == http.StatusOK:
				ready.Add(1)
			}
		})
	}
	asking.Wait()
	if known && ready.Load() == 0 && 2*(int(cutOff.Load())+1) > len(others)+1 {
		c.sharedAt.Store(new(time.Now()))
	}
}

var surveyTransport = &http.Transport{
	DisableKeepAlives: true,
	TLSClientConfig:   &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // the certificate is for a public name; nothing is sent, and the answer only decides where clients wait
}

// askReady returns nothing if there is no answer.
func askReady(ctx context.Context, base string) (mark string, status int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, base+readyPath, nil)
	if err != nil {
		return "", 0
	}
	answer, err := surveyTransport.RoundTrip(request)
	if err != nil {
		return "", 0
	}
	_ = answer.Body.Close() // it has none
	return answer.Header.Get(cutOffHeader), answer.StatusCode
}

// knock finds out what a client would meet at a gateway, by the deadline of ctx.
func knock(ctx context.Context, at wayin.Other) wayin.Finding {
	mark, status := askReady(ctx, at.URL)
	deadline, _ := ctx.Deadline()
	switch {
	case mark == markOf(at.Gateway):
		return wayin.CutOff
	case status != 0:
		return wayin.Answers
	case time.Now().Before(deadline):
		return wayin.Refuses
	}
	return wayin.Hangs
}

// privateURL is where other edges may find a public port: if that listens on all addresses, at the one that leads to the nodes.
func privateURL(listening net.Addr, secure bool, nodes []string) string {
	at := *listening.(*net.TCPAddr)
	for i := 0; at.IP.IsUnspecified(); i++ {
		if i == len(nodes) {
			return ""
		}
		if route, err := net.DialTimeout("udp", nodes[i], time.Second); err == nil { // which sends nothing
			at.IP = route.LocalAddr().(*net.UDPAddr).IP
			_ = route.Close()
		}
	}
	u := url.URL{Scheme: "http", Host: at.String()}
	if secure {
		u.Scheme = "https"
	}
	return u.String()
}
