package presence

import (
	"time"

	"example.com/freezeframe/internal/lib/cborenc"
)

const (
	// An edge asks for the other gateways in one signal of askOthersEvery, and is told of mostOthers, picked by chance.
	askOthersEvery = 4
	mostOthers     = 16
)

// Other is a gateway to which an edge's clients might move.
type Other struct {
	Gateway string `cbor:"1,keyasint"`
	// URL is its public port on the private network. It is empty if the gateway has not told it.
	URL string `cbor:"2,keyasint,omitempty"`
}

// Others returns what the nodes last said of the other gateways, and whether they have said anything.
func (c *Contact) Others() (others []Other, known bool) {
	if told := c.others.Load(); told != nil {
		return *told, true
	}
	return nil, false
}

func (c *Contact) learnOthers(answer []byte) {
	var others []Other
	if cborenc.Unmarshal(answer, &others) == nil { // release 1.0.0 answers nothing
		c.others.Store(&others)
	}
}

// tellOthers answers an edge. A node counts only if clients report to it, and one that has just started knows too few to say.
func (w *Watch) tellOthers(asker string) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, others := w.now(), []Other{}
	if now.Sub(w.started) < silentAfter {
		return nil
	}
	for name, f := range w.gateways {
		if len(others) == mostOthers {
			break
		}
		if name != asker && f.takesClients(now) {
			others = append(others, Other{Gateway: name, URL: f.URL})
		}
	}
	return cborenc.Marshal(others)
}

func (f *gateway) takesClients(now time.Time) bool {
	return f.live(now) && (f.Stateless || !f.Trouble.Hushed)
}
