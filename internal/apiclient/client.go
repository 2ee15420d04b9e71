// Package apiclient calls a cluster's HTTP API, and tries another node when one is slow or away.
//
// A refusal by the cluster is returned as an *Error, which wraps a *apierr.Error.
package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/retrybudget"
)

const (
	// TicketPatience is how long a question waits for one node before it is also put to the next.
	TicketPatience = 300 * time.Millisecond
	// writePatience is longer, because nobody waits for a write and repeating one adds load.
	writePatience = 2 * time.Second
	// maxTries is how many nodes one call tries. With three, any one failure is outlived.
	maxTries      = 3
	callTimeout   = 30 * time.Second
	maxErrorBytes = 1 << 20
	maxIdleConns  = 512
)

// Config says where a cluster is. Only the keys of the calls that are made are needed.
type Config struct {
	URLs                              []string
	BackendKey, AgentKey, OperatorKey string
	TLS                               *tls.Config
}

// Client is safe for concurrent use. It spreads calls over the nodes in turn.
type Client struct {
	config  Config
	http    *http.Client
	turn    atomic.Uint64
	watch   watch
	health  map[string]*nodeHealth
	repeats retrybudget.Budget
	// favourite is set by StayWith.
	favourite string
}

// New returns a client.
func New(config Config) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = config.TLS.Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, maxIdleConns
	transport.ExpectContinueTimeout = callTimeout
	// No route redirects. Following a proxy that does would turn an erasure into a GET of some page, and take that for success.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c := &Client{config: config, http: &http.Client{Transport: transport, CheckRedirect: stay}, watch: defaultWatch, health: map[string]*nodeHealth{}}
	for _, node := range config.URLs {
		c.health[node] = new(nodeHealth)
	}
	return c
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Trust returns a configuration that trusts the certificates in a PEM file. For "" it is nil: the system's.
func Trust(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	text, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", caFile)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}

// Error is an answer other than 200, or one that is not the cluster's.
type Error struct {
	Status     int
	RetryAfter time.Duration
	Refusal    *apierr.Error `json:"error"`
}

func (e *Error) Error() string { return e.Refusal.Message }
func (e *Error) Unwrap() error { return e.Refusal }

// Temporary reports whether the same call may succeed later or elsewhere.
func Temporary(err error) bool {
	e, answered := errors.AsType[*Error](err)
	return !answered || e.Status == http.StatusTooManyRequests || e.Status >= http.StatusInternalServerError
}

func readError(response *http.Response) error {
	e := &Error{}
	if json.UnmarshalRead(io.LimitReader(response.Body, maxErrorBytes), e) != nil || e.Refusal == nil {
		e.Refusal = apierr.New(apierr.Internal, "%s answered %s", response.Request.URL.Host, response.Status)
	}
	if to, err := response.Location(); err == nil {
		e.Refusal = strange(response.Request.URL.Host, "redirects to "+to.Scheme+"://"+to.Host+to.EscapedPath())
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	e.Status, e.RetryAfter = response.StatusCode, time.Duration(seconds)*time.Second
	return e
}

// strange is the refusal for an answer that no node gives.
func strange(host, what string) *apierr.Error {
	return apierr.New(apierr.Internal, "%s %s, so the request has not reached the cluster; give the URL of a node, or of a proxy that passes its keys on", host, what)
}

type request struct {
	method, path, key string
	body              []byte
}

// open sends the request to one node, and returns the body of a 200.
func (c *Client) open(ctx context.Context, node string, r request) (io.ReadCloser, error) {
	out, err := http.NewRequestWithContext(ctx, r.method, strings.TrimSuffix(node, "/")+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.key != "" {
		out.Header.Set("Authorization", "Bearer "+r.key)
	}
	if r.body != nil {
		out.Header.Set("Content-Type", "application/json")
	}
	return c.send(out)
}

// send returns the body of a 200.
func (c *Client) send(out *http.Request) (io.ReadCloser, error) {
	response, err := c.http.Do(out)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readError(response)
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		defer response.Body.Close()
		return nil, &Error{Status: response.StatusCode, Refusal: strange(out.URL.Host, "answers with a web page")}
	}
	return response.Body, nil
}

// confirm fails unless an answer has a field that the route always gives, and that is not false.
func confirm(answer []byte, field string) error {
	var fields map[string]jsontext.Value
	if json.Unmarshal(answer, &fields) != nil || fields[field] == nil || fields[field].Kind() == 'f' {
		return lacks(field)
	}
	return nil
}

func lacks(field string) error {
	return &Error{Status: http.StatusOK, Refusal: strange("the server", fmt.Sprintf("answers without %q", field))}
}

func (c *Client) fetch(ctx context.Context, node string, r request) ([]byte, error) {
	body, err := c.open(ctx, node, r)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// nodes returns the nodes that the next call tries, in order. A silent node's turn is skipped, so the others share its calls evenly.
func (c *Client) nodes(now time.Time) []string {
	all, first := c.config.URLs, c.turn.Add(1)-1
	for range all {
		if c.health[all[first%uint64(len(all))]].takesTurn(now) {
			break
		}
		first = c.turn.Add(1) - 1
	}
	chosen := make([]string, c.Tries())
	for i := range chosen {
		chosen[i] = all[(first+uint64(i))%uint64(len(all))]
	}
	return chosen
}

var errNoNodes = errors.New("no node's URL is known")

// call returns the first lasting answer. It adds a node whenever one fails, or patience runs out.
//
// A node that is overloaded, or slow but answering other calls, is as a rule no worse than the rest. A repeat would then
// only add to the load, so it needs the budget. One that has answered none for all that time is passed over freely.
func (c *Client) call(ctx context.Context, r request, patience time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, max(callTimeout, maxTries*patience))
	defer cancel()
	type outcome struct {
		body []byte
		err  error
	}
	nodes := c.nodes(time.Now())
	outcomes := make(chan outcome, len(nodes))
	var refused, unreached error
	var latest *nodeHealth // of the node that was asked last
	var answers uint64
	c.repeats.Earn()
	for waiting, another := 0, true; waiting > 0 || another && len(nodes) > 0; {
		if another && len(nodes) > 0 {
			node, health := nodes[0], c.health[nodes[0]]
			go func() {
				body, err := c.fetch(ctx, node, r)
				if err == nil || !Temporary(err) {
					health.noteAnswer()
				}
				outcomes <- outcome{body, err}
			}()
			nodes, waiting, latest = nodes[1:], waiting+1, health
		}
		var impatient <-chan time.Time
		if len(nodes) > 0 {
			impatient, answers = time.After(patience), latest.answered()
		}
		select {
		case <-impatient:
			another = latest.findSilent(answers, time.Now()) || c.repeats.Spend()
		case o := <-outcomes:
			if o.err == nil || !Temporary(o.err) {
				return o.body, o.err
			}
			waiting--
			if _, answered := errors.AsType[*Error](o.err); answered {
				refused = o.err
			} else {
				unreached = o.err
			}
			another = len(nodes) > 0 && (!apierr.Is(o.err, apierr.Overloaded) || c.repeats.Spend())
		}
	}
	// A node's reason says more than a dead node's silence.
	return nil, cmp.Or(refused, unreached, errNoNodes)
}
