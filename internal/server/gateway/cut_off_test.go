package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/wayin"
)

type fixedContact struct {
	cutOff bool
	others []wayin.Other
}

func (c fixedContact) CutOff() bool                  { return c.cutOff }
func (c fixedContact) Others() ([]wayin.Other, bool) { return c.others, c.others != nil }

// otherGateway starts one that is ready (r), cut off (c), cut off from only most nodes (m), stopping (s), out of reach (x), or at the address of one that is cut off (a).
func otherGateway(t *testing.T, name string, state rune) wayin.Other {
	own := &cut{gateway: name, contact: fixedContact{cutOff: state == 'c' || state == 'm' || state == 'a'}}
	server := httptest.NewTLSServer(own.tell(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if state != 'r' && state != 'm' {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})))
	t.Cleanup(server.Close)
	switch state {
	case 'x':
		return wayin.Other{Gateway: name}
	case 'a':
		name += " elsewhere"
	}
	return wayin.Other{Gateway: name, URL: server.URL}
}

func TestAKnockFindsAGatewayCutOffOnlyOnItsOwnWord(t *testing.T) {
	for state, want := range map[rune]wayin.Finding{'c': wayin.CutOff, 'm': wayin.CutOff, 'r': wayin.Answers, 's': wayin.Answers, 'a': wayin.Answers} {
		if got := knock(t.Context(), otherGateway(t, "edge", state)); got != want {
			t.Errorf("in state %c it finds %d, want %d", state, got, want)
		}
	}
}

func TestAnEdgeThatHasLongWaitedToJoinSaysThatItIsCutOff(t *testing.T) {
	for waited, want := range map[time.Duration]wayin.Finding{-time.Hour: wayin.Answers, joinsWithin: wayin.CutOff} {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		stop := (&gateway{Config: Config{Edge: true}}).serveWaiting(socket, time.Now().Add(-waited))
		if got := knock(t.Context(), wayin.Other{Gateway: nameAt(socket.Addr()), URL: "http://" + socket.Addr().String()}); got != want {
			t.Errorf("after %v a knock finds %d, want %d", waited, got, want)
		}
		stop()
	}
}

func TestACutIsSharedIfMostGatewaysAreCutOffAndNoneIsReady(t *testing.T) {
	for states, want := range map[string]bool{
		"": true, "c": true, "mm": true, "ccx": true, "cs": true,
		"r": false, "x": false, "cccr": false, "cxx": false, "aa": false,
	} {
		others := []wayin.Other{}
		for i, state := range states {
			others = append(others, otherGateway(t, fmt.Sprint("edge", i), state))
		}
		c := &cut{contact: fixedContact{cutOff: true, others: others}}
		c.survey(t.Context())
		if c.shared() != want {
			t.Errorf("beside %q: shared is %v", states, !want)
		}
	}
}

func TestACutIsNotSharedWithoutWordOfOthersNorForEver(t *testing.T) {
	c := &cut{contact: fixedContact{cutOff: true}}
	c.survey(t.Context())
	if c.shared() {
		t.Error("shared, though no node has named the others")
	}
	c.sharedAt.Store(new(time.Now().Add(-sharedFor)))
	if c.shared() {
		t.Error("shared long after the last survey that said so")
	}
}

func TestAPortOnAllAddressesIsFoundOnTheWayToTheNodes(t *testing.T) {
	everywhere := &net.TCPAddr{IP: net.IPv6unspecified, Port: 7400}
	if got := privateURL(everywhere, true, []string{"no port", "127.0.0.1:7700"}); got != "https://127.0.0.1:7400" {
		t.Errorf("on all addresses: %q", got)
	}
	if got := privateURL(&net.TCPAddr{IP: net.IPv6loopback, Port: 7400}, false, nil); got != "http://[::1]:7400" {
		t.Errorf("on one: %q", got)
	}
}
