package apiclient

import (
	"context"
	"net/http"
	"net/url"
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

// Change posts a change of settings or membership. No copy of it that is held up on its way can undo a later change.
func (c *Client) Change(ctx context.Context, path string, query url.Values) error {
	for try := 1; ; try++ {
		var status struct {
			Version uint64 `json:"map_version"`
		}
		text, err := c.Operate(ctx, http.MethodGet, "/v1/status", nil)
		if err == nil {
			err = json.Unmarshal(text, &status)
		}
		if err != nil {
			return err
		}
		query.Set("map_version", strconv.FormatUint(status.Version, 10))
		_, err = c.Operate(ctx, http.MethodPost, path+"?"+query.Encode(), nil)
		if !apierr.Is(err, apierr.Conflict) || try == changeTries || !sleep.For(ctx, changePause) {
			return err
		}
	}
}
