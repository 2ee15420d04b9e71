package apiclient

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

// A change is sent again so often and so far apart, which outlasts the time that nodes take to hear of the one before it.
const (
	changeTries = 20
	changePause = 250 * time.Millisecond
)

// layout is what a change needs of the cluster's status.
type layout struct {
	Version uint64   `json:"map_version"`
	Nodes   []member `json:"nodes"`
}

type member struct {
	Addr string `json:"addr"`
}

func (l layout) has(node string) bool { return slices.Contains(l.Nodes, member{node}) }

func (c *Client) layout(ctx context.Context) (l layout, _ error) {
	text, err := c.Operate(ctx, http.MethodGet, "/v1/status", nil)
	if err == nil {
		err = json.Unmarshal(text, &l)
	}
	return l, err
}

// Change posts a change of settings or membership. No copy of it that is held up on its way can undo a later change.
func (c *Client) Change(ctx context.Context, path string, query url.Values) error {
	_, err := c.change(ctx, path, query)
	return err
}

// Dismiss is Change for one that ends with a node's leaving. A slow request is sent to another node too,
// and that copy finds no such member if the first has done its work.
func (c *Client) Dismiss(ctx context.Context, node, path string, query url.Values) error {
	before, err := c.change(ctx, path, query)
	if apierr.Is(err, apierr.NotFound) && before.has(node) {
		// An earlier map may be from before the node joined.
		if after, _ := c.layout(ctx); after.Version > before.Version && !after.has(node) {
			return nil
		}
	}
	return err
}

// change also returns the layout from before its first try.
func (c *Client) change(ctx context.Context, path string, query url.Values) (first layout, _ error) {
	for try := 1; ; try++ {
		seen, err := c.layout(ctx)
		if err != nil {
			return first, err
		}
		if try == 1 {
			first = seen
		}
		query.Set("map_version", strconv.FormatUint(seen.Version, 10))
		_, err = c.Operate(ctx, http.MethodPost, path+"?"+query.Encode(), nil)
		if !apierr.Is(err, apierr.Conflict) || try == changeTries || !sleep.For(ctx, changePause) {
			return first, err
		}
	}
}
